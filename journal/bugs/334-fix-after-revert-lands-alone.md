# After a revert, the mended branch merges without its feature (open)

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** The gate said that the change had merged, and main had only the fix.

**Cause.** Git does the same. An approval does not look for changes among its ancestors that the gate has reverted.

**Fix.** None was tried.

**Test.** `test_a_fix_on_a_reverted_branch_brings_the_work_back_or_says_that_it_does_not` is an expected failure.

**Cost.** None.
