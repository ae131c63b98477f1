# The child of a reworded squash lost its deletion if it had merged an older main

**Found by** an independent, model-run tester.

**How it showed.** The child had merged main before its parent landed. On a leader with a new mirror it read as merged, and the file that it deleted stayed.

**Cause.** The fix of [220](220-reworded-squash-loses-deletion.md) skipped its comparison for a child whose merge base seemed newer than the lost squash. Without that squash in the mirror, any base seemed so. A base that is newer may also lack the parent's work.

**Fix.** The comparison is skipped if merging the parent into that base changes nothing. If that merge conflicts, it is skipped only if the mirror has the lost squash and the base is newer.

**Test.** `test_so_is_one_that_has_merged_a_main_without_that_squash`.

**Cost.** One more merge for such a child. On a new mirror, a child that has resolved a conflict with the rewritten main may be told to rebase.
