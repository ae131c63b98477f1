# `revert` gave three wrong answers, and could undo twice

Found by an independent, model-run tester of the core.

**How it showed.** With `merge=union` it said that main had none of the edits. It queued a second revert beside a retried one. It undid a change again once the restored file had been renamed.

**Cause.** A union merge keeps the lines that are to go. Reverts were known only by their first keys, and "undone" was judged only by the tree.

**Fix.** The undoing must also merge without attributes, or it is refused as a conflict. A revert is followed through its retries. One that is on main, and has not been reverted in turn, refuses another.

**Test.** `test_a_retried_revert_is_the_revert_and_undoes_only_once` and `test_a_union_merge_does_not_keep_what_a_revert_is_to_remove` in `tests/coordinator/test_revert.py`.

**Cost.** One more merge for each revert.
