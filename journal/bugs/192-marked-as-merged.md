# A mark of "manually merged" cleared a refused commit

**Found by** an independent, model-run tester.

**How it showed.** A writer marked a refused bottom as manually merged, naming a commit of main that had none of its work. Its approved top landed at once, with the refused commit.

**Cause.** The rule for stacks believed the forge's state.

**Fix.** A merge by hand clears commits only if merging the head into the named commit, or into main, changes nothing, and main has not undone the work since. No `/cancel` or unanswered request for changes may stand against it. Asking main alone was weighed and dropped: the gate may not have read the merge yet, and main may have edited those lines since.

**Test.** `test_a_mere_mark_of_a_merge_clears_nothing`, `test_a_squash_by_hand_that_main_has_undone_clears_nothing` and `test_but_not_while_someone_objects_to_them`.

**Cost.** Up to two merges at each look at a pull request that is built on a squash by hand. If the admin altered the work or overrode an objection, the top needs a rebase.
