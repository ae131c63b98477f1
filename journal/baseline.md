# The baseline

The baseline is **`918730aad388c88f3446c2e45d284f1d068dfc6d`**: the first commit that has the whole plain queue, end to
end on a real cluster, and none of the test failures below. `scouted` was built in parallel and was already the
default there, so `--policy classic` gives the plain design.

## Why it is the first

Every feature was in by `c4d7985`, which added the test with a real project's suite as the job. A clean `.ci/run` took
longer. Commits before `0ec03c5` fail lint or tests. These were tried, on a busy 32-core machine:

| commit | `.ci/run` | cause | fixed in |
| --- | --- | --- | --- |
| `0ec03c5` | 2 of 977 fail | Pins outlived a frozen leader. | probably `034dcdc` |
| `24e7502` | 3 of 978 fail, 1 error | That again; the next two rows; a race in the lab's `rewind` fault. | `7f38b77` is meant for the last |
| `c4d7985` | 1 of 979 fails | `up` reported a mistyped origin without its name. | `128cf39` |
| `128cf39` | 988 pass, 1 error, in both of two runs | A test saw the ref that the leader's check of the host made and deleted. | `918730a` |
| `918730a` | all 1,117 pass, at the first try | | |

The first guess, that `24e7502` fixed the pins, was wrong. The last error is a race, and two of the runs missed it. So
a commit between `128cf39` and `918730a` may pass by luck. None was tried.

## Its figures

Seeds 4101, 4102 and 4103, in that order. Waits are in the workload's minutes.

`tollgate bench smoke --store etcd --policy classic --seed N`, with three coordinators: 34, 31 and 41 changes all
ended, with **0 violations and 0 leaked workers** in each run. The p50 waits were 44, 106 and 43.

`tollgate sim peak --policy P --seed N`, all with 0 violations and 0 leaked workers:

| policy | verdicts an hour | wait p50 | wait p99 | runs per change | wrongly failed |
| --- | --- | --- | --- | --- | --- |
| `classic` | 39.5, 34.1, 33.7 | 1,343, 1,379, 1,821 | 2,734, 3,337, 3,203 | 1.41, 1.61, 1.64 | 1.6-1.7% |
| `classic`, failures show at a run's end | 26.7, 25.2, 23.7 | 2,239, 1,987, 2,692 | 4,231, 4,579, 4,720 | 2.34, 2.37, 2.38 | 1.2-1.7% |
| `wide` | 89, 81, 78 | 456, 593, 661 | 1,019, 1,194, 1,195 | 10.3, 11.9, 11.9 | 0-0.05% |
| `scouted` | 291, 302, 287 (keeps up) | 57, 59, 61 | 76, 69, 88 | 2.02, 1.96, 2.10 | 0 |

An outside paper model gives `classic` 24-27 verdicts an hour (not my figure), and we get 34-40. Here the first
failed shard cuts the chain at once, on average half a run before the build would end. The second row tests that: the
same files from `tollgate workload`, with `flake_at` and each defect's `at` set to 1. Verdicts and waits then come close to the
model's. Runs per change do not (its figure is 1.3-1.4), so this may not be the only difference.

## Early against late, on a real cluster

This compares `c4d7985`, the first commit with every feature, with `6719472`, two commits before the baseline. It was
run before the search above had ended. The two ran
alternately, on an idle 32-core machine (AMD EPYC, etcd 3.4.23), three times each. Every run is shown.

The storm (`python benchmarks/storm.py storm`: 500,000 files, etcd, 3,000 workers, `classic`). Real seconds.

| | `c4d7985`, runs 1, 2, 3 | `6719472`, runs 1, 2, 3 |
| --- | --- | --- |
| 297 builds stopped, 1,188 workers free | 0.068, 0.085, 0.067 | 0.076, 0.079, 0.074 |
| 297 replacements running | 1.09, 1.33, 1.48 | 1.95, 1.66, 1.76 |
| merges for them | 297 each | 297 each |
| 300 approvals at once, all acknowledged | 2.46, 2.24, 2.22 | 2.19, 2.23, 2.17 |
| acknowledgement p99, 90 approvals around the storm | 0.58, 1.87, 2.27 | 0.58, 0.53, 0.51 |
| last pass to main, p50 | 1.07, 1.17, 1.07 | 1.00, 1.05, 1.01 |
| last pass to main, p99 | 1.44, 1.57, 1.42 | 1.38, 1.52, 1.42 |
| first 1,200 shards running, from empty caches | 10.6, 8.2, 7.8 | 8.0, 8.1, 7.7 |
| leader and its children, mean cores | 0.23, 0.23, 0.23 | 0.31, 0.30, 0.30 |
| the same, busiest 5 s | 0.91, 0.94, 0.84 | 1.34, 1.29, 1.30 |
| the same, MiB at most | 132, 140, 166 | 165, 139, 159 |
| wait p50, minutes | 1.19, 1.20, 1.20 | 1.20, 1.20, 1.20 |
| runs per change | 1.51 each | 1.51 each |

