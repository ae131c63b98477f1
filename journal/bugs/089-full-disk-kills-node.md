# A full disk made logging raise, which ended the process

**Found by** independent, model-run testers of the runbook and of the workers.

**How it showed.** Within about a minute of its disk filling, the coordinator exited in the middle of a log line. It stayed down when there was room again.

**Cause.** structlog's logger raises what the write raises. The first error ended the term, and logging that error ended the process.

**Fix.** Every role's logger drops a line that it can't write (`runtime/process.py`). The node says that its disk is full in `/healthz` and `status`, which need no disk.

**Test.** `test_a_lone_coordinator_tells_of_its_full_disk_and_outlives_it`. It sets the running process's limit on file sizes to 0, which needs neither root nor a small file system.

**Cost.** Log lines from while the disk was full are lost.
