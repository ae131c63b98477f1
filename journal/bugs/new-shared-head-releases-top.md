# A split-off bottom, or one that merged its top, released that top

Found by an independent, model-run tester of the forges.

**How it showed.** A pull request was split, and the part was opened later. A push to the part let the whole land its unapproved commit. So did a bottom that merged its top's branch, and a merge of a refused bottom's branch into an unprotected one.

**Cause.** Three exceptions were too wide. Of two that had both had a commit as their head, the older owned it. Any pull request that held this one's head counted as built on it. And a merge into any branch cleared a commit for every holder.

**Fix.** The first exception is now only for a duplicate that was closed while the two had the same head. The second is only for a pull request that had that head first, which the rows now record. Otherwise the two wait for each other, and are queued once both may be. Only a merge into the gate's branch clears a commit for others.

**Test.** `test_a_part_that_was_split_off_is_a_bottom_whatever_becomes_of_it`, `test_a_bottom_that_merges_its_top_still_holds_it_back` and `test_a_merge_into_another_branch_clears_nothing_for_a_refused_pull_request` in `tests/forge/test_stacks.py`.

**Cost.** A duplicate that is closed only after a push to the other holds that one up until it is rebased.

A second tester showed that the first version was too strict in two ways. A closed duplicate's earlier heads held up the other, and a corrected part waited for a whole that had been rebased onto it. Both are repaired, and are in the tests of a closed duplicate and of a part that goes first.

That tester also showed a queued part being withdrawn once the whole was rebased to drop it, and an exception let it land. Two later testers showed that this also let a queued top land a bottom that had gone back to
its own half and been corrected, first by a further commit and then by an amend. The commits alone don't tell the two stories apart, so the exception is gone, and such a part is withdrawn with the advice to rebase
(`test_a_queued_top_does_not_land_a_bottom_that_has_gone_back_to_its_own_part`).
