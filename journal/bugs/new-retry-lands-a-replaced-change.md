# A retry took along a change that had been replaced

**Found by.** An independent, model-run tester, while 0.8.0 was being made.

**How it showed.** A parent failed, and its child with it. The child's branch was rewritten and merged. A retry of the parent then landed the old child. Likewise, a retry of a child landed a replaced parent. 0.7.0 did both too.

**Cause.** A retry went by the mark that an approval leaves on a change that might return. A change with no appeal gets no mark. For a parent, it did not look at all.

**Fix.** A retry asks the same question of every change that it was not given by name. It finds the latest approval of that branch or revert in the catalog or the state, and applies the rule of returns to it. A replaced child is skipped, and a replaced parent must be named.

An amendment by commit id that comes after the appeal has closed is still missed. The archive keeps only a sample of each change's files, and the catalog none.

**Test.** In `tests/coordinator/test_returns.py`, `test_a_retry_leaves_out_a_child_whose_branch_was_rewritten_after_it_failed` and the one after it. `tests/coordinator/test_open_returns.py` shows what is left.

**Cost.** The catalog has one more column and index. A retry makes one more query beside each that it made.
