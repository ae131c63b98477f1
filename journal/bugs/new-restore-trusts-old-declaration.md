# A restore went by the backup's `runs_all_tests`, and a broken change landed

**Found by** an independent, model-run tester, on real processes.

**How it showed.** A backup was taken while the job declared `runs_all_tests`. The team then made the job selective. B broke a test of A's and failed behind it, A landed, and the store was restored.
B ran only its own tests, passed and landed. With a backup from after the edit, it failed.

**Cause.** A restore works out what each queued change may owe, and only then reads main and records the present jobs. Until then the state said that all tests always run, so it kept none of those debts.

**Fix.** If the restored state has that declaration, the present jobs go on record before anything is recovered.

**Test.** `test_even_if_the_job_ran_all_tests_when_the_backup_was_taken`, which failed before, for a change that is still queued and for one that is approved again.
