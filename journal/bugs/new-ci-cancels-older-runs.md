# A CI that cancels older runs failed a good change

**Found by** an independent, model-run tester, as a lead: 12 good changes took 474 builds, and four were suspects.

**How it showed.** The CI ended each run with an error whenever a newer one started, on any branch. Each retry thus cancelled another build. In our first rerun, one of six good changes failed.

**Cause.** Its builds were lost many times, with passes of other trees in between. That is the proof that a tree can't be built, and nothing asked whether the gate's own pushes had caused the losses.

**Fix.** `ci/crowding.py` suspects the CI once a tree has twice been lost after a newer push, and no build has outlived such a push in between. From then on such a loss counts against nobody, and the CI gets one build at a time.
The gate tries several again after 1, 8 and then every 64 results. The first result that outlives a newer push clears the CI. A new leader finds this out anew, which takes two losses.

The first version still failed a good change, in one of seven runs beside an unbuildable one. Reading showed two likely causes. It noted a push only once the origin had answered, and the CI's cancel can come sooner. It also cleared the CI for a run that ended just after a push.
Now a push counts from its start, and clears the CI only if it came in the first half of the run.

| Dropped, on paper | Why |
| --- | --- |
| Only excusing the losses | With long runs, no build would ever end. |
| Building alone each tree that was lost twice | After an outage every queued tree has been, so a sound CI would run them all in turn. |

**Passes that are heard late still cleared the CI.** We found that while mending [the same mistake for other gates](new-neighbours-pushes-cancel-runs.md). With a stream of quick changes whose passes came after later pushes, a slow good change failed in three of four runs.
No report shows when a run ended, so the verdict no longer rests on that guess. Once a tree has three of the four rounds of a loss and a pass, each further try runs alone (`ci_losses.may_be_last_try`). That is worked out from the record, so it outlasts a failover. An outage has no passes, and so makes no tree run alone.

**Test.** `tests/ci/test_crowding.py`.

**Cost.** An outage of a sound CI looks the same at first, so the first build after it may run alone. A CI that reports a cancelled run as a failure is still believed.
Before a change fails as `unbuildable`, the running builds must end and its last try must run. No other build starts for that long.
