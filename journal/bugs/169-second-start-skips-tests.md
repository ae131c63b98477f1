# A second start skipped the tests that the first had taken

**Found by** the project's own review, as a known issue. An independent, model-run tester then showed it on a running gate.

**How it showed.** Shards took their tests from a queue named after `TOLLGATE_BUILD`. One frozen worker made the build start again, and a broken change landed.

**Cause.** A failed offer, a new leader, a disturbed job and `rerun_lost_shards` all started shards again under one id.

**Fix.** [Nothing starts twice under one id](../one-start.md).

**Test.** `tests/pool/test_shared_queues.py`, `tests/pool/test_losses.py` and `test_a_new_leader_starts_no_build_that_the_last_may_have_begun`.

**Cost.** More builds are replaced: those that wait for workers at a change of leader, those for whose worker two gates race, and the first few of a job that needs a port or the machine.

**Left.** A queue that is named after the tree is empty for any second build of that tree. The manual says so. No fix exists for a queue on a server: `TOLLGATE_TREE` must be the tree's hash, which git also tells the job, and a lost build's tree must be built again. A job that took no test looks like one that selected none. Workers of 0.5.0 still start a disturbed job again in place.
