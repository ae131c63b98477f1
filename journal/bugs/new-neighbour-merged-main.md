# A good child failed because a queued branch had merged main

**Found by** an independent, model-run tester of the operator's tools. An [earlier fix](new-squash-and-moved-files.md) caused it, and no release has it.

**How it showed.** Under squash, a parent deleted 250 files. An unrelated change ahead had forked before those files were added, and had merged main since. The child failed as a conflict, for work that had been "undone".

**Cause.** The gate looks for commits that add a deleted file again, and compared each merge with each of its parents. Against its old side, a merge of main adds every file that main has gained. Past 200 such files the gate looks for no excuse.

**Fix.** A merge brings a file back only if its merge base has that file, or if none of its parents has it.

**Test.** `test_a_queued_branch_that_merged_main_has_not_added_mains_files_again`, which failed before the fix. `test_a_deleted_file_that_a_merge_itself_adds_has_come_back` guards the other side. The tester's script holds.

**Cost.** One search for a merge base for each merge that seems to add such a file. It was not timed.

**Dropped unbuilt.** Git's combined diff lists only what differs from every parent, so it would miss a merge that keeps a file which one side had deleted.
