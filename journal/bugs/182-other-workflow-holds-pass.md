# A skipped job of another Gitea workflow kept every build from passing

**Found by** an independent, model-run tester.

**How it showed.** `CI` and `Release` each had a job `build`. `Release` ran on `create` and skipped it, and the gate waited until each build's timeout.

**Cause.** Any job that had not succeeded counted as running, under any status that ended in its name.

**Fix.** A job counts only in a run that the gate's push began, of a workflow that has written that status or could write it. One that has ended never counts as running. GitHub had the same mistake for skips and failures, so a webhook of its Actions now only causes a reading.

**Test.** `test_another_workflows_job_of_the_same_name_holds_no_pass` and `test_a_job_of_a_run_that_no_push_began_ends_no_build`.

**Cost.** A failure on GitHub Actions costs three calls, where it cost none.
