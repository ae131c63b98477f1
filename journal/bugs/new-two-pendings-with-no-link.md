# A CI that wrote `pending` twice with no link lost every build

**Found by** an independent, model-run tester. It came with the fix of [bug 183](183-pass-by-one-of-two-runs.md), and no release had it.

**How it showed.** A script that writes `pending` when it is queued and again when it starts worked with 0.5.0, and now passed nothing.

**Cause.** The gate took two starts with no link for two jobs. At the first `success`, one such job and two namesakes have written just the same.

**Fix.** Time tells them apart, since a second job has its own ending by the build's timeout, and a CI keeps its habits.

- The first such build in a row is lost with no blame, since a repeated request explains it.
- The next waits until its timeout, and `status` says why. With no second ending it passes, and so does each later build of that check, at once.
- A new leader reads the statuses of the latest pass that is older than the timeout. So neither a failover nor the upgrade from 0.5.0 waits again.
- Two starts and two endings are two jobs. The build is lost, or the gate pauses if it had passed, and the habit is forgotten.

| Dropped, on paper | Why |
| --- | --- |
| Passing at once, as 0.5.0 did | The first of two jobs lands a broken change. |
| Comparing the statuses' descriptions | Two legs of a matrix may differ there, and one job's two starts may not. |
| Holding each pass for a minute | A second job may take an hour more. |

**Test.** `tests/ci/test_two_starts.py`.

**Cost.** On a gate with no pass as old as `timeout_seconds`, one build of such a CI takes that long, which is two hours by default. `tollgate check` still tells it to give a link, which avoids the wait. A namesake that is added later is seen only at its ending, as with two jobs that share a link.
