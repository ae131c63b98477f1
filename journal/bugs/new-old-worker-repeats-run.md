# An old worker started a job twice under one `TOLLGATE_RUN`

**Found by** an independent, model-run tester of [the fix that gave old workers that variable](new-roll-back-unsets-variables.md). No release had the bug.

**How it showed.** A worker of 0.4.0 stopped a job for a neighbour's port, and started it again. The job found its queue of tests half empty, and a broken change landed.

**Cause.** The leader wrote a fixed id into the command, and old workers start a command again in place. A rerun on a worker of 0.5.0 had the same fault.

**Fix.** The command draws a random id at each start. It can't tell a first start from a second, since the worker cleans the checkout in between.

**Test.** `test_an_old_worker_that_starts_a_job_again_in_place_repeats_no_run`. The tester's case was run again with real workers of 0.4.0.

**Cost.** Each shard on a worker of 0.4.0 or earlier has a queue of its own, and so runs all of its tests.
