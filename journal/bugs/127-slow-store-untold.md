# A slow store held merging up, and `status` did not say so

**Found by** an independent, model-run tester of the cluster under faults.

**How it showed.** With 1 s each way to the store, almost nothing merged, and `status` said "merging yes". When that was repeated here, a standby instead said that the store had no quorum and the gate no leader, while changes kept landing.

**Cause.** The leader knew only of writes that failed. A stall needed one change to stay first for 30 s, which a crawling queue avoids. The standby's first request on a new connection needed all of its 4 s, and each failure closed that connection.

**Fix.** The leader times its appends (`coordinator/storage/write_times.py`). Three in a row over half a second make a notice. They make a stall too if ten writes take longer than a run, since a change waits for about that many.
With runs of 35 minutes, writes of 2 s are therefore only a notice. After a slow call to the store, the next has twice the time.

On three coordinators with those links, every `status` through a standby then said "STALLED: the store is slow: a write takes over 2 s".

**Tests.** `test_status_says_when_a_slow_store_holds_merging_up_and_when_that_is_over`, the table beside it, and `test_after_a_call_has_run_out_of_time_the_next_has_longer`.

**What is left.** Ten writes is an estimate, and was not counted. On such a link `tollgate status` takes 8 s.
