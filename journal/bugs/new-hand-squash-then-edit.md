# A pull request that was squashed by hand fails if main then edits its lines

Found by an independent, model-run tester of the forges. It is a limit, which the manual states with its remedy.

**How it showed.** An admin squashed a queued pull request, and pushed a follow-up to the same line. The change failed for a conflict with its own work, and its top failed with it. Without the follow-up it lands, and `revert` then said, falsely, that main had none of its edits.

**Cause.** The change stays queued, to be merged again as an empty commit. Nothing records that the admin's squash stands for it.

**Fix.** `revert` now says that the change changed nothing, and what to revert. The conflict was not fixed at first. Ending the change as merged at once was traced through the code and dropped: its commit would never become an ancestor of main, so a top that undoes one of its edits would lose that undoing in silence. The full fix is to put the admin's squash into the gate's own history of squashes, which only a landing can extend.

The pull request used to be told that it "did not land". It is now told that it was merged by hand, and why its change ended with a conflict. Nothing wrong lands. These ways to end the change as merged were traced through the code, and not built:

| Design | Why not |
| --- | --- |
| End it when the forge shows the merge | A conflict needs no build, so at the front of the queue the verdict comes first. |
| Ask the forge at each conflict | A slow forge would hold up the merging of the whole chain, and the tops would still fail. |
| At a conflict, look on main for a commit that holds the work | An open pull request that restores such work would be closed as merged. |
| Link the squash into the history when main is read | Each outside push would cost a merge for each queued change on its files, and a push of the fence in the middle of a read. It would also put gates that never squash under the rules for squashes. |
| At a conflict, land the change with main's own tree, if a push since its approval was exactly its squash | In plain git, `git merge -s ours` does let the top merge. But `git merge` conflicts for both, so this would break the promise that every tree is git's, which the audit checks. It would also report `merged` when main had undone the work before the edit. |

**Test.** `test_a_squash_by_hand_whose_lines_main_then_edits_is_not_told_that_it_failed`, `test_a_squash_by_hand_does_not_overwrite_mains_later_edit_of_its_lines`, and `test_a_revert_of_a_squash_by_hand_says_which_commit_to_revert` in `tests/forge/test_stacks.py`.

**Cost.** None.

A tester then saw that message on a real conflict that had been resolved and landed later. It is now given only if the merge came before the verdict. That repair was checked by the tester's script, and has no test of its own.

**Why it stays.** An outside study held that git's merge really conflicts here, and that only linking the admin's squash into the history would help. That was checked against [the rule for squashes](../squash-by-git.md), and it stands.
A link is possible, but it would gain little: the pull requests above would be children of a squash whose lines main has edited, which that rule refuses anyway. It would only change the bottom's ending to `merged`, where git can't tell the
follow-up from an undoing and a new edit (`IN_DOUBT` and `UNDONE` in `tests/git/test_undone_work.py` end in such files).

## Asking the forge

**Fix.** The core now holds a pull request's verdict of conflict back until the leader has asked the forge (`core/hand_merges.py`). One that is merged is withdrawn. The question comes at the verdict, and not at the merge, so the chain goes on being built.
It is asked only for a change that was queued at a push from outside, or when the term began. Nothing is stored, so a new leader asks again.

**Cost.** One more query for each such verdict, and a shared push may end before it. A forge that does not answer holds each for ten seconds.

**Test.** `test_a_conflict_fails_a_pull_request_only_if_it_was_not_merged_by_hand`, on both forges. Without the fix it fails on Gitea. On the fake GitHub it passed even so.

**Still open.** If the forge can't be read, the verdict goes ahead, since git's merge does conflict. `test_a_squash_by_hand_whose_lines_main_then_edits_does_not_end_as_failed` is the expected failure.
**Left to try** is to wait under the forge's pause, as a landing does. An outage would then stop the queue at each such conflict, to change only the word for its ending. That was not built.

**Since 0.7.0** [a simpler rule](../returns-after-a-check.md#squashes-by-hand) has replaced this, and its tests have changed with it.
