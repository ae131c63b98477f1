# A job that waited for another gate's job read as running

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** `status` said that the build had run for 45 s and had stalled, and the log was empty.

**Cause.** The leader knew that the shard had not begun, but the sentence about a stall did not use that.

**Fix.** That sentence now says that the shard waits for its checkout or for its turn on the host, and why. The log is still empty meanwhile.

**Test.** `test_a_shard_that_waits_for_its_turn_is_not_said_to_run`, in `tests/stories/test_progress.py`.

**Cost.** None.
