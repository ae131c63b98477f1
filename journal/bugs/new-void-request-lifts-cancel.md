# A request that never counted lifted a `/cancel`

**Found by** an independent, model-run tester, in the repair of [an earlier fix](new-objection-lost-at-a-squash.md). No release had it.

**How it showed.** A cancelled bottom got a review of its older commit, one more push, and a squash by hand. Its top then landed the cancelled commit. A refused `/merge` or a dismissed review did the same.

**Cause.** The gate guessed afterwards whether a request had once stood, by trying it against every head that the pull request ever had.

**Fix.** That guess is gone. Each reading of a pull request that has been stopped stores which request stands for its head. Beyond a push, only that one lifts the stop.

Honouring the stored voids was dropped on paper, since a push voids a sound `/merge` too.

**Test.** `test_only_a_request_that_stood_lifts_a_cancel_beyond_the_next_push`.

**Cost.** A request that the gate did not read before the next push, or that a restore has lost, lifts nothing. The top must then be rebased.
