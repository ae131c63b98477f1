# What the fixes of 0.4.0 cost on real processes

**Superseded** by [verdict-first](verdict-first.md). The proof that caused these waits has been replaced.

`benchmarks/real_day.py field --seed 9101 --minutes 25 --speed 120` played 118 changes on a local cluster with etcd and fake jobs. Release 0.3.0 and commit 49e753f ran alternately, three times each, on an otherwise idle machine with 32 AMD EPYC cores.
The seed was new. One real second stands for two minutes of waiting. Each cell has all three runs.

| | 0.3.0 | 49e753f |
| --- | --- | --- |
| Median wait, minutes | 64, 63, 65 | 103, 109, 113 |
| p99 wait, minutes | 74, 76, 74 | 138, 143, 138 |
| Runs per change | 2.38, 2.36, 2.33 | 2.27, 2.38, 2.28 |
| p99 to acknowledge an approval, s | 0.56, 0.46, 0.48 | 0.67, 0.68, 0.73 |
| p99 from a merge to its build's start, s | 0.25, 0.30, 0.21 | 2.33, 1.43, 1.89 |
| A coordinator's peak memory, MiB | 156, 158, 165 | 201, 228, 193 |

No run broke a promise or failed a good change. The simulator gives 60 and 74 minutes for 0.3.0 on this day, and 95 and 133 for the new code, so the longer waits come from the rules for a verdict, and hardly from the processes.

The later start of builds was not traced. Each build's base is now worked out from what all its changes touch, which is the likeliest cause, and would grow with the queue's depth. This day was short, so it says nothing about a deep queue.

## After the proof's builds were started sooner

The same command ran with another new seed, 9202, which has 108 changes. Release 0.3.0 and commit 292094b ran alternately, on the same kind of machine. The days differ, so the two tables can't be compared with each other.

| | 0.3.0 | 292094b |
| --- | --- | --- |
| Median wait, minutes | 62, 61, 63 | 63, 62, 64 |
| p99 wait, minutes | 79, 80, 80 | 131, 142, 124 |
| Runs per change | 2.20, 2.29, 2.33 | 2.28, 2.29, 2.28 |
| p99 to acknowledge an approval, s | 0.58, 0.55, 0.56 | 0.92, 0.85, 0.72 |
| p99 from a merge to its build's start, s | 0.23, 0.24, 0.27 | 0.73, 0.95, 0.99 |
| A coordinator's peak memory, MiB | 186, 194, 167 | 201, 208, 208 |

No run broke a promise or failed a good change. The simulator gives a p99 of 75 and 135 minutes for this day.

## Each rule in the simulator

These are from `tollgate sim WORKLOAD --seed N` for the new seeds 301, 302 and 303. For each seed, a cell has p50 and p99 in minutes, and runs per change.
Each of the three rules came in commits of its own, so its cost is the step from the row above. The later rows each hold several fixes. No run broke a promise or failed a good change.

| Code | Commit | `field` | `quiet` | `hard` |
| --- | --- | --- | --- | --- |
| Release 0.3.0 | cfcd056 | 61, 79, 2.22; 59, 78, 2.21; 61, 79, 2.22 | 35, 62, 1.78; 35, 65, 1.78; 35, 65, 1.77 | 71, 125, 1.71; 64, 132, 2.32; 77, 245, 1.38 |
| Rule 1: what a diff shows | 26de6d6 | 61, 79, 2.22; 59, 78, 2.21; 61, 79, 2.22 | 35, 62, 1.78; 35, 65, 1.78; 35, 65, 1.77 | 71, 125, 1.71; 64, 132, 2.32; 77, 245, 1.38 |
| Rule 3: wider controls, and no verdict on tests that main fails | 2c29ee7 | 61, 79, 2.22; 59, 78, 2.21; 61, 79, 2.22 | 35, 62, 1.78; 35, 65, 1.78; 35, 65, 1.77 | 70, 127, 1.71; 63, 132, 2.31; 77, 245, 1.38 |
| Rule 2: the proof, with the wider window | a5b2f49 | 109, 157, 2.10; 105, 136, 2.00; 98, 142, 2.05 | 40, 98, 1.87; 40, 101, 1.79; 35, 100, 1.82 | 137, 165, 1.70; 129, 200, 2.23; 333, 371, 1.57 |
| Its builds start sooner, and companions are checked | 53d508d | 108, 142, 2.09; 109, 168, 2.10; 103, 139, 2.07 | 40, 98, 1.87; 40, 101, 1.79; 35, 100, 1.82 | 142, 204, 1.70; 162, 244, 2.22; 370, 429, 1.66 |
| Debts replace companions | c278572 | 109, 155, 2.05; 124, 272, 1.88; 100, 137, 2.05 | 40, 98, 1.88; 40, 101, 1.79; 41, 100, 1.92 | 158, 189, 1.70; 208, 336, 2.32; 348, 435, 1.68 |
| The stalls that the simulator showed are mended | fdd2a57 | 108, 155, 1.98; 112, 174, 2.00; 98, 158, 2.11 | 40, 98, 1.92; 40, 101, 1.84; 37, 100, 1.88 | 131, 164, 1.72; 142, 210, 2.41; 335, 374, 1.66 |

Rules 1 and 3 cost at most two minutes on these days. Their jobs run every test, so this says nothing of the tests that a wider diff adds to a selective job. On other seeds, rule 3 [cost up to 43 minutes](proof-of-a-verdict.md#cost) on `hard`.
Rule 2 costs nearly all the rest: 58 to 78 minutes of p99 on `field`, 35 on `quiet`, and 38 to 126 on `hard`. Any change to the code also changes which builds flake, so a step of 20 minutes on one busy day can be chance.

The simulator itself has become slower: a day of `hard` takes it three to five times as long as in 0.3.0, on a loaded machine.

`hard` with seed 202, which [had stalled](bugs/new-flaky-controls-put-proofs-in-turn.md), had a p99 of 139 minutes in 0.3.0, 711 at 53d508d, 197 at fdd2a57, and 214 at 376eba0.

## The last fixes on real processes

A short `field` day on the new seed 9404, with 84 changes and none that failed, ran three times on each commit in turn, on a machine that ran nothing else.

| Commit | p99 wait, minutes | p50 wait, minutes | p99 acknowledgement, seconds |
| --- | --- | --- | --- |
| 9aff087 | 70.1, 69.7, 70.1 | 58.0, 56.4, 57.7 | 0.59, 0.59, 0.64 |
| 5edbca1 | 70.0, 70.0, 70.0 | 57.8, 57.8, 58.3 | 0.69, 0.67, 0.64 |

That day has no outside push, restore or selective job, so it shows only that the common path is no slower.
