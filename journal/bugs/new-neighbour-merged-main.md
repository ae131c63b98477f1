# A good child failed because a queued branch had merged main

**Found by** an independent, model-run tester of the operator's tools. An [earlier fix](new-squash-and-moved-files.md) caused it, and no release has it.

**How it showed.** Under squash, a parent deleted 250 files. An unrelated change ahead had forked before those files were added, and had merged main since. The child failed as a conflict, for work that had been "undone".

**Cause.** The gate looks for commits that add a deleted file again, and compared each merge with each of its parents. Against its old side, a merge of main adds every file that main has gained. Past 200 such files the gate looks for no excuse.

**Fix.** A merge brings a file back only if one of its ancestors has removed it. The same goes for other commits, if they add more than 100 such files.

**Two failed attempts.** The first fix counted a merge only if its merge base had the file. An independent, model-run tester of that fix broke it both ways. A cherry-pick of the files still failed the child. And a branch that was built on the squashed commit which added them could keep and move them unseen, since its real merge base lacks them.
The second kept, among over 50 files, only those that some commit had renamed. A third tester broke that both ways too: a move by a copy and a later deletion went unseen, and a parent's own move counted. Both attempts had used a sign of the order of events in place of the order itself.

**Left open in 0.4.0.** At first the rule of ancestors applied to any number of files. A fourth tester showed that a queued branch which is older than the files can pick them, and lands after their removal without descending from it. The limit of 100 narrows that, and `test_deleted_files_that_an_older_branch_picks_have_come_back` was expected to fail above it.
A fifth showed that the limit must not cover merges: a stack that moved a file and then rewrote it failed beside any merge of main (`test_a_stack_may_move_and_rewrite_a_file_beside_a_merge_of_main`). No tester has tried that last repair.
The fourth also found that a branch ahead which deleted and restored over 200 files fails a good child (`test_many_files_may_have_gone_and_come_back_before_the_parent_deletes_them`, then expected to fail). The full fix for both is to compare main after each queued change in turn. It was not built.

**Tests.** `test_a_queued_branch_that_merged_main_has_not_added_mains_files_again` and `test_many_deleted_files_that_a_queued_branch_keeps_and_moves_have_come_back`, with the two tests after it. All three testers' scripts hold.

**Cost.** If any commit seems to add such a file, two more walks of the history since the fork. It was not timed.

**Dropped unbuilt.** Git's combined diff lists only what differs from every parent, so it would miss a merge that keeps a file which one side had deleted.

**Since 0.5.0.** [Git now decides](../squash-by-git.md), and compares only trees, so no commit of a neighbour is traced. Both tests pass.
