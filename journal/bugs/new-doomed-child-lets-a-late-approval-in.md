# A child that could only fail let an undated approval of its withdrawn parent in

**Found by.** An independent, model-run tester, while 0.8.0 was being made.

**How it showed.** The request got 201 in place of 428, and the commit landed.

**Cause.** Any queued change that held the commit passed for one that would bring it.

**Fix.** Only a change that may land counts.

**Test.** `test_a_child_that_can_only_fail_lets_no_undated_approval_in` in `tests/coordinator/test_returns.py`.

**Cost.** None for an approval with a date.
