# A tree that had failed five times landed on one or two passes

**Found by** an independent, model-run tester.

**How it showed.** It did so after a change was promoted ahead of it and withdrawn again. It also did so if the job named no tests, and a good change ahead flaked once.

**Cause.** Failures were counted for each candidate, and the promotion gave the same tree a new one. In the second case, the failures next to the flake were taken for an outage, and each of them forgave four more.

**Fix.** A change's failures on an equal tree count, though their builds are void. Their passes don't. An outage that is only guessed from a row of failures still blames nobody, but it no longer helps a tree to land. The first change makes up the passes that it lacks side by side.

A new approval begins a new count. Otherwise a change that a long outage has failed would need up to 24 passes after a retry. A restore forgets the builds since its backup.

**Test.** `test_a_trees_failures_outlast_a_promotion_that_comes_and_goes` and the two tests after it.

**Cost.** A good tree that failed twice in an outage too short to turn main red needs two passes.
