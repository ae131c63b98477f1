# Reverting a change that was merged by hand also undid a sibling's work

Found by an independent, model-run tester of the core.

**How it showed.** Two changes shared an unapproved commit. One landed it. The other was merged by hand, and its revert removed the shared commit's file.

**Cause.** The revert trusted `covers`, which still listed that commit.

**Fix.** A change that arrives from outside keeps in `covers` only what nothing else had landed.

**Test.** `test_a_change_that_came_from_outside_is_undone_without_what_a_sibling_landed` in `tests/coordinator/test_revert.py`.

**Cost.** None. A change that arrived, and was archived, under an older release keeps its wider list.
