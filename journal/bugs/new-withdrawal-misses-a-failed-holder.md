# A withdrawal succeeded while its commit was about to return inside another change

**Found by.** An independent, model-run tester, while 0.8.0 was being made.

**How it showed.** A change was withdrawn, and a later one on top of it failed with a pending verdict. A second withdrawal of the first got 200, and its commit then returned and landed. While the later change was queued, the answer was 409.

**Cause.** Of the changes that might return, the check looked only at those of the very same commit.

**Fix.** It looks at all that hold the commit, as it does for queued changes.

**Test.** In `tests/coordinator/test_returns.py`, `test_a_withdrawal_says_that_its_commit_may_return_inside_another_change`.

**Cost.** None.
