# Looking at a backup in a dry run rewrote its merged changes

**Found by** an independent, model-run tester of the runbook.

**How it showed.** Changes that had merged since the backup read for good as pushed from outside, with the wrong commit and no build.

**Cause.** A dry run skipped the catch-up, but read main.

**Fix.** A restored copy of a live gate in a dry run does not read main, and refuses requests with 409 (`BranchState.LOOKING`). A gate that was never live has nothing to
catch up with, and goes on with its dry run.

**Test.** `test_a_backup_that_is_looked_at_in_a_dry_run_stays_as_it_was` and `test_a_dry_run_that_was_never_live_goes_on_after_a_restore`.

**Cost.** A backup can no longer be used to try approvals.
