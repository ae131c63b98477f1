# Baselines for the new policy

**Superseded** by [readme-figures](readme-figures.md). These figures are of the policies as they were before 0.2.0.

The new `scouted` has to be judged against what it replaces, on days that nobody tuned it on. These are the three older
policies on seeds 201 and up, in the simulator as of 7013c5a. `released` is 693b42d's `scouted`, from `experiments/released_scouted/`.

```sh
python -m benchmarks.policies table --policy released --policy classic --seeds 201-210 --limit 60
```

Each figure is the median over the seeds, and in brackets the worst. A wait is divided by its own seed's floor. "Wrongly failed"
is a share of all the seeds' verdicts. The last column is processor time on one core of a heavily loaded AMD EPYC, so it is rough.

A run was stopped after 60 s of processor time, or 90 s for the other tidy workloads. It is named in its row and ranks as the worst,
and a figure that rests on it is `?`. That is a bound on the simulation, and does not show that the queue would never have drained.
It also makes that row's medians pessimistic, because some such runs were near their end.

## `released`, seeds 201-210

| | p50 / floor | p99 / floor | p50, min | p99, min | floor p99 | runs per change | verdicts an hour | carried | wrongly failed | longest run, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `real-going` **unfinished: 204, 207** | 2.61 | 3.20 (?) | 133 | 223.3 (?) | 72 | 2.66 | 247 | 23.4% | 0.00% | 57 |
| `real` **unfinished: 204** | 2.10 | 2.46 (?) | 101 | 189.8 (?) | 74 | 2.41 | 276 | 21.3% | 0.00% | 59 |
| `real-shuffled` **unfinished: 201, 202, 203, 204, 205, 206, 207, 208, 209, 210** | ? | ? (?) | ? | ? (?) | 75 | ? | ? | ? | 0.00% | 60 |
| `field` | 1.22 | 1.75 (3.19) | 63 | 124.1 (219.6) | 69 | 2.07 | 295 | 5.3% | 0.00% | 29 |
| `field-outage` | 1.24 | 1.63 (3.37) | 67 | 127.7 (234.1) | 74 | 2.14 | 280 | 13.1% | 0.00% | 44 |
| `real-sick` **unfinished: 205, 207, 208, 209** | 2.79 | 2.27 (?) | 147 | 200.0 (?) | 88 | 2.78 | 254 | 27.4% | 0.01% | 60 |
| `field-thaw` **unfinished: 201** | 2.14 | 2.41 (?) | 120 | 178.5 (?) | 75 | 2.19 | 321 | 37.6% | 0.00% | 59 |
| `field-storm` **unfinished: 202, 206, 208, 210** | 2.78 | 3.28 (?) | 171 | 284.2 (?) | 88 | 3.27 | 205 | 20.4% | 0.02% | 73 |
| `field-opaque` **unfinished: 204, 207, 208, 209** | 1.89 | 3.61 (?) | 130 | 261.7 (?) | 75 | 3.70 | 223 | 37.4% | 0.00% | 67 |
| `mixed` **unfinished: 205, 209, 210** | 2.47 | 2.84 (?) | 126 | 194.9 (?) | 86 | 2.85 | 196 | 18.5% | 0.00% | 58 |
| `peak` | 1.07 | 1.07 (1.43) | 59 | 73.2 (95.7) | 68 | 2.00 | 306 | 1.9% | 0.00% | 8 |
| `quiet` | 1.00 | 1.06 (1.51) | 35 | 63.7 (68.7) | 58 | 1.11 | 15 | 1.3% | 0.00% | 1 |

On `real-shuffled` every run was stopped within the day's first few hours, with most of its changes still to end.
Four runs were played again with a limit of 150 s, so that their rows have a median: `real-sick` 201, `field-storm` 201 and 203, and `field-opaque` 202.
They were chosen for being nearest their end.

## `released` on the other tidy workloads, seeds 201-205

| | p50 / floor | p99 / floor | p50, min | p99, min | floor p99 | runs per change | verdicts an hour | carried | wrongly failed | longest run, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `peak-messy` | 1.10 | 1.15 (1.73) | 67 | 91.7 (124.3) | 72 | 1.97 | 290 | 2.4% | 0.00% | 13 |
| `peak-blind` | 1.05 | 1.50 (1.57) | 70 | 104.9 (110.0) | 70 | 2.64 | 286 | 4.4% | 0.00% | 10 |
| `messy-blind` | 1.07 | 1.39 (2.44) | 74 | 103.7 (184.8) | 76 | 2.51 | 281 | 11.9% | 0.00% | 29 |
| `burst` | 1.07 | 1.25 (1.43) | 63 | 86.7 (98.3) | 69 | 1.71 | 348 | 31.4% | 0.00% | 10 |
| `flood` | 1.12 | 1.20 (1.76) | 66 | 84.5 (124.3) | 71 | 2.03 | 317 | 9.1% | 0.00% | 10 |
| `storm` | 1.18 | 2.04 (2.33) | 70 | 142.8 (164.6) | 70 | 2.28 | 276 | 16.0% | 0.00% | 30 |
| `red-main` | 1.32 | 2.26 (2.52) | 75 | 152.7 (171.1) | 68 | 2.06 | 277 | 33.1% | 0.00% | 13 |
| `overload` | 1.12 | 1.63 (1.70) | 66 | 112.0 (117.3) | 69 | 1.14 | 736 | 62.9% | 0.00% | 28 |

