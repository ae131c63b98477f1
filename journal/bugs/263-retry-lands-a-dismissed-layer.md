# A retry of a stack's bottom landed a layer whose approval was dismissed

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** The top's only review was dismissed. `tollgate retry` of the bottom queued both, and both merged.

**Cause.** The layer's new key made it look like a token's approval, for which no dismissal counts.

**Fix.** A change that a retry does not name carries `first_key` and `first_change`, as a return does. The retry skips it if that request has been taken back, and the check before its push asks again. My first fix asked the forge while the approvals were on their way, so a child could overtake its parent. The random test found that, and the question now comes before any is sent.

**Test.** `test_a_retry_does_not_land_a_layer_whose_review_is_dismissed` in `tests/coordinator/test_returns.py`.

**Cost.** One reading of each unnamed pull request, one after another. The command exits 1 when it skips one.
