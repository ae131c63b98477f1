# `resume` believed a status without a leader

**Found by** an independent, model-run tester.

**How it showed.** In a failover, `resume` denied a pause that was in force, or exited with 0 and ended none.

**Cause.** A status without a leader lists no pauses.

**Fix.** The command reads again until the status has a leader, and fails after five tries.

**Test.** `test_a_status_without_a_leader_does_not_mean_that_there_is_no_pause`.

**Cost.** None.
