# Asking again withdrew good pull requests, and held the queue once for each

**Found by** an independent, model-run tester of [asking again](../blind-spells.md), on a real Gitea 1.25 and on GitHub's stand-in.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Someone wrote "Thanks" on a queued pull request, and the leader was killed 5 s later. The gate asked again, though it had missed nothing. | The spell began at the last listing, up to `sync_seconds` before the outage. | Each webhook that comes outside a spell stores its time for its pull request, and excuses the changes up to then. |
| A `/merge` on a twin was answered "Queued", and the change was withdrawn as unanswered. | Twins share the status that asks, but only the one that had queued the change could answer. | A later request on either is an answer. |
| With `hold_seconds = 12`, four unanswered pull requests held the queue for 29 s, in two waits. With slower builds each would have its own. | A wait began when its change was about to land. | Once one is held for the question, all that have been asked are held, so their waits run together. |

**Test.** `test_nor_does_one_that_comes_between_a_comment_and_the_next_sync` in `tests/forge/test_blind_spells.py`, `test_only_a_webhook_from_before_an_outage_excuses_a_change` in `test_claims.py`, and the last two stories of `test_requests.py`.

**Cost.** One write to the store for each webhook about a pull request. One that is far back in the queue can be withdrawn before its own turn, but never within `hold_seconds` of the first one's.

**Rejected.**

- A listing after each webhook. It would take much of GitHub's quota.
- One time for the whole repository. A webhook about one pull request would then excuse another whose webhook was still on its way.
- Withdrawing each at its own turn, with no further wait. Each withdrawal restarts the builds behind it, which costs more than the wait.

**Measured.** In `python -m experiments.blind_spells --outages 100`, with one seed, a 5 s failover now asks 0.26 people, where it asked 0.35. Those are the ones who comment during it.

**A test that failed once.** The random test of stacks timed out on the stand-in. A branch was forced in an outage, in the second of its opening, so its log was not whole and the gate asked about a commit, as the rule says.
Nobody in that story ever answered. Now its people answer each question once, and only for a pull request that may land and whose parents have landed. Its seed, acts and assertions are the same.
