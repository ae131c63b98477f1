# A pull request that left for a check landed after a draft mark or a failed check

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** It was marked as a draft while it was out, and unmarked later. Another's check failed, and passed on a rerun. Both landed with no new request.

**Cause.** This return was the forge's own. It renewed the old requests, and took any refusal for something to wait out.

**Fix.** Such a change now has an appeal, like a failed one. Any refusal that the gate sees calls it off, on record and on the origin. A draft mark also calls off a failed change. See [the one way in](../returns-by-construction.md).

**Test.** `test_it_stays_out_after_anything_that_would_have_withdrawn_it` in `tests/coordinator/test_returns_after_checks.py`.

**Cost.** The change stays in the leader's state while it is out. A draft mark that comes and goes between two readings is still unseen, as it is for a queued change.
