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

**What is left.** If the gate can work out neither the names nor the number of legs, as with a function in the name and an `exclude`, it still needs the webhook.
It is left to try evaluating such names, or finding the run's id by counting up from the last one known.
