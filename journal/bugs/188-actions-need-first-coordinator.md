# On Gitea Actions, losing the first coordinator stopped all merging

**Found by** an independent, model-run tester.

**How it showed.** The webhook pointed at a coordinator that was down. Each build passed on the CI, and was lost 30 s later.

**Cause.** Gitea 1.25 lists a run's jobs by its id, and only a webhook or an owner's token gave that id.

**Fix.** Without the id, the gate reads the repository's tasks, which are the jobs that have got a runner. Those are enough if the workflow's file has just one job of that name, or once all its jobs have begun.

A webhook for each coordinator would have mended this case, but not a lost delivery or a run that ends during a failover.

**Test.** The cases `no webhooks` in `tests/forge/test_ci_runs.py`, on real Gitea.

**Cost.** Such a reading pages through all tasks since the build began. A job whose name holds an expression, in a workflow whose legs the gate can't count, as with `exclude`, still needs the webhook. So does one whose fellow jobs wait over 30 s for a runner.
