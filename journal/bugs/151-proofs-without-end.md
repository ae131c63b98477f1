# A short ladder held the queue for 60 runs and more

**Found by** an independent, model-run tester.

**How it showed.** With no fault, one broken change got no verdict if shards shared a queue of tests, or its test moved between shards (151). So it was if the change both failed and hung (153). With a label on one machine of three, a verdict took about 200 short runs (157).

**Cause.** A short ladder waited for one test to fail in one shard, on three machines, and replaced each run that ended otherwise.

**Fix.** Short ladders are deleted. Every proof counts any failed result, and [has a bound](../one-rule.md).

**Test.** `test_a_broken_change_ends_whatever_its_job_prints`. `test_single_shards_that_time_out_where_whole_builds_fail_do_not_count`.

**Cost.** See [the decision](../one-rule.md#measured).
