# An overturn that its leader did not push never reached the origin

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** The change read as overturned, and after a later restore as confirmed.

**Cause.** What was left to push was only in the leader's memory. A new leader guessed at call-offs and at the last 100 confirmations. The end of an appeal was never pushed at all.

**Fix.** The store keeps what the origin has of each open appeal, and any leader pushes what differs. Until then the API, the events, webhooks and pull requests tell of the older state. See [the decision](../restores-set-state.md).

**Test.** `test_nobody_hears_news_of_an_appeal_until_a_new_leader_has_told_the_origin`, in `tests/coordinator/test_restored_appeals.py`.

**Cost.** See the decision.
