# A restore failed a good change for a landing that no build of it had shown

**Found by** an independent, model-run tester of the core. No release has it.

**How it showed.** The job wanted a news file beside any edit of code. Code and news landed after the backup, and a release that deleted the news passed. After a restore its diff showed that code, and it failed.

**Cause.** A restore adds all that a lost build may have shown. Landings in a diff are not borrowed, so a failure with them could blame the change.

**Fix.** What a restore adds is marked as a guess, and counts as borrowed. The change is judged on its own diff, or with every file.

**Test.** `test_what_a_lost_build_only_may_have_shown_fails_no_change` failed before the fix. In the tester's script the release no longer fails. No diff of its tree can pass there, so the gate [pauses](new-widened-diffs.md) until it is rebased.

**Cost.** A change that was queued at a restore, and breaks only the tests of those landings, now fails only with every file in its diff. If main can't pass that, the gate pauses.

## Endings from before the upgrade

The same tester showed that a take-over made the queue owe every change that 0.3.0 had ever ended, so one old broken package paused it. Those endings don't say who was queued at the time.
They all came before this release's first ending, which does say so, and that now bounds them. `test_an_earlier_releases_ending_is_not_beside_a_change_that_came_after_the_upgrade` failed before the fix.
