# What a backlog costs on real processes

**Superseded** by [where-the-time-goes](where-the-time-goes.md). These figures are of the policy of 0.3.0. [Performance](../docs/performance.md) has today's.

## The problem

On `hard`, seed 18, real processes had a p99 of 262 minutes, where the simulator had 220 ([rebuilt-policy-on-processes.md](rebuilt-policy-on-processes.md)).
We blamed the number of merges. That was only a part, and **the gap is not closed**.

## What the record and the profiles showed

These figures are from a cluster that was squeezed onto four cores of a busy machine, which exaggerates every wait for another process.

| finding | change |
| --- | --- |
| Each control started git three times, for its fork, its difference and its pack, and the rest of its batch waited. A rebuilt chain with 155 controls started 4 to 10 s after it was merged. | A batch shares two packs, and the merger knows the fork. |
| The base that several scouts share was not kept, so each merged its way there again, and was then compared with main. | A merge that futures branch from is saved, and packed once. |
| A sixth of the leader's time was spent blocked on `git cat-file`, one object at a time. | Loose trees are read in process, 64 MiB of trees are remembered, and most merges skip two questions. |
| Scouts, the chain and dispatch had equal turns at the event loop. | Scouts have six lanes, and share one turn. |
| The search for a control's stand-in walked 650 folders, which took 0.1 to 0.3 s each time. | The folders are remembered. The first search still pays. |
| A fetch was split once it took twice as long as the quickest of the last nine. Under load, 366 looks at main came with 624 fetches. | It is compared with their median. |
| Batches of approvals were always 0.45 s apart. | The gap is twice the last fetch's time, up to 0.45 s. More batches cost the leader more CPU. |

Scouts caused 85% of the day's 40,000 merges. Replayed alone, 8% of all merges needed git, for a file that both sides had edited, and those took 61% of the time.
The changes above halved that replay's time under a profiler, from 39 to 20 s. They were not timed one by one.

Two options were not built. A line merge in Python would be provably git's only where no line repeats, which is true of our workloads and not of real files.
Asking git about small trees that hold only the files in question would write as many objects as the whole merge does.

## Hard days

All the runs below were on a machine with 32 AMD EPYC cores that ran nothing but these benchmarks, on tmpfs. None broke a promise.
Each row is one run of `benchmarks/real_day.py hard --seed 18` on eight cores, beside other clusters. The floor's p99 is 219 minutes.

| code | wait p50, p99, minutes | the simulator's | plan to merge, p99, s | acknowledgement p99, s |
| --- | --- | --- | --- | --- |
| b0d463b, before | 260, 351 | 83, 220 | 12.3 | 7.0 |
| 9b0f451, at the same time: without the third, fourth and last changes | 153, 272 | 83, 220 | 10.1 | 4.3 |
| ef178b0: all of them, and a later policy | 192, 281 | 106, 222 | 6.1 | 1.6 |

The old code had given 262 on another occasion, so single runs can't show a gain in the waits. The delays did fall. At 60 times, a scout that waits 6 s for its merge
has lost 6 minutes, and planning, which gets a fifth of the leader's time, is stretched likewise. In use, both weigh a sixtieth of that. A day at a lower speed would test this, and was not played to its end.

## Ordinary days

At ef178b0, with `--files 500000`, four days at a time. The medians of the p99 are 6% and 4% above the simulator's. Seed 3 of `field` is 30% above, and was not traced.

| | p99, seeds 1-3 | the simulator's | p50 | the simulator's |
| --- | --- | --- | --- | --- |
| `field` | 76.0, 86.2, 106.1 | 71.8, 85.7, 81.6 | 63.3, 62.5, 64.2 | 58.3, 57.3, 58.1 |
| `real-going` | 92.3, 87.8, 85.3 | 88.4, 84.2, 81.8 | 66.0, 68.0, 66.6 | 64.2, 62.1, 62.4 |
| `field`, seed 1, with `--kill-leader-at 195` | 77.5 | 72.1 | 63.5 | 58.5 |

That failover came in the day's spike, took 2.7 s and lost no build. At c6f1989, a leader lost at minute 180 moved the simulated p99 of ten days by -10 to +1.3 minutes on nine, and by +17 on `real-going`, seed 2.

`field-tenfold --minutes 40 --branches 10000 --speed 15`, at 9b0f451 on 16 cores, ended all 2,304 changes. Waits were 88 and 118 minutes at p50 and p99, against the simulator's 94 and 109 and a floor of 72 at p99.
The leader averaged 0.68 core and peaked at 945 MiB. Acknowledgements took 5.8 s at p50 and 11 s at p99. Forty minutes of approvals don't reach a steady state.

## Against 693b42d

The two commits alternated, three times each. The day is the first 75 minutes of `field`, seed 1, on 12 cores. A storm and a large approval ran beside it, on cores of their own.

| | 693b42d | 65310ff |
| --- | --- | --- |
| Wait p50, minutes | 52.7, 53.3, 62.0 | 56.3, 55.7, 60.5 |
| Wait p99, minutes | 71.8, 72.7, 91.0 | 74.6, 77.1, 77.4 |
| Runs per change | 1.96, 1.94, 2.37 | 2.09, 2.13, 2.14 |
| Acknowledgement p99, s | 0.64, 0.68, 0.66 | 0.62, 0.57, 0.60 |
| The leader's cores | 0.37, 0.40, 0.38 | 0.56, 0.57, 0.51 |
| A storm of 297 builds runs again, s. Only the new one has stacks. | 0.45, 0.87, 0.53 | **1.21, 1.07, 0.90** |

Alone on the machine, at c6f1989, the storm took 1.10, 1.24 and 0.82 s, so it still misses 1 s more often than not. In a trace, no merge ended in its first 0.3 s, and the search for a stand-in led the profile.
In six runs, a 500 MB approval raised the slowest other acknowledgement from 0.29-0.32 s to 0.50-0.94 s. Changes queued behind it, whose trees hold its files, took 4 to 6 s longer to pass at the median.

## The real suite

`benchmarks/real_suite.py --changes 300 --rate 1.6 --workers 110 --give-up 345`, one run each, with the new code at c6f1989. Waits are in run times, of 32 to 36 s. None gave a wrong verdict.

| gate | median queue | unfinished after 345 s | wait p50, p99 | runs per change |
| --- | --- | --- | --- | --- |
| `scouted` | 60 | 0 | 1.31, 3.40 | 2.35 |
| 693b42d | 109 | 9 | 2.78, at least 4.88 | 1.98 |
| `wide` | 109 | 63 | at least 4.29 and 6.06 | 2.61 |

Eight workers were still busy when the first play was cut off. Searches for partners would explain that, but it was not checked. An earlier try ran two gates at once, reached a load of 265, and was discarded.
