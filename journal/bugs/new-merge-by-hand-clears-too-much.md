# A squash by hand cleared work that main did not have

**Found by** an independent, model-run tester.

**How it showed.** A top stood on its bottom's first commit, whose file a second commit deleted. After a squash by hand, the top landed that file. A squash that had been forced off main also cleared its commits.

**Cause.** Git was asked only about the bottom's last head. And a merge that main lacked was taken for one that the gate had yet to read.

**Fix.** Git is also asked about each commit that the top stands on. If the gate's main lacks the merge, the origin's main must have it, or main must have the work in another way.

**Test.** `test_a_squash_by_hand_does_not_clear_an_earlier_head_whose_work_it_lacks` and `test_a_squash_by_hand_that_was_forced_off_main_clears_nothing`.

**Cost.** Up to two more merges for each such commit, and a look at the origin while the gate's main lacks the merge.
