# With a slow forge, an approval that was sent before a withdrawal landed the commit

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** One call to the forge hung while a bot approved a queued commit. An admin withdrew the change, and the older request then queued it again.

**Cause.** Admission watched for withdrawals from its own start, which came after the forge's answer. It also missed the withdrawal of a failed change.

**Fix.** Each request notes the state's index when it comes. The step that writes its record looks the commit and its parents up in the term's withdrawals. That replaced a copy of the queue for each batch.

**Test.** `test_no_request_outlasts_a_withdrawal_while_the_forge_is_slow` in `tests/coordinator/test_returns.py`.

**Cost.** The leader keeps its last 100,000 to 200,000 withdrawals in memory.
