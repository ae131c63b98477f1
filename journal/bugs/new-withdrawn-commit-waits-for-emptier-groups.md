# A withdrawn commit could stay under `@failed/` for hours

**Found by.** An independent, model-run tester of 0.7.0, by reading.

**How it showed.** It has not been seen on a running gate. It takes thousands of open verdicts.

**Cause.** A push replaced two groups of failed commits, the emptiest first. A group that had lost only one commit came last.

**Fix.** A push also replaces up to eight groups that hold a withdrawn commit, or one whose main was forced off.

**Test.** `tests/git/test_failed_commits.py`, which tests the choice of groups alone.

**Cost.** Such a push costs the host up to eight more walks of the tree.
