# `retry` brought back a commit that was forced off main while the gate was down

**Found by** an independent, model-run tester of [an earlier fix](new-retry-after-a-commit-came-and-went.md). An independent, model-run tester of the operator's tools found the second way.

**How it showed.** A change on a commit with a secret was withdrawn. The gate saw that commit on main and was stopped. The commit was forced off, and the gate came back by a restore or a take-over. `retry` landed the secret.
It also did so after a plain failover, if the older part of the lost history had been put back.

**Cause.** Only the lost store knew what main had held. In the second case the new leader's mirror lacked the old tip, and a retry did not fetch it.

**Fix.** After a push from outside, the fence names that tip. A restore compares it and the last landing with main, and records what main has lost. A loss that was already known keeps its earlier id, so what was approved anew since can still be retried. A retry fetches the lost tips.

**Tests.** `test_nor_does_it_if_main_lost_the_commit_while_no_leader_ran` and `test_nor_does_it_once_the_older_of_those_commits_are_back[a new one]` failed before the fix. `test_a_restore_does_not_bar_the_retry_of_what_was_approved_anew_after_a_forced_push` guards the other side.

**Cost.** One push of the fence after each push from outside, unless a landing comes first. A retry asks the origin for lost tips that the mirror lacks. Neither was timed.

**A first fix was too narrow.** It only fetched the old tip, and the second tester pointed out that a host may purge that. If the gate can't read the tip, and the lost history's first commit is unknown or back on main, it now refuses to retry any earlier change of more than one commit. The author approves it anew. The cases with a purge in those two tests show that. [Holes in these rules](new-holes-in-lost-history.md) were found next.

**Dropped unbuilt.** A new kind of record would have made each outside push an order. A backup taken just before the fence had it would then look newer than its fence, and its whole queue would need confirming. So the fence's copy is compared with the state directly, and has no index.
