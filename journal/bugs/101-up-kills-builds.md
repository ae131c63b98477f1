# An upgrade with `up` killed every running build

**Found by** an independent, model-run tester of the runbook.

**How it showed.** All running builds were lost and began again.

**Cause.** `up` stopped the workers with SIGINT.

**Fix.** `up` starts each worker's successor, which waits for the old process to end, and then sends that one SIGTERM. `cluster.json` lists it under `draining`, for `down`. Workers that a smaller `--workers` drops finish their shards too.

**Test.** `test_workers_that_are_replaced_or_dropped_finish_their_shards` and `test_down_stops_a_worker_that_is_finishing_its_shard`.

**Cost.** Old workers may run for one job's length after `up` returns. Those of 0.1.0 can't finish a shard first.

**What else was tried or weighed.** `up` could wait for the drain and then start the successors. It would then block for as long as a job, and a dropped terminal would leave the gate with no workers.
