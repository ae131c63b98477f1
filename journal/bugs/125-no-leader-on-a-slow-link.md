# On a slow or lossy link, one restart left no leader

**Found by** an independent, model-run tester of the cluster under faults.

**How it showed.** With 80 ms and 3% loss between sites, or with 2 Mbit/s, a leader kept merging until it was restarted. Then 16 coordinators in turn won the lease and gave it up, and nothing landed for 90 s.

**Cause.** Up to 5,000 records had to arrive in one request of 4 s, beside copies of that request. Each term began from nothing. Snapshots and large appends had the same limit.

**Fix.** An answer has time for as long as it keeps coming. The log and snapshots move in pieces, and a transfer that broke off goes on from there. [Slow links](../slow-links.md) has the options.
The tester's script now sees a landing after 17 to 19 s, in one term. Meanwhile the new leader's `status` says that it is reading the queue.

**Tests.** `tests/store/test_slow_links.py`, with real etcd behind a narrow link, and `tests/coordinator/test_slow_store.py`.

Another independent, model-run tester killed the leader of 400 queued changes on worse links between coordinators and the store, and then again together with a store member. Each was timed once, on a crowded machine.

| link, each way | seconds to the next landing |
| --- | --- |
| 150 ms, 8% loss | 28 and 37 |
| 30 ms, 0.4 Mbit/s | 36 and 36 |
| 400 ms, 1% loss | 64 and 67 |

**What is left.** A standby fetches nothing until it leads, so a takeover lasts as long as the link needs for the snapshot and the later records.

**A take-over from a slow git host.** An independent, model-run tester ran `up --take-over` against a host that gave under 1 Mbit/s, and `status` answered 500 for a moment. The new gate had adopted the queue but had not yet read main,
and the check for a stall looked for the first change on top of main. `State.front` now gives none in that state, in place of five copies of the expression. The test is `test_a_queue_that_was_taken_over_can_be_described_before_main_is_read`.
