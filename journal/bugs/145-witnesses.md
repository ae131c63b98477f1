# Witnesses and stand-ins let one outage fail a good change

**Found by** the project's own model.

**How it showed.** With `runs_all_tests`, the model of wrong verdicts failed up to 20 good changes in a million through one outage, and up to 37,000 if an earlier failure had another cause.

**Cause.** Other trees' passes stood in for controls. They may reach the test system at another time, and their caches of results are on.

**Fix.** Witnesses, shared sentries and stand-ins are deleted. The setting no longer alters a proof.

**Test.** `test_another_changes_break_and_an_outage_fail_no_slow_tree` was an expected failure, and passes.

**Cost.** See [the decision](../one-rule.md#measured).
