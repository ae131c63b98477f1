# A CI that wrote `pending` twice with no link lost every build

**Found by** an independent, model-run tester. It came with the fix of [bug 183](183-pass-by-one-of-two-runs.md), and no release had it. It is open.

**How it showed.** A script that writes `pending` when it is queued and again when it starts worked with 0.5.0, and now passed nothing.

**Cause.** The gate took two starts with no link for two jobs. At the first `success`, one such job and two namesakes have written just the same.

**A fix that was undone** (`experiments/two-starts.patch`). Time was to tell them apart, since a second job has its own ending by the build's timeout, and a CI keeps its habits.

- The first such build in a row is lost with no blame, since a repeated request explains it.
- The next waits until its timeout, and `status` says why. With no second ending it passes, and so does each later build of that check, at once.
- A new leader reads the statuses of the latest pass that is older than the timeout. So neither a failover nor the upgrade from 0.5.0 waits again.
- Two starts and two endings are two jobs. The build is lost, or the gate pauses if it had passed, and the habit is forgotten.

**Why it was undone.** The next tester's change hung the second of two such jobs. The gate took that silence for proof of one job, landed the change at its timeout, and then landed a change that failed the second job. A CI that passes nothing, and is told why, is the lesser harm.

**Three more rules were built and run** (`experiments/two_starts.py`), in a real leader with a stand-in for the forge. In the last two columns the second job has lost its runner, so nothing may land.

| Rule | One job | One job whose starts read alike | Two jobs | Two jobs whose starts read differently |
| --- | --- | --- | --- | --- |
| Pass at once, as 0.5.0 did | Lands | Lands | **Lands** | **Lands** |
| Two different descriptions are one job's | Lands | **Never lands** | Held | **Lands** |
| Learn the habit from a build of main that stays silent until its timeout | Lands | Lands | **Lands** | **Lands** |

Two rules that guess nothing were run in the same way for 0.7.0.

| Rule | One job | One job whose starts read alike | Two jobs | Two jobs whose starts read differently |
| --- | --- | --- | --- | --- |
| Each start needs an ending of its own | **Never lands** | **Never lands** | Held | Held |
| The operator declares that the job starts twice | Lands | Lands | **Lands** | **Lands** |

A declaration is sound only while it is true, and the CI's definition is in the tree. So a change that splits the job in two makes it false for its own build. It is also as much work as the remedy, which is a link.

**Why no rule can mend it.** Take one CI with a job that starts twice, and one with two jobs, whose second has lost its runner.
Both write `pending`, `pending` and `success` on every tree, main's too, for as long as that outage lasts. Whatever passes the first lands changes on the second whose other job never ran.
Only the CI can tell them apart, by a link or a `run`. The changelog has that upgrade step, and `tollgate check` finds a CI that needs it.

**Test.** `test_a_run_with_two_pendings_and_no_link_passes` is an expected failure.
