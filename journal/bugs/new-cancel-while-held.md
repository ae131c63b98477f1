# A `/cancel` was ignored while a token's approval waited for a place in its class

**Found by.** An independent, model-run tester, while 0.8.0 was being made.

**How it showed.** `approve --wait` waited in a full class, a maintainer cancelled the pull request, and it landed.

**Cause.** Each repeat of the request was dated anew.

**Fix.** It dates from `held_since`, so the `/cancel` withdraws the change once that is queued.

**Test.** `test_a_cancel_ends_a_request_that_was_waiting_for_a_place` in `tests/coordinator/test_returns.py`.

**Cost.** None.
