# A cancelled job kept its lock

**Found by** an independent, model-run tester who ran jobs as teams write them.

**How it showed.** A job gave back its lock in a trap. One change was withdrawn, and every later job waited for the lock for ever.

**Cause.** Jobs got SIGKILL with no SIGTERM first.

**Fix.** SIGTERM, and SIGKILL 3 s later. [The design](../job-processes.md#a-grace-before-sigkill) has the options and the cost.

**Tests.** `test_a_cancelled_job_may_give_back_its_lock` and `test_a_dead_workers_job_may_give_back_its_lock`.
