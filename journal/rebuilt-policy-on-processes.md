# The rebuilt policy on real processes

**Superseded** by [where-the-time-goes](where-the-time-goes.md). These figures are of the policy of 0.3.0. [Performance](../docs/performance.md) has today's.

The policy of 96b5cef had only been simulated, and an earlier one that the simulator liked had collapsed on a cluster. These runs are on one machine with 32 AMD EPYC cores.
None is on separate machines. No run broke a promise or gave a wrong verdict.

## Against 0.2.0

The events of `field`, seed 1, before second 4,500: 329 changes, with a floor of 69.6 minutes at p99. Both commits wrote the same file. Each played it with
`tollgate bench FILE --store etcd --workers-per-machine 100`, alternately, on an idle machine and tmpfs. A cell lists every run.

| | 332c2bb | 96b5cef |
| --- | --- | --- |
| Wait p50, minutes | 56.8, 54.0, 53.6 | 56.0, 56.0, 57.7 |
| Wait p99, minutes | 73.8, 75.0, 72.9 | **74.6, 77.1, 76.4** |
| Runs per change | 2.12, 2.25, 2.09 | 2.15, 2.15, 2.16 |
| Acknowledgement p99, s | 0.77, 0.75, 0.70 | **0.98, 0.83, 0.84** |
| The cluster's cores | 3.92, 3.97, 3.70 | 4.03, 3.84, 3.89 |
| The whole machine's CPU, s | 693, 692, 643 | 767, 739, 744 |
| The whole command, s | 139, 139, 138 | 150, 152, 151 |
| The leader's cores | 0.44, 0.45, 0.44 | 0.49, 0.45, 0.46 |
| Builds stopped in the largest storm | 94, 140, 145 | 97, 124, 93 |
| Merges until its replacements ran | 648, none replaced, 1,102 | 315, 558, 681 |

On this ordinary morning the new code gains nothing. Its median p99 is 2.5 minutes worse, and it was worse in each pair. The cause was not looked for.
It is one seed, and the two commits differ in much more than the policy.

## Whole days against the simulator

The same command, with both days side by side at a load of 40 to 85. One run each. In `hard --seed 18`, a quarter of the builds flake for 90 minutes, and every machine is lost for two hours.

| | `field`, seed 1 | `hard`, seed 18 |
| --- | --- | --- |
| Wait p50, p99, minutes | 61.1, 76.9 | **164.2, 262.3** |
| The simulator's | 58.7, 73.4 | 82.7, 219.9 |
| The floor's | 53.8, 69.0 | 69.2, 218.6 |
| Runs per change, and the simulator's | 2.03, 2.18 | 1.83, 1.75 |
| Merges per change | 22 | 26 |
| Acknowledgement p99, s | 4.8 | 3.8 |
| The leader's cores, and its peak MiB | 0.95, 781 | 0.87, 731 |
| The longest planning step, s | 0.17 | 0.72 |
| Errors in the coordinators' logs | 0 | 0 |

`field` is within 5% of the simulator at p99, and `hard` is 19% above it. When the machines came back, 1,170 changes were queued. The leader's count of merges then rose by 38,000 in about 75 s,
while samples showed only 1,500 to 2,200 of the 3,000 workers busy. So merges look like the limit, and the simulator gives them no cost. At 60 times, they weigh 60 times what they would in use.

The two runs reported 31 and 61 leaked workers, with an empty queue. A search for a partner outlasts the queue, and `bench` counted its workers until f8e8ee7. The days were not played again after that fix.

## Real jobs

`experiments/real_history.py`, at loads of 40 to 150: all 130 commits merged and all 6 planted breaks failed. It took 692 builds, of which 112 were controls, and main was called red once.
Waits were 71 s at p50 and 386 s at p99.

`benchmarks/real_suite.py --changes 320 --rate 1.1 --workers 64` stalled, and was given up after 600 s with 237 changes queued. I first suspected the policy.
But the front change's five builds had all gone silent, as the planted hang does, and a silent shard is now [stopped only after an hour](hangs.md) by default.
That is about 130 runs of this suite, so an operator of a short suite has to set a limit. The benchmark now gives every release `timeout_seconds`.

With a timeout of 75 s, at 199e47d, `--changes 300 --rate 0.55 --workers 32` ended all 300 changes with no wrong verdict and no leaked worker, at 1.64 runs per change.
Waits were 1.02 run times at p50 and 3.72 at p99. The median queue was only 14, since the shared machine had no room for the full rate.

## A step of 16 s

`python -m benchmarks.policies passes` queues 10,000 changes. At 96b5cef its steps took 601 ms at p99 and **15.8 s** at most, and 506 took over 100 ms, on the busy machine.
The longest was 53 ms in 0.2.0. A 6 s profile near the end had 94% of its samples in `Case.shortlist`. Commit bf22ed6 spreads that work over steps, and is not measured here.

## A storm and a large approval

One run each at bf22ed6, side by side on tmpfs, at a load that rose from 12 to 49. An alternating comparison with 332c2bb gave no figures, since I allowed the two 125 s together, which was too little.

| command | result |
| --- | --- |
| `benchmarks/storm.py storm --run-seconds 16 --workers 1300`, which uses `classic` | 297 builds, a tenth of them stacked, ran again after **1.30 s**, where the aim is 1. Their workers were free in 0.19 s. |
| `experiments/large_approval.py` | The 500 MB approval took 95 s. Others were acknowledged in 1.5 s at p50, both before and during it, but in **4.4 s** at p99 against 2.5 s. Those queued behind it got their verdicts in 6.8 s at p50, against 2.6 s. |

Both miss their aims in these runs. Earlier storms on a quiet machine took 0.49 to 0.64 s, and one busy run can't tell the load from a regression.
