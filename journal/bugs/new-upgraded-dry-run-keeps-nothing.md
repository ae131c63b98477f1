# An upgraded dry run kept no copy of the commits that it had queued

**Found by** the project itself, as a gap in [an earlier fix](056-dry-run-commit-gone.md).

**How it showed.** A change that 0.3.0 had queued in a dry run failed at going live, if its branch had been deleted and the leader's mirror lacked it.

**Cause.** A commit was packed only at its approval.

**Fix.** Each leader of a dry run packs the queued commits that have no pack, a hundred between two reads of main, and fetches any that it lacks. A commit that was gone from the origin and that leader before the upgrade can't be kept, and fails as before.

**Test.** `test_an_upgraded_dry_run_keeps_the_commits_that_it_had_queued`.

**Cost.** One run of git for each such commit. One that is too large to keep is tried again in each term. Not measured.
