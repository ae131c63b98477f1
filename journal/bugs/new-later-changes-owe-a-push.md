# After a restore, one good change after another paused the gate

**Found by** the project, from a lead in its reading of the fixes for restores.

**How it showed.** The job tested only what changed. A push from outside broke a package, another change landed, and the store was restored from a backup older than both.
The two queued changes paused the gate in turn. So did each of the four that were approved as those were withdrawn, though none touched that package. The runbook's way out, a rebased commit, could not work until the queue was empty.

**Cause.** When main moves from outside, or is read after a restore, the old bases are lost. What they had shown went into one list, which every build on the new main showed, whoever's it was. A new change failed for that, and then owed it.
Any push from outside did the same, if a queued change had failed before it and main now failed the tests of a landing since that build's base.

**Fix.** The list is gone. Its spans are debts of the changes that may have failed, and of those ahead of them, which could otherwise break those tests unseen. A later change owes nothing, so its pass does not carry them.
An old snapshot's list becomes a debt of the whole queue, and a record of 0.3.0 gives its `also_since` to its build.

**Tests.** `test_a_change_that_is_approved_after_a_restore_shows_nothing_of_the_lost_records`, `test_after_a_push_only_they_and_the_changes_ahead_of_them_show_those_tests` and `test_so_a_pass_on_top_of_them_does_not_land_them` failed before the fix.
`test_what_a_build_showed_from_before_a_push_is_owed_after_the_upgrade` covers old data. On a running gate, the four later changes now land.

**Cost.** After a push from outside, the last change that owes those spans needs a pass of its own. A change that is promoted past them later no longer runs their tests. Neither was timed.

**What is left.** The changes that were queued at the restore still show the push, and pause the gate while main fails its tests. The push may have been the first commits of a change that a lost build held, and a pin that was made again does not say so.
Showing only what a queued change has forked from would not help, since every new branch forks from the push. A note on the origin of each such commit would, but a push of that note can be lost, and with it a failure. It was not built.
A take-over also shows a push from between the last landing and the first queued approval, as an independent, model-run tester of the core showed. The origin does not say which of the two came first.
`test_a_restore_does_not_add_an_unrelated_push_to_the_diffs_of_the_queue` is expected to fail.
