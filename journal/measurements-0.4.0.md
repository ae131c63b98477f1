# The figures that release 0.4.0 published

**Superseded** by [where-the-time-goes](where-the-time-goes.md). These are the figures of 0.4.0.

These are kept as its manual gave them, for 35-minute runs, 4 workers a build and 3,000 workers. [Performance](../docs/performance.md) has today's.

## In the simulator

These are from `tollgate sim WORKLOAD --seed N` at commit fdd2a57, for the seeds 301 to 306, which the policy was not tuned on. Each figure is the median, with the worst day in brackets. No good change failed.
In a busy queue, nearly every change waits for [the proof](../docs/promises.md#3-a-change-fails-only-by-a-build-on-exactly-what-landed-ahead-of-it) of some verdict ahead of it, which takes three runs if its test fails late.

| Day | Workload | Median wait, minutes | p99 wait | Runs per change | p99 of release 0.3.0 |
| --- | --- | --- | --- | --- | --- |
| Ordinary and busy | `field` | 107 (116) | 158 (174) | 2.07 (2.16) | 81 (102) |
| Steady at the peak rate | `peak` | 114 (123) | 146 (170) | 2.09 (2.18) | 72 (76) |
| Quiet | `quiet` | 36 (40) | 98 (101) | 1.71 (1.92) | 62 (65) |
| With three misfortunes | `hard` | 168 (335) | 222 (374) | 2.14 (2.65) | 137 (245) |

At the later commit 376eba0, `field` gave medians of 108 and 158 minutes. The worst `hard` day has an outage, a red main and a thaw, and its floor is 217 minutes. Two days of `field-opaque`, whose jobs name no tests, had p99s of 242 and 286.
The journal has [what each rule costs](cost-of-0.4.0.md#each-rule-in-the-simulator).

**Every figure below is of release 0.3.0 or earlier** unless it says otherwise. Those releases had no such proof.

## Other days in the simulator

`python -m benchmarks.policies table --seeds 501-520` played days that the policy was not tuned on, at commit 4d16162. `hard` had 40 seeds, and the starred days 10. Each figure is the median,
with the worst day in brackets. Other seeds move a median by up to 0.03 on ordinary days, and 0.2 on the others.

| Day | Workload | p99 wait, minutes | p99 ÷ floor | Runs per change |
| --- | --- | --- | --- | --- |
| Ordinary and busy | `field` | 86 | 1.09 (1.89) | 2.24 |
| With realistic jobs | `real` | 82 | 1.07 (1.28) | 2.19 |
| With such jobs that name every failed test | `real-going` | 83 | 1.09 (1.46) | 2.07 |
| With an outage\* | `field-outage` | 94 | 1.11 (1.41) | 2.21 |
| After a freeze | `field-thaw` | 110 | 1.48 (2.19) | 1.91 |
| With three times the traffic\* | `field-triple` | 107 | 1.32 (1.65) | 1.16 |
| Stormy\* | `field-storm` | 140 | 1.14 (1.40) | 3.09 |
| With jobs that name no tests | `field-opaque` | 128 | 1.57 (2.09) | 3.14 |
| With three misfortunes | `hard` | 151 | 1.19 (2.33) | 2.28 |

The median wait on `field` is 61 minutes. Of all these days' changes, one was wrongly failed. On two days of `field`, `classic` had a p99 of about five days.
`python -m benchmarks.backlog 1000 --seeds 501-506` works off 1,000 changes at 749 verdicts an hour. With three seeds, 4,000 go at 1,144.

## Expected times and partners

These are simulated too. The first margins of the expected times were chosen with these days in view.

| Command | Workload | Result |
| --- | --- | --- |
| `python benchmarks/forecast.py field --seeds 2`, at fdd2a57 | `field` | A change's first range holds its verdict 98% of the time, and is 156 minutes wide. Later ones hold 95%, and are 95 wide. |
| `python benchmarks/forecast.py quiet --by-diff`, at fdd2a57 | `quiet`, with uneven runs | 94% and 100 minutes, then 94% and 54 |
| `python benchmarks/partners.py field`, at fdd2a57 | `field` | All 56 pairs are named, none wrongly, for 0.027 runs a change. 50 come about 4 hours after the verdict. |
| `python benchmarks/partners.py quiet --seeds 100` | `quiet` | All 57, none wrongly, for 0.030. All come about 3 hours after it. |

## On one machine

`python benchmarks/real_day.py WORKLOAD --seed N` played whole days with etcd and fake jobs at 60 times their speed, at commit ef178b0. One real second therefore costs a minute of waiting.
Each day had 8 of 32 AMD EPYC cores, and the ordinary ones had `--files 500000`. No run broke a promise or failed a good change. The simulator's figures are in brackets.

| | `field`, median of seeds 1-3 | `real-going`, likewise | `hard --seed 18`, with a two-hour outage |
| --- | --- | --- | --- |
| Median wait, minutes | 63 (58) | 67 (62) | 192 (106) |
| p99 wait, minutes | 86 (82), at worst 106 | 88 (84), at worst 92 | 281 (222) |
| p99 to acknowledge an approval, s | 1.9 | 2.3 | 1.6 |
| The leader's average cores, and peak MiB | 0.94, 747 | 0.88, 769 | 0.86, 915 |

On the hard day, builds waited up to 8 s for merges, which take no time in the simulator. The journal has [each run's commit and options](backlog-on-processes.md), for these too:

| Benchmark | Result |
| --- | --- |
| `real_day.py field --kill-leader-at 195` | The failover took 2.7 s, and the p99 rose from 76 to 77.5 minutes. |
| `real_day.py field-tenfold --minutes 40 --branches 10000 --speed 15` | The p99 was 118 minutes (109). The leader took 0.68 core and 945 MiB, and acknowledged in 11 s at p99. |
| `storm.py storm` | 297 cancelled builds ran again in 0.8 to 1.2 s. |
| `large_approval.py` | Beside a 500 MB approval, others were acknowledged within 0.94 s, up from 0.3. |
| `real_suite.py`, with 60 queued | No wrong verdict, at 2.35 runs per change. The median wait was 1.3 run times, and the p99 3.4. |
| `real_history.py` | All 130 commits merged and all 6 planted breaks failed, through a selective job and two outages. |

The real suite's job has a timeout of 75 s. Without one, its planted hang [holds the queue for an hour](../docs/operate/jobs.md).

## On separate machines

`tollgate bench hard --seed S` [played whole days](../docs/design/lab.md#on-a-running-cluster) at commit ef178b0, once each, with fake jobs, 100,000 files, etcd and TLS. The gate had three
machines of 8 cores, the origin one, and the workers three of 2 cores. All were virtual, on a tunnelled network. No run broke a promise or failed a good change.

| | Seed 1, with an outage | The same, slower | Seed 3, with a red main |
| --- | --- | --- | --- |
| Times the day's speed | 60 | 30 | 60 |
| Median wait, minutes | 169 (simulated: 134) | 132 (134) | 140 (92) |
| p99 wait, minutes | 236 (193) | 178 (193) | 191 (173) |
| p99 to acknowledge an approval, s | 1.3 | 1.4 | 1.7 |
| The leader's average cores | 1.16 | 0.91 | 1.33 |
| The leader's peak memory, MiB | 832 | 749 | 977 |

A landing takes 0.3 s, which the speed multiplies and the simulator leaves out. [Chance matters too](hard-days-on-machines.md): with other flakes, seed 1's simulated p99 is 142 to 284 minutes.
