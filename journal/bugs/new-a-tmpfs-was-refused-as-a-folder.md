# A worker refused a tmpfs of its own as its folder

**Found by** the test suite, after nodes began to close their folders.

**How it showed.** The worker stopped at its start, and said that other accounts share its `--dir`.

**Cause.** The sticky bit was taken to mean a shared folder such as `/tmp`. Every new tmpfs has that bit.

**Fix.** The root of a file system is closed like any other folder, unless it is one of the system's temporary folders or holds another account's files. Being empty would not do as the rule: `/dev/shm` often is, and the disk of an upgraded worker is not.

**Test.** `test_a_tmpfs_is_closed_unless_others_use_it` and `test_a_worker_outlives_a_job_that_fills_its_disk`.

**Cost.** None.
