# Closing a layer that was aimed at another layer released its top

Found by an independent, model-run tester of the forges.

**How it showed.** The third of a stack was approved, and waited for the second, which was aimed at the first's branch. The second was closed, and its unapproved commit landed inside the third. On GitHub, deleting the first's branch did the closing.

**Cause.** A pull request for a branch with no gate counted only while it was open. The rule that a close releases nothing on an older request covered only those for main.

**Fix.** It also counts against each request from before it was closed or moved. A later request lands it, as before: one that was opened for the wrong branch and closed must not hold its successor for good.

**Test.** `test_a_layer_that_goes_releases_no_top_on_an_older_request` in `tests/forge/test_stacks.py`.

**Cost.** None.
