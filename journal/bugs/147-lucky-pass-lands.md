# A change that mostly fails was run until it passed

**Found by** an independent, model-run tester.

**How it showed.** A change whose test fails nine runs in ten landed on one pass, after any number of failures.

**Cause.** Every build of a proof was also a chance to land.

**Fix.** A tree that has failed twice lands only once its passes equal its failures (`core/verdicts/tally.py`). Passes of trees on top count. The default policy also wants a second pass after one failure that is no known flake.

Two drafts failed. Counting only ended builds let a change that hangs in seven runs of ten land on 24 days of 30, since a pass comes before the timeouts. So a pass waits for builds that are silent. Forgiving failures for each one of the tree ahead let one unsteady change excuse the next, so only the change's own controls forgive.

**Test.** `test_one_pass_does_not_land_a_tree_that_has_failed_again_and_again`, `test_under_the_default_policy_one_pass_does_not_excuse_one_new_failure`, and `tests/policy/test_unsteady_changes.py`.

**Cost.** A flake can cost one more build. A change that fails half of its runs held a simulated queue for seven runs. One whose first build passes still lands.

The tester's case gives 80 changes 250 seconds, and the longer proofs need 349 on a loaded machine. A copy with only that limit raised holds.

## Since 0.7.0

A failure [takes two passes](../lucky-passes.md) under every policy, and a retry inherits the count.
