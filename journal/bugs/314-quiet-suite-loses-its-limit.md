# A quiet suite lost its learnt limit for hangs

**Found by** an independent, model-run tester.

**How it showed.** On a gate whose suite is silent for long, an edit that added a job above it failed with a confirmed `timeout`. Every try timed out, and after any edit had landed, no pending proof ended.

**Cause.** Limits were kept by a shard's number among main's jobs, and given only to builds with main's digest.

**Fix.** Each result [names its job](../each-jobs-own-record.md), and limits are kept by that. Every build of a job gets its limit, whichever set it belongs to. If a job has never passed, its timeout is compared with the passes of all jobs, so a renamed or resharded suite gets a longer try and no verdict.

**Test.** `tests/stories/test_own_record.py`, from `test_an_edit_of_other_jobs_leaves_a_quiet_suite_its_limit` on.

**Cost.** Each result's record is about 25 bytes longer, or 40 for a job's later shards. A new job that really hangs is failed only once it has been as silent as the quietest job.
