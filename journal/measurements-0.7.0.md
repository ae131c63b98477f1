# The last measurement of 0.7.0

[The manual](../docs/performance.md#in-the-simulator) has the figures of commit 75f0fe5f, on seeds from 42001. They took 25 minutes on 32 quiet cores, with the comparisons below. This page keeps the table that they replaced, and says what the two together show.

## The table before

These are seeds 39001 to 39010 at commit e965c55c.

| Workload | Median wait, minutes | p99 wait | Floor's p99 | p99 ÷ floor | Aim | Runs per change | Aim | 0.6.0: median, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `field`, ordinary and busy | 61 | 82 | 73 | 1.13 (1.46) | 1.15 | 2.14 | 2.4 | 105, 146 |
| `peak` | 61 | 78 | 68 | 1.15 (1.28) | 1.15 | **2.54** | 2.4 | |
| `real` | 62 | 89 | 76 | 1.12 (1.34) | 1.25 | 2.22 | 2.6 | |
| `real-going` | 60 | 96 | 73 | 1.18 (1.79) | 1.25 | 2.16 | 2.6 | |
| `real-suite` | 62 | 91 | 73 | 1.18 (1.65) | 1.25 | 2.51 | 2.6 | |
| `quiet` | 35 | 62 | 53 | 1.16 (1.40) | 1.25 | 1.92 | 2.6 | |
| `spot` | 56 | 99 | 87 | 1.12 (1.29) | 1.35 | 2.60 | 2.8 | |
| `field-thaw` | **77** | 107 | 72 | **1.46** (1.68) | 1.35 | 2.15 | 2.8 | |
| `hard` | **99** | 152 | 128 | 1.16 (1.94) | 1.35 | **2.90** | 2.8 | |
| `real-many`, with `--short 4` | **76** | 98 | 71 | **1.36** (1.60) | 1.35 | **3.03** | 2.8 | |
| `outages` | 62 | 116 | 78 | **1.43 (3.23)** | 1.4 | 2.87 | 2.9 | |
| `real-many` | **89** | 134 | 71 | **1.90 (3.88)** | 1.6 | **3.51** | 3.1 | |
| `field-opaque`, with no test names | **123** | 217 | 82 | **2.50 (3.25)** | 1.6 | 2.98 | 3.1 | |
| `agents`, 1,000 an hour | 86 | 138 | 102 | 1.16 (1.75) | 1.25 | **2.12** | 2.1 | |
| `target`, 4,000 an hour | **108** | 148 | 117 | 1.18 (1.71) | 1.3 | **2.20** | 1.9 | |

## Ten days are too few

Between the two tables, only [the canaries beside controls](outages.md#an-outage-that-ends-before-it-shows) and the counts after an outage changed what the gate builds. On the same seeds, the canaries moved the p99 ÷ floor of `field`, `peak` and `field-opaque` by 0.02 at most.
Other rows moved far more, so we played their new seeds again at 2bdea480, just before those two changes. Each figure is the median day's p99 ÷ floor.

| Day | Old seeds, e965c55c | New seeds, 2bdea480 | New seeds, 75f0fe5f |
| --- | --- | --- | --- |
| `field-thaw` | 1.46 | 1.30 | 1.15 |
| `hard` | 1.16 | 1.25 | 1.45 |
| `real-many` | 1.90 | 1.52 | 1.53 |
| `agents` | 1.16 | 1.12 | 1.17 |
| The others beside a capped class | 1.35, on older code | 1.41 | 1.49 |

Any extra build reshuffles a day's flakes and losses, and the moves go both ways. On `hard`, the median p99 itself fell from 181 minutes to 166 while its ratio rose, and the worst ratio fell from 2.22 to 1.97. So we take these for chance, though ten days can't rule out a small cost. That run of `target` was cut off.
A row that is near its aim may fall on either side of it. We first took such a move of `real-many` for a regression, and [48 more days](timing-of-proofs.md#a-later-check-found-outages-worse) showed none.

These missed their aims in both tables:

| What | Rows |
| --- | --- |
| The p99 | `field-opaque`, and `real-many` with short runs |
| The median wait | `field-opaque`, `field-thaw`, `hard`, `target`, and `real-many` with short runs |
| Runs per change | `peak`, `hard`, `target`, and `real-many` with and without short runs |
| A day over twice its floor | `field-opaque` and `real-many` |

We traced ten days of `real-many`, and changed nothing. On its slowest days, a pair was first suspected over 100 minutes after its approval, or good changes were left out of the line for half an hour at a time.

The cap of a class gave the others 1.49 times their floor on 8 days, and 1.35 on 12 earlier ones. Both miss the aim of 1.3. A quarantine missed its aim on 8 days of 20, and on 6 of 21 earlier.

## The switches

| Switch | What its comment said | Now |
| --- | --- | --- |
| Test names | A p99 of 86 minutes with them and 128 without, in 0.3.0 | 91 and 194, on `field` and `field-opaque`. That job also fails only at its end. |
| `thin_chain` | 0.79 runs a change in place of 1.71, in 0.2.0 | 1.39 in place of 2.25, with the same waits |
| `confirm_first` | It nearly doubles the wait. | A median of 110 minutes in place of 63 |
| `rerun_lost_shards` | It saves a tenth of the worker time if builds span many machines. | Not measured again on such builds. On `spot` it took 2.57 runs in place of 2.48, for a p99 of 106 in place of 122. |

## Figures that were not measured again

Before the last changes to the policy, `benchmarks.job_edits field` found on three days that five good edits of the jobs file add 2 to 3 minutes to the p99. Five that fail main's jobs added 5 to 11.
At 47b17c51, a service that flapped for hours failed none of 3,000 good suspects in a small pool, though 153 were undecided after 12 hours. Their tests reached it ten minutes later than main's.
