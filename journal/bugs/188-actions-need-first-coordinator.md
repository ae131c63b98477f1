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

**What is left.** An id of another repository answers like one that does not exist, so a stretch of them can only be counted through. A new leader that hears no webhook starts again from the run's number, and loses such builds until it has caught up.
The last case of `test_a_matrix_that_excludes_a_leg_passes_with_no_webhook` is an expected failure. It is left to try storing the search's progress, which would confine that to the first search.
