# A check that was skipped, or that only waited for a runner, failed a good change

**Found by** an independent, model-run tester.

**How it showed.** On Gitea Actions, a good change failed as `unbuildable` when an `if:` skipped one of its two jobs, and when the runners of its job were down.

**Cause.** A skip loses the build at once, so the other check was still running, and counted as hung. And Gitea writes `pending` for a job that is only queued.

**Fix.** After an error, only the errors say whether the CI tried the tree. A skipped, neutral, cancelled or rerun check never does. Nor does a job that the forge lists as queued, or a status that links to the queue of Jenkins or Buildbot.

**Test.** `test_a_check_that_a_skipped_one_cuts_short_has_not_hung`, `test_a_job_that_no_runner_has_taken_is_only_awaited` and `test_a_queued_check_run_is_only_awaited`.

**Cost.** GitHub reports a job that runs out of time as cancelled, just like one that a newer run displaced. A change that hangs in that way, or in a job that `ci.checks` does not name, now pauses the gate and is named, where it used to fail.
