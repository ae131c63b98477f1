# A dead mount that no job used froze every worker of the machine

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** Each worker froze as it got a shard, and `status` said only that no workers were live.

**Cause.** The worker looked at every mount point, on its event loop and with no limit.

**Fix.** It asks each mount in a thread, stays out of the silent ones, and names them in the log of the job. See [the decision](../silent-mounts.md).

**Test.** `tests/worker/test_silent_mounts.py` and `tests/worker/test_planning.py`.

**Cost.** See the decision.
