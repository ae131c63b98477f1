# On Gitea Actions, losing the first coordinator stopped all merging

**Found by** an independent, model-run tester.

**How it showed.** The webhook pointed at a coordinator that was down. Each build passed on the CI, and was lost 30 s later.

**Cause.** Gitea 1.25 lists a run's jobs by its id, and only a webhook or an owner's token gave that id.

**Fix.** Without the id, the gate reads the repository's tasks, which are the jobs that have got a runner. Those are enough if the workflow's file has just one job of that name, or once all its jobs have begun.

A webhook for each coordinator would have mended this case, but not a lost delivery or a run that ends during a failover.

At first a name with an expression still needed the webhook, if the matrix had an `exclude` or another job waited for a runner. The gate now puts each leg's values into the name, and needs no count if all the names differ.
Counting legs exactly was dropped, since any slip in the rules for `include` and `exclude` would pass a build early.

**Test.** The cases with no webhooks in `tests/forge/test_ci_runs.py`, on real Gitea.

**Cost.** Such a reading pages through all tasks since the build began.

**Where neither the names nor the number of legs can be worked out**, as with a function in the name and an `exclude`, the gate now looks for the run's id (`forge/gitea/run_ids.py`). Its account may read each run of its repository by id.
An id grows at least as fast as the run's number, so each run that is found, or that a webhook tells of, lets the search leap. The jobs then decide, as if a webhook had come. Evaluating the names was not built, since that needs Gitea's whole language of expressions.
That costs up to 100 asks at each reading of such a build, each of about 8 ms on a local Gitea. A miss takes four calls, since a 404 is confirmed.

An id of another repository answers like one that does not exist, so a stretch of them can only be counted through. In 0.6.0 a search that ran out of calls was a doubt, which lost the build after 30 s, and six such losses paused the gate.
Now that check counts as awaited, and each poll goes on with the search. Only a search that has gone past a deleted run is still a doubt.

We first looked for a way to ask instead, with the gate's own token on a private repository of Gitea 1.25.5:

| Route | Answer |
| --- | --- |
| The repository's `actions/runs` and `actions/jobs` | 403, for all but an owner |
| The account's own `actions/runs` and `actions/jobs` | Empty, since they list its own repositories |
| `actions/tasks`, and the commit's combined status | The run's number, and neither its id nor its state |
| A workflow's runs | 404 |
| The workflow's badge for the build's branch, and the run's page | 404: those pages take no token |

**What is left.** Such a pass is late by one reading for each 100 runs of other repositories, and a new leader that hears no webhook counts from the start. The test that counts past 200 took 8 s on a busy machine.
A build that reaches `ci.timeout_seconds` meanwhile is lost, and blames nobody. The test is `test_a_build_waits_while_the_search_counts_past_other_repositories_runs`.
