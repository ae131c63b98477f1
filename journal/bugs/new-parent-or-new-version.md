# A dropped commit returned, and a parent replaced its own child

**Found by.** An independent, model-run tester, while 0.8.0 was being made.

**How it showed.** An author dropped the last commit of a failed change, and approved the rest from a local `main` or by id. The old change returned, and the dropped commit landed. In another case, a failed parent was approved again unchanged, and its child never returned. 0.7.0 got both right.

**Cause.** The rule guessed from the commits whether an approval brought a parent back. Any commit beneath counted if the approval had no name, and none counted otherwise. A parent by `--after` is not beneath at all.

**Fix.** A parent is a change that the earlier one waited for, and nothing else. It is never guessed to be an amendment. It replaces its child only if a person approves their common branch at the parent's commit, since that drops the child.

**Test.** In `tests/coordinator/test_returns.py`, `test_a_commit_that_its_author_has_dropped_does_not_return` and the two after it.

**Cost.** An author who approves a stack from a local `main`, and then moves that back to approve the parent again, must retry the child.