The first 45 minutes of `peak`, seed 4107 (239 changes, 40,000 files, etcd, 3,000 workers, `scouted`, `--speed 60`).

| | `c4d7985`, runs 1, 2, 3 | `6719472`, runs 1, 2, 3 |
| --- | --- | --- |
| wait p50, minutes | 59.1, 59.0, 61.5 | 61.1, 61.9, 61.4 |
| wait p95, minutes | 64.5, 64.5, 64.8 | 74.9, 74.9, 75.1 |
| longest wait, minutes | 65.5, 65.5, 67.6 | 77.6, 77.6, 77.8 |
| runs per change | 1.99, 2.00, 1.93 | 2.32, 2.32, 2.34 |
| acknowledgement p99, s | 0.47, 0.48, 0.70 | 0.40, 0.42, 0.43 |
| last pass to main p99, s | 0.35, 0.48, 0.49 | 0.41, 0.51, 0.42 |
| largest storm, builds stopped | 80, 80, 32 | 175, 155, 174 |
| their workers free, s | 0.031, 0.028, 0.022 | 0.050, 0.041, 0.048 |
| their replacements running, s | 0.78, 0.74, 2.27 | 0.84, 0.47, 0.96 |
| leader and its children, mean cores | 0.36, 0.38, 0.40 | 0.44, 0.48, 0.47 |
| the same, busiest 5 s | 1.11, 1.11, 1.25 | 1.29, 1.39, 1.43 |

All twelve runs ended with 0 violations, 0 leaked workers, 0 lost builds and no change wrongly failed.

To repeat the second: `tollgate workload peak full.jsonl --seed 4107`, keep the header and the lines with `at` under
2700 as `cut.jsonl`, then `tollgate bench cut.jsonl --speed 60 --store etcd --json`.

- Both commits free a storm's workers in under 0.1 s, and have them running again in under 2 s.
- Both miss the 1 s target from last pass to main in the storm, where some 300 builds pass together. Both meet it on `peak`.
- The later commit keeps acknowledgements around the storm under 1 s. The earlier one missed that in two runs of three.
- The later commit is slower to restart a storm (median 1.76 s against 1.33 s), and its leader uses 20-35% more CPU.
- It also waits longer on this cut of `peak`, and costs 17% more runs. The simulator gives the same longer tail, and has it from
  `128cf39` on, so it comes from the policy. Over the whole of seeds 4101-4103 its simulated p99 is no worse:
  76, 69 and 88 minutes against 96, 69 and 132.

## The baseline against `1249774`

`tollgate bench smoke --seed 5201 --speed 600`, alternately, on an idle 32-core machine. Every run had 0 violations and 0 leaked workers.

| | baseline, runs 1, 2, 3 | `1249774`, runs 1, 2, 3 |
| --- | --- | --- |
| Wait p50, minutes | 45.6, 46.2, 48.6 | 45.0, 49.4, 48.8 |
| Wait p99, minutes | 70.4, 72.6, 72.3 | 71.9, 72.5, 71.6 |
| Runs per change | 1.41, 1.43, 1.36 | 1.45, 1.39, 1.40 |
| Acknowledgement p99, s | 0.28, 0.27, 0.26 | 0.29, 0.25, 0.29 |
| Last pass to main p99, s | 0.22, 0.22, 0.26 | 0.23, 0.22, 0.23 |

No difference shows. Only fixes lie between these two commits. One of them adds a read of the origin to
each batch of approvals, at no cost that this small workload can show.

## The baseline against `d181cad`

The two ran alternately on an idle 32-core machine (AMD EPYC, etcd 3.4.23, git 2.39.5), three times each. Every run is shown.
All twelve ended with 0 violations, 0 leaked workers, 0 lost builds and no change wrongly failed.

