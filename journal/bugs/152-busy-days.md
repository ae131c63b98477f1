# Busy days crawled if defects each failed several tests

**Found by** an independent, model-run tester.

**How it showed.** On simulated days of 900 approvals at 350 an hour, the slowest waits were over nine hours. The job shuffles its tests and stops at the first failure. Of the changes, 6% fail 2 to 10 tests, and two fifths of those do so only beside a partner. The workload `real-many` is such a day.

**Cause.** One defect then goes by several names, and blame hunts each name apart. Three things went wrong, so pairs were found one after another:

- A scout with two breaks names four tests, one in each shard. That passed for a sweeping break, after which all rare names were thrown away.
- A test that is not its defect's first shows late, or never. Each running build that had not yet named it counted as an alibi, and even the first change, plainly broken, was cleared.
- What one hunt knew of a change helped the others only if the change was broken alone.

**Fix.** In such a job, only names that are new count towards a sweeping break. The policy learns whether names vary (`Job.names_vary`). If so, a silence counts later, hunts share their culprits for pairs too, and surveys reach twice as far. Where tests keep their shards, a stopped shard no longer takes away what the others show.

These are p99 waits in minutes, from one play each. Each row adds to the one above.

| | Seed 1 | Seed 2 |
| --- | --- | --- |
| Before | 544 | 586 |
| Names are kept, silences count later, and a stopped shard hides only itself | 364 | 311 |
| Hunts share culprits of pairs | 306 | 226 |
| Surveys reach further | 257 | 207 |

Those rows had the rules on from the start. As shipped, with the rules learnt and other fixes to proofs, those days give 253 and 224, and the unseen seed 4 gives 219. An outside trial measured 450 and 354 on seeds 1 and 2 for release 0.4.0. The floor is 72.

**What failed.** Keeping the names, and nothing else, left more good changes suspected. Later silences without keeping the names were worse than no change: 266 and 300 against 175 and 217, on the first 350 approvals. Applying the rules to every shuffled job raised the median of a day of `real-shuffled` from 90 to 98. So did learning from any second hunt of a culprit, since one name often has two hunts.

**Test.** `test_a_busy_days_breaks_and_pairs_are_found_within_an_hour`.

**Cost.** More hunts are open at once. The curve for silences is that of the simulator's job. In a job whose tests are shuffled independently, it trusts a silence less than it could.

**Still open.** Pairs are still found later if each fails several tests. With 13 pairs among 60 changes, the longest wait was 7.6 and 7.7 runs on two seeds if each fails eight tests, and 4.5 and 4.9 if each fails one. `test_many_pairs_are_found_within_six_runs[8]` is the expected failure.
