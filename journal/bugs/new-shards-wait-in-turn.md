# Shards that wait for each other ran in turn, and turned main red

Since 0.7.0, see [a job that is not sealed](../alone-on-a-host.md).

**Found by** an independent, model-run tester who tried to break the fix of [171](171-lock-in-the-home.md).

**How it showed.** Two shards wrote in the home and waited for each other. Every build failed, main's too.

**Cause.** Each had the machine to itself, so the second never started while the first ran.

**It is open. The fix was undone.** One start's shards could share a turn at the machine, with no lock in the home between them. Main first had to fail while it kept another shard waiting, pass together, and fail in turn again. On a running gate with such a job, two good changes merged and a broken one failed. It is kept in `experiments/watched-jobs.patch`.

But a flaky main can fail, pass and fail in that order too, before its job has ever passed in turn. In a trial of the worker's runner with those three results, a change's shards then ran together though they locked a file in the home. That lasted until the leader changed, and is the condition in which 171 landed a broken change. The old bug is the lesser one: it lands nothing, and `locks_in_home = false` ends it.

| Other option | Why not, by reasoning |
| --- | --- |
| Always run one build's shards together | One could pass on what the other put in their locked database, which is 171 again. |
| Try a change's build together after it fails | A broken change could land in the same way. |
| Give those shards one copy of the home | It would be exact. But that copy is in one worker's folder and one job's namespaces, and would have to outlast both. It is the one to try next. |

**Test.** `test_shards_that_write_in_the_home_can_wait_for_each_other` is its strict xfail.