The storm (`python benchmarks/storm.py storm`: 500,000 files, etcd, 3,000 workers, `classic`). Real seconds.

| | baseline, runs 1, 2, 3 | `d181cad`, runs 1, 2, 3 |
| --- | --- | --- |
| 297 builds stopped, 1,188 workers free | 0.096, 0.077, 0.079 | 0.068, 0.074, 0.075 |
| 297 replacements running | 1.43, 1.51, 1.59 | 0.51, 0.52, 0.59 |
| merges for them | 297 each | 297 each |
| 300 approvals at once, all acknowledged | 1.91, 1.95, 1.59 | 1.98, 2.51, 1.85 |
| acknowledgement p99, 90 approvals around the storm | 0.57, 1.72, 0.48 | 0.67, 0.66, 0.68 |
| last pass to main, p50 | 1.13, 1.00, 1.01 | 1.17, 1.29, 1.00 |
| last pass to main, p99 | 1.54, 1.47, 1.55 | 1.27, 1.37, 1.09 |
| first 1,200 shards running, from empty caches | 10.5, 8.5, 7.7 | 9.4, 7.8, 8.5 |
| leader and its children, mean cores | 0.29, 0.29, 0.28 | 0.19, 0.20, 0.19 |
| the same, busiest 5 s | 1.21, 1.15, 1.21 | 0.78, 0.78, 0.74 |
| the same, MiB at most | 121, 161, 193 | 133, 140, 157 |
| all three coordinators, mean cores | 0.45, 0.47, 0.43 | 0.29, 0.30, 0.29 |

The first 60 minutes of `peak`, seed 6101 (346 changes, 500,000 files, etcd, 3,000 workers, `scouted`, `--speed 60`).
The third run of `d181cad` came a few minutes after the others, on another idle machine of the same kind.

| | baseline, runs 1, 2, 3 | `d181cad`, runs 1, 2, 3 |
| --- | --- | --- |
| wait p50, minutes | 64.2, 64.4, 62.9 | 62.5, 61.0, 62.1 |
| wait p99, minutes | 77.1, 73.4, 71.2 | 70.6, 69.3, 71.2 |
| runs per change | 2.21, 2.15, 2.19 | 2.10, 2.18, 2.10 |
| acknowledgement p50, s | 0.31, 0.31, 0.30 | 0.44, 0.41, 0.48 |
| acknowledgement p99, s | 0.56, 0.56, 0.58 | 0.83, 0.76, 0.86 |
| last pass to main p50, s | 0.80, 0.68, 0.62 | 0.53, 0.49, 0.52 |
| last pass to main p99, s | 2.77, 1.16, 0.93 | 0.98, 1.00, 1.27 |
| largest storm, builds stopped | 135, 136, 136 | 124, 134, 136 |
| their workers free, s | 0.069, 0.045, 0.053 | 0.040, 0.060, 0.048 |
| their replacements running, s | 0.96, 0.94, 1.89 | 0.63, 3.27, 2.57 |
| leader and its children, mean cores | 0.62, 0.65, 0.64 | 0.37, 0.33, 0.35 |
| the same, busiest 5 s | 1.36, 1.67, 1.35 | 0.89, 0.76, 0.80 |
| the same, MiB at most | 254, 266, 269 | 220, 193, 269 |
| all three coordinators, mean cores | 0.90, 0.91, 0.89 | 0.51, 0.45, 0.49 |

To repeat it: `tollgate workload peak full.jsonl --seed 6101`, set the header's `components` to 25000, keep the header and the
lines with `at` under 3600 as `cut.jsonl`, then `tollgate bench cut.jsonl --speed 60 --store etcd --json`.

- The storm's replacements run about three times sooner. The leader uses a third less CPU in the storm, and 45% less on `peak`.
- Acknowledgements are slower on `peak` in every run, by about 0.25 s at p99, and still under 1 s. In the storm, the median of the
  runs is worse too, for the 300 at once and for the 90 around them.
- Last pass to main still misses 1 s in every storm. On `peak`, `d181cad` met it narrowly twice and missed it once.
- On `peak`, the largest storm's replacements took longer in two runs of three. That figure counts any build planned within 5 s,
  so it includes the policy's own delay. The cause was not looked for.
