# A disk that a job had filled was never freed

**Found by** an independent, model-run tester of the workers.

**How it showed.** The worker's log was on that disk, or the worker was killed during the job. The machine then lost every build, and the gate named an innocent change.

**Cause.** The worker logged before it deleted, and the log raised. After a restart it deleted only the link to its checkout's slot.

**Fix.** It deletes first, and empties the slot that the link leads to unless a job holds it.

**Test.** `test_a_full_disk_is_freed_though_the_log_is_on_it` and `test_a_restarted_worker_frees_what_its_last_job_filled`.

**Cost.** None.

**Left.** What jobs leave in `/tmp` or in shared caches is not the worker's to delete.
