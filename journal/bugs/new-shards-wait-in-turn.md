# Shards that wait for each other ran in turn, and turned main red

**Found by** an independent, model-run tester who tried to break the fix of [171](171-lock-in-the-home.md).

**How it showed.** Two shards wrote in the home and waited for each other. Every build failed, main's too.

**Cause.** Each had the machine to itself, so the second never started while the first ran.

**Fix.** One start's shards can share a turn at the machine. They then have no lock in the home between them, so main must first show that they need it (`shell/teamwork.py`). It must fail while it keeps another shard waiting, pass together, and fail in turn again. One outage can't explain that order, and none of the three results counts. A shard that has ever passed on that machine while it kept another waiting is never tried.

| Other option | Why not, by reasoning |
| --- | --- |
| Always run one build's shards together | One could pass on what the other put in their locked database, which is 171 again. |
| Try a change's build together after it fails | A broken change could land in the same way. |
| Give those shards one copy of the home | It would be exact. But that copy is in one worker's folder and one job's namespaces, and would have to outlast both. It is the one to try next. |

**Test.** `tests/worker/test_teamwork.py`. On a running gate with such a job, two good changes merged and a broken one failed.

**Cost.** Each new leader learns it again, which takes two failures of main, or two timeouts if the shards wait without a limit. Until a job has passed in turn, a red main takes two or three more builds to show.

**Left.** If main fails by chance in its one trial together, it stays red until the precaution lapses after four hours. A job that has never passed in turn, and whose main fails, passes and fails by chance, runs together though it need not.
