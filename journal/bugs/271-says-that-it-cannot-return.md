# A change that left for a check said that it could not return, and then landed

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** `may_return` was false, `approve --wait` exited 1, and the commit merged. In the other direction, `show` said "may return" for good (N20).

**Cause.** The return was kept in the forge's own rows, and the words were stored in the change's note.

**Fix.** The core holds it, so `may_return`, `retried_as`, the buttons and the words all come from one state. See [the one way in](../returns-by-construction.md). A purged commit still says for a day that it may return, since a failed fetch looks the same as an outage.

**Test.** `test_the_api_tells_whether_it_may_return` in `tests/coordinator/test_returns_after_checks.py`.

**Cost.** The API has a new field, `left_for_check`.
