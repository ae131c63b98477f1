# A take-over lost the endings from before an upgrade from 0.1.0

**Found by** an independent, model-run tester of the runbook.

**How it showed.** They answered 410, and a repeat of the original request landed a withdrawn commit.

**Cause.** 0.1.0 kept no endings on the origin, and the upgrade did not add them.

**Fix.** The task that repairs [an older fence](058-older-fence.md) also runs when the record does not know the origin's endings, as after any upgrade or dry run.

**Test.** `test_a_backup_of_format_1_catches_up_and_lands_nothing_that_had_ended`, and `test_the_endings_of_a_dry_run_reach_the_origin_when_it_goes_live`.

**Cost.** One push for every 500 old endings, once.
