# A waiting pull request landed what had been taken back beneath it

Found by an independent, model-run tester of the forges.

**How it showed.** A top was approved, and waited. It then landed an admin's change that had been withdrawn, or the first commit of a bottom that was cancelled and closed, or a cancelled bottom that had been merged into a release branch.
A queued top also landed a bottom that an admin had squashed by hand and then forced off main.

**Cause.** A request was compared with the endings of its own head alone, and any merge cleared a bottom for good.

**Fix.** It is now compared with the last ending of each commit that it holds, with each close or change of target of the pull requests beneath it, and with the time at which main lost their merges. A dismissed review no longer counts as an approval for that. A later request still queues it.

**Test.** In `tests/forge/test_stacks.py`: `test_a_withdrawn_commit_does_not_land_inside_one_that_was_approved_before`, `test_a_middle_commit_that_was_taken_back_does_not_land_on_an_older_request`,
`test_a_cancel_on_a_bottom_outlasts_its_merge_into_another_branch` and `test_a_squash_by_hand_that_is_forced_off_main_clears_nothing`.

**Cost.** A query of the history for each approval. Not timed.

Counting every commit that an ended change covered was rejected, since a top that fails would then void the requests on its bottom. Letting a `/cancel` count for good would stop each later merge of the release branch into main.

The first repair looked for a `/cancel`, and the next tester got past it with a dismissed review and a removed label. A bottom releases its top only by being closed or moved, so the gate now looks for that, whatever came before.

A third tester showed a bottom that dropped the commit and then landed, so a merge now counts as a close on Gitea too (`test_nor_does_one_that_its_bottom_dropped_before_it_landed`).
That tester also saw a top withdrawn for a squash that main had got back (`test_a_squash_by_hand_that_is_put_back_on_main_still_clears_its_commits`).
