# A last control counted though it had ended before the deciding failure

**Found by** a model-run reviewer of the rule for verdicts, in tests only. The rule is new in 0.6.0.

**How it showed.** In two ways, a control whose job had ended before the deciding build failed was taken for the last control. A second outage could then have failed a good change.

**Cause.** `Order._ended_after` adds a control's run time to the time at which it was planned. On a team's CI that run time lasts until the report, however late that comes. And it compared two leaders' clocks if a third had been elected since.

**Fix.** On a CI, the last control must begin after the failure.

**Still open** for the clocks. Counting only a control that the present leader started closes it, but then each failover puts a ladder's verdict off by a run, and all 12 cases of `test_no_failover_restarts_a_ladder_or_puts_its_verdict_off` fail.
We then kept every election since the oldest build in the state, and refused only a control with one between its start and the failure. That closes it too, and the same 12 cases fail. So they pass only because the gate does compare two leaders' clocks there.
Left to try: bound both jobs' ends by their workers' own run times, or have a second reader decide whether that test may allow a verdict to wait.

**Cost.** Not timed. On a CI, a verdict may take one more control.

**Test.** `test_a_last_control_does_not_count_for_being_reported_late` in `tests/ci/test_controls.py`, and `test_that_holds_after_two_failovers_though_the_first_leaders_clock_was_fast` in `tests/stories/test_control_rules.py`. The first failed without the fix, and the second is an expected failure.

## Since 0.7.0

[No two leaders' clocks are compared](../two-clocks.md), and the expected failure passes.
