# One outage left a good stack failed, if its top was approved while its middle was queued

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** The bottom's verdict was overturned, with the words that its work had been approved again. Nothing returned.

**Cause.** The top held the bottom's commit and did not list it among its needs, so it passed for a fix-up. But it could only fail.

**Fix.** An approval replaces nothing that it waits for, directly or through its parents.

**Test.** `test_a_top_that_can_only_fail_replaces_nothing_beneath_it` in `tests/coordinator/test_returns.py`.

**Cost.** One walk of the stack, only if an approval holds an ended change that might return.
