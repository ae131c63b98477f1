# A restore brought an ended build of a CI back to life

**Found by** an independent, model-run tester.

**How it showed.** The backup held a running build, whose report was confirmed later and whose branch stayed. After the restore, the queue waited for that pass again. If it had been a failure, a rerun by hand landed the change.

**Cause.** The new leader adopted the backup's builds as after a failover, though their reports were lost.

**Fix.** A catch-up loses every live build that was sent to the CI, and voids every unlanded candidate that the CI has built (`Gate.ci_reports_lost`). Losing only the live ones would not do, since a pass in the backup may have been contradicted since.

**Test.** `test_a_restore_revives_no_build_whose_failure_it_has_lost`.

**Cost.** After a restore, the CI builds the whole queue again.
