# A request that never counted lifted a `/cancel`

**Found by** an independent, model-run tester, in the repair of [an earlier fix](new-objection-lost-at-a-squash.md). No release had it.

**How it showed.** A cancelled bottom got a review of its older commit, one more push, and a squash by hand. Its top then landed the cancelled commit. A refused `/merge` or a dismissed review did the same.

**Cause.** The gate guessed afterwards whether a request had once stood, by trying it against every head that the pull request ever had.

**Fix.** That guess is gone. Each reading of a pull request that has been stopped stores which request stands for its head. Beyond a push, only that one lifts the stop.

Honouring the stored voids was dropped on paper, since a push voids a sound `/merge` too.

**Test.** `test_only_a_request_that_stood_lifts_a_cancel_beyond_the_next_push`.

**The next tester found three faults in that.**

| Fault | Now |
| --- | --- |
| The review of a clean rewrite lifted the `/cancel` of a head that was then forced back. | A request lifts nothing if the merged head has an older commit of the pull request that the requested head lacked. |
| A review that was dismissed just before a push still lifted it. | A dismissal by a person is told from one by a push: by Gitea's fixed text, and by GitHub's message, which ran only on the stand-in. |
| A review during an outage lifted nothing once a push followed, so a good top was barred. | A review counts unread if the timeline shows that it was of the head at that time. |

The tests are `test_a_request_for_a_rewrite_lifts_no_cancel_of_what_it_left_out`, the case `revoked unseen`, and `test_a_review_in_an_outage_lifts_a_cancel_though_a_push_follows`.

**Cost.** A `/merge` or label that the gate did not read before the next push, or that a restore has lost, lifts nothing. Nor does an unread review whose push a forced one has erased. The top must then be rebased.
A commit counts as older by when the gate first saw it, so a rewrite that comes and is undone within one outage is not noticed.
That is open, and `test_a_rewrite_that_is_reviewed_and_undone_in_one_outage_lifts_no_cancel` has the expected failure.

**Since 0.7.0** [a simpler rule](../returns-after-a-check.md#squashes-by-hand) has replaced this, and its tests have changed with it.
