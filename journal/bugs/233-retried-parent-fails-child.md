# Withdrawing and retrying a parent failed its queued child

**Found by** an independent, model-run tester of the dashboard.

**How it showed.** In a pause, a parent was withdrawn and retried. It landed, and its child failed since its parent "did not land".

**Cause.** A retry took along only children that had ended. A child that is bound to fail ends only in its turn, which comes before that of the parent's new change.

**Fix.** After it has queued the parent, the retry withdraws such children in the caller's name, and approves them again behind it. Their note marks them, so a repeat of a request that was cut short finds them.
A child that the caller may not withdraw is named in `skipped`. Withdrawing a replaced child is refused, since its commit is queued again.

The command and the dashboard ask for this with `replace_queued`. A request without it works as in 0.5.0, because a change is withdrawn only at someone's request.

**Rejected.** The old approval itself can't be saved. Moving it behind the parent breaks the queue's order, and landing it in its place lands the parent's commit ahead of its approval.
Queueing the commit a second time would break the rule that one commit is queued once, on which a restore relies.

**Test.** `tests/coordinator/test_retried_parents.py`, and `test_a_tokens_retry_of_a_parent_brings_its_queued_child_along` for pull requests.

**Cost.** The child gets a new id, and whoever waits for the old one sees it withdrawn, with the reason.
