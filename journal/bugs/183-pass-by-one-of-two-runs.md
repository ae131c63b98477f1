# A build passed on the first of two runs, or on a rerun

**Found by** earlier testers, and listed as a known issue.

**How it showed.** A rerun passed a build whose failure had never been heard. Two jobs with one link passed as one. On GitHub Actions, a job passed before its namesake had started, and any workflow could write a passing status.

**Cause.** A pass needed no start, and `run` was optional.

**Fix.** Only the first run whose start is on record can pass.

- A posted report must give its `run`.
- A status needs a `pending` with the same link. Two starts with no link, or two in a queue, are two runs.
- On GitHub Actions, every workflow that the push began must have ended, and a commit status passes nothing.

We had thought that demanding a start would not help, since a rerun sends one. But a run that the gate never heard begin could not have passed, so each build still has one chance.

**What is left.** On a CI that lists no jobs, a namesake that reports nothing until the landing is still unseen: `test_a_run_that_has_yet_to_report_keeps_its_change_from_landing` stays an expected failure. Up to then, the reports are those of one sound job.
Holding each pass until the CI has started a later build would narrow that, on a CI that serves in order. It would not close it, since the namesake may wait for another kind of runner, and it was not built.
So no fix is possible: however long the gate waits, one passed job and one passed job with a silent namesake have told it the same.

**Test.** Five expected failures in `tests/ci/test_one_run.py` and `tests/forge/test_ci_checks.py` now pass. See also `tests/forge/test_ci_runs.py`.

**Cost.** A CI that reports only endings, or no `run`, loses every build until it is mended, and `tollgate check` says so. On GitHub a build waits for its slowest workflow.
