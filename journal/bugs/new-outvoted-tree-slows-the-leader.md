# A tree that had passed, but failed more often, used up the leader's processor

**Found by** the project's own measurements.

**How it showed.** Seed 11010 of the workload `outages` did not end. After 400 s of processor time it had reached minute 217 of about 570.

**Cause.** Such a tree [needs more passes](147-lucky-pass-lands.md), and those of trees on top count. Each question whether it had passed searched all trees on top, with a thousand changes queued. One step asks that many times. Release 0.5.0 had no such rule.

**Fix.** The passes on top are kept in an index until the next chain build passes. No decision changes. The day now ends, in 192 s, with a p99 wait of 248 minutes.

**Test.** `test_the_chain_above_an_outvoted_tree_is_searched_once_for_each_new_pass`.

**Cost.** One list for each such tree, in memory.
