# An old worker started a job twice under one `TOLLGATE_RUN`

**Found by** an independent, model-run tester of [the fix that gave old workers that variable](new-roll-back-unsets-variables.md). No release had the bug.

**How it showed.** A worker of 0.4.0 stopped a job for a neighbour's port, and started it again. The job found its queue of tests half empty, and a broken change landed.

**Cause.** The leader wrote a fixed id into the command, and old workers start a command again in place. A rerun on a worker of 0.5.0 had the same fault.

**Fix.** The command draws a random id at each start. It can't tell a first start from a second, since the worker cleans the checkout in between.

**Test.** `test_an_old_worker_that_starts_a_job_again_in_place_repeats_no_run`. The tester's case was run again with real workers of 0.4.0.

**That first gave each shard an id of its own.** Another tester had the last shard to finish check a sum, in a folder named after the id. None was the last, and a broken change landed. So a job of several shards now gets no id on workers before 0.5.0, as under a leader of 0.5.0. `test_shards_on_old_workers_get_no_run_rather_than_one_each` shows it. Keeping all such jobs off those workers is left to try. It would stop their builds until the workers are upgraded.

**Cost.** A sharded script that writes `${TOLLGATE_RUN:?}`, as the manual says, fails on those workers. One that leaves out `:?` reads an empty id, and may skip tests. That is open again, with a strict expected failure in `test_a_script_that_may_read_a_new_variable_does_not_run_without_it`. Naming the variable in the command keeps the job off them. Two different jobs of one build share no id there.
