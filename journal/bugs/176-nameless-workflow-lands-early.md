# A Gitea workflow with no name landed a change while one of its jobs still ran

**Found by** an independent, model-run tester.

**How it showed.** Two legs of a matrix had one name. The quick leg passed, the change landed, and the slow leg then failed.

**Cause.** A job was tied to a status that ended in ` / JOB`. Gitea trims a nameless workflow's status to `/ JOB (push)`, so no job fitted, and the gate took that for no job left to wait for.

**Fix.** A status now passes only by its jobs (`forge/gitea/action_runs.py`). At least one must have its whole name, in a run that the gate's push began, and all of those must have succeeded. If none fits, the build is lost.

**Test.** `test_a_workflow_with_no_name_waits_for_every_leg_of_a_name`, on real Gitea.

**Cost.** A release of Gitea that names its statuses in another way would lose every build, with a note that says why.
