# Another gate's idle checkout failed a good change

**Found by** an independent, model-run tester.

**How it showed.** A job that fits the disk ran out of room beside another gate's checkout, and its change failed. If the two trees did not fit together, the gate never built.

**Cause.** Other gates' files went only if the disk was nearly full before the shard. A workspace that ran out of room knew only its own.

**Fix.** A workspace that gives up its room deletes the other gates' files too. A full disk counts against a tree only if there were none. Deleting them and still blaming the tree would not do, since the next machine has such files as well.

**Test.** `test_a_tree_that_does_not_fit_gets_the_room_of_the_other_gates_files` and `test_a_full_disk_counts_against_a_tree_only_once_the_other_gates_files_are_gone`.

**Cost.** A change that really fills disks takes more builds to fail, and the other gates fetch their objects again.
