# A `/cancel` of a token's approval, or of a retried child, was ignored

Found by an independent, model-run tester of the forges.

**How it showed.** It landed after a restore, with the forge's clock 40 s behind, or when the `/cancel` came while the pin waited. A `retry` also took along a child that was cancelled after it failed.

**Cause.** The comment's time was compared with `approved_at`, which is by the gate's clock, comes after the pin, and is stamped anew by a restore.

**Fix.** The approval and its pin hold `asked_at`, by the forge's clock and from before the forge is asked. A change that a retry takes along unnamed keeps its old one.

**Test.** `test_a_cancel_of_a_tokens_approval_counts_by_the_forges_clock_and_after_a_restore` and `test_a_retry_takes_no_child_along_that_was_cancelled_since` in `tests/forge/test_spent_requests.py`.

**Cost.** One new field in the record and the API.