## `classic`, seeds 201-210

This is `classic` as of 057f6c6.

| | p50 / floor | p99 / floor | p50, min | p99, min | floor p99 | runs per change | verdicts an hour | carried | wrongly failed | longest run, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `real-going` | 80.76 | 108.70 (122.31) | 3956 | 7872.0 (9075.5) | 72 | 1.58 | 17 | 0.0% | 2.25% | 9 |
| `real` | 68.25 | 81.38 (100.64) | 3361 | 6035.0 (7203.2) | 74 | 1.22 | 22 | 0.0% | 2.25% | 7 |
| `real-shuffled` | 64.85 | 81.55 (114.04) | 3247 | 6349.7 (7709.1) | 75 | 1.22 | 20 | 0.0% | 2.33% | 40 |
| `field` | 53.49 | 71.36 (83.33) | 2736 | 5087.9 (5832.7) | 69 | 1.23 | 25 | 0.0% | 2.38% | 8 |
| `field-outage` | 51.22 | 67.63 (82.63) | 2720 | 5144.3 (5842.3) | 74 | 1.25 | 25 | 0.0% | 2.34% | 7 |
| `real-sick` | 86.25 | 143.01 (252.10) | 4297 | 12959.9 (22108.8) | 88 | 1.34 | 10 | 0.0% | 8.55% | 11 |
| `field-thaw` | 62.32 | 91.33 (111.75) | 3811 | 7233.1 (7968.1) | 75 | 1.16 | 17 | 0.0% | 2.25% | 6 |
| `field-storm` | 81.63 | 114.38 (147.72) | 5212 | 9887.2 (10709.6) | 88 | 1.18 | 12 | 0.0% | 2.57% | 8 |
| `field-opaque` | 55.06 | 100.37 (111.50) | 3766 | 7557.3 (8407.3) | 75 | 1.79 | 18 | 0.0% | 2.39% | 8 |
| `mixed` | 62.22 | 79.71 (200.98) | 2747 | 5417.8 (18128.2) | 86 | 1.43 | 17 | 0.0% | 3.08% | 10 |
| `peak` | 43.09 | 66.98 (75.36) | 2266 | 4568.1 (5177.1) | 68 | 1.40 | 26 | 0.0% | 1.92% | 3 |
| `quiet` | 1.00 | 1.30 (2.67) | 35 | 68.8 (174.5) | 58 | 1.08 | 14 | 0.0% | 1.72% | 0 |

### Halving the window when Zuul does

An outside study of real Zuul expected about 28 verdicts an hour on `peak` once `classic` halved its window before it rebuilt (not our figure).

| `classic` on `peak`, seeds 201-210 | verdicts an hour |
| --- | --- |
| At 693b42d: it halves at the verdict, and rebuilds meanwhile. | 33 (31-39) |
| It also holds the rebuild back while main is read for the verdict. | 33 (31-39) |
| It halves as soon as the failed change is at the head. This is kept. | 26 (23-30) |

The first fix was a wrong guess, and only measuring showed it. Reading main takes no time. What a verdict waits for is a pass that
clears main, which can take a whole run.

## `wide`

Only `quiet` was played whole, on seeds 201-210.

| | p50 / floor | p99 / floor | p50, min | p99, min | floor p99 | runs per change | verdicts an hour | carried | wrongly failed | longest run, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `quiet` | 1.00 | 1.15 (1.55) | 35 | 65.7 (101.2) | 58 | 1.08 | 15 | 1.3% | 0.00% | 0 |

`wide` rebuilds the whole queue at every failure, so a busy day is too slow to simulate in the time that there was. The other rows are
seed 201 alone, **stopped early**. Most days have six or seven hours of approvals. The last column counts only the changes that had ended,
so it understates the day's p99.

| | stopped after, s | at hour | changes ended | p99 of those, min |
| --- | --- | --- | --- | --- |
| `real-going` | 146 | 12.3 | 894 of 2,387 | 572 |
| `real` | 29 | 3.9 | 283 of 2,387 | 137 |
| `real-shuffled` | 30 | 3.9 | 507 of 2,387 | 123 |
| `field` | 29 | 4.2 | 276 of 2,387 | 202 |
| `field-outage` | 29 | 4.9 | 647 of 2,387 | 163 |
| `real-sick` | 29 | 3.4 | 120 of 2,387 | 157 |
| `field-thaw` | 29 | 2.9 | 260 of 2,150 | 97 |
| `field-storm` | 29 | 3.6 | 182 of 2,240 | 138 |
| `field-opaque` | 29 | 14.9 | 973 of 2,387 | 649 |
| `mixed` | 30 | 3.3 | 122 of 2,151 | 163 |
| `peak` | 30 | 8.0 | 801 of 2,109 | 322 |

At 693b42d, whole days of `peak` on seeds 101-105 gave `wide` a p99 of 1,036 minutes at 10.2 runs per change.
