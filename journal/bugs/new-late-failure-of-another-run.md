# On GitHub, a late failure in a run that no push began paused the gate

**Found by** an independent, model-run tester.

**How it showed.** A job of an `on: create` workflow failed after the build had passed.

**Cause.** A late webhook was believed, though it does not say what began the run.

**Fix.** It only makes the gate read that commit's results again.

**Test.** `test_a_late_failure_that_may_be_of_any_run_counts_only_once_it_is_read`.

**Cost.** A true late failure on Actions pauses the gate at the next poll. If it comes between a landing's last reading and its push, it no longer calls that landing off.
