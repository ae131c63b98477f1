# A short ladder failed a good change with no whole control

**Found by** an independent, model-run tester.

**How it showed.** With plain `pytest` or `go test` and `test_output`, one outage of a service failed a good change, while whole runs of main failed too.

**Cause.** A short ladder's controls ran only the failed test. Alone, that test did not reach the service, so they passed through the outage.

**Fix.** Short ladders are deleted. Every verdict meets [one rule](../one-rule.md) on whole builds, which the audit and the simulator's referee each check again.

**Test.** `tests/stories/test_one_outage.py` plays one outage at many offsets and lengths against each kind of job. `test_only_whole_runs_of_real_pytest_prove_a_verdict` runs the real tool.

**Cost.** See [the decision](../one-rule.md#measured). Only short ladders ever started short runs, so no built-in policy asks for one now.
