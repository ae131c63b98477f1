# Variants of the scouted chain

**Superseded** by [scouts-in-context](scouts-in-context.md). This is the policy of 693b42d, which is kept in `experiments/released_scouted/`.

The question: which parts of `scouted` earn their cost, and do the first design's untried ideas help? Each variant
patches the production policy, and stays runnable:

```sh
python -m experiments.variants peak as-is wide-scouts --seeds 1-8
```

The table is `peak` on seeds 1-8 of an outside traffic generator that is not in this repository: the median, and in brackets the worst seed. Waits are in
minutes. It was taken before the last step in [scouted.md](scouted.md), which brought `as-is` to 74. No variant
failed a good change. A difference in p99 of less than about 5 is noise.

| variant | what differs | p50 | p99 | runs per change | carried |
| --- | --- | --- | --- | --- | --- |
| `as-is` | | 59.5 | 77.6 (98.5) | 2.03 | 1.8% |
| `one-future` | A doubtful change is never built both ways. | 60.1 | 81.7 (103.7) | 2.02 | 1.8% |
| `thin-hedges` | The other future is built at every eighth change. | 59.6 | 81.1 (124.0) | 1.94 | 9.2% |
| `wide-scouts` | A third kind of pool, on the whole queue. | 60.0 | 77.6 (95.2) | 2.34 | 2.0% |
| `larger-pools` | Blocks three times as large. | 63.1 | 83.5 (109.8) | 1.69 | 1.9% |
| `one-scout-each` | Each change has one scout, with its mates. | 70.0 | 101.3 (124.0) | 2.37 | 3.5% |
| `two-and-two-pools` | Even before a failure has named a test. | 59.6 | 77.6 (98.5) | 2.02 | 1.8% |
| `three-and-three-pools` | Even when tests are named. | 59.1 | 76.5 (97.2) | 2.47 | 2.1% |
| `no-company` | All pools are bare. | 64.6 | 96.2 (112.0) | 2.25 | 2.2% |
| `company-on-main` | Not on the solid part of the chain. | 59.3 | 81.4 (98.5) | 2.05 | 1.8% |
| `stop-at-first-failure` | A scout's first failed shard stops the rest. | 60.3 | 85.8 (106.5) | 2.08 | 2.3% |
| `author-priors` | An author's record scales the prior. | 59.2 | 82.4 (97.4) | 2.07 | 1.9% |
| `eager-chain` | Build on a prefix that is 5% likely, not 40%. | 59.4 | 77.6 (108.1) | 2.20 | 1.8% |
| `patient-chain` | ... 70% likely. | 61.7 | 86.0 (98.5) | 1.96 | 1.8% |
| `carry-at-once` | A pass doesn't wait for the builds ahead of it. | 59.5 | 77.6 (98.5) | 2.03 | 1.8% |

## The five untried ideas

| idea | outcome | why |
| --- | --- | --- |
| Both futures of a doubtful change | Adopted, but not thinly. | It costs next to nothing, since the other future often wins. A thin future that wins is all carried changes, which breaks the 5% limit. |
| Larger pools | Adopted, up to a point. | Blocks of about 16 bring scouts to 0.85 runs a change. Three times that saves another 0.34 runs, and costs 6 minutes of p99, which matters more. |
| Reading past a scout's first failure | Adopted. | The other shards still clear or convict their members. It is worth 8 minutes. |
| Wide scouts | Lost. | The whole queue always holds a few undiscovered breaks, which hide the late failures that matter. 0.3 runs bought nothing. |
| Priors by author | Lost, narrowly. | On `careless`, where a tenth of the authors break everything, p99 is 70.3 (72.8) against 72.6 (86.0), over seeds 1-4 of the project's generator. On `peak` it is no better. Both are within noise, and it would be more state to keep. |

## Uneven runs

`peak-messy` misses its targets, so these were tried on seeds 11-16 of the project's generator.

| change | p50 | p99 | runs per change |
| --- | --- | --- | --- |
| None (two other futures at most) | 67.9 | 85.0 | 2.00 |
| Three other futures (adopted) | 67.9 | 82.4 | 1.99 |
| Build on a prefix that is 15% likely | 67.9 | 88.4 | 2.05 |
| Three pools with company | 67.9 | 88.9 | 2.19 |
| Gather for 5% of a run, not 8% | 68.0 | 94.5 | 2.24 |

Spending workers does not move p50. With 5% of changes broken, the last defect ahead of a change shows late, and
then landing in order waits for the slowest shard of the builds ahead. `carry-at-once` avoids that second wait: p50
is 66.0 against 68.0 on seeds 11-13. But 59% of changes are then carried, and a change should normally have its own
commit.

## Jobs that name no tests

| change | `peak-blind` p99 | `messy-blind` p99 |
| --- | --- | --- |
| None, at that time | 110.2 | 115.5 |
| `company-on-main` | 127.1 | 117.4 |

I expected a hidden pair in the scouts' base to cost more than the base catches. It did not.

## The test seeds were seen once

Seeds 101-105 were first played before that last step. `peak-messy` came out at 108, which sent me to seeds 11-16
for the cause. Nothing was tuned on 101-105, but that look chose what to work on. On the outside generator, seeds
101-105 were played only at the end, and gave these medians (worst):

| workload | p50 | p99 | runs per change |
| --- | --- | --- | --- |
| `peak` | 56.7 (59.0) | 77.5 (90.1) | 2.07 (2.17) |
| `peak-messy` | 66.0 (70.7) | 89.9 (99.6) | 1.99 (2.09) |
| `peak-blind` | 69.7 (70.1) | 103.3 (133.2) | 2.58 (2.80) |
| `messy-blind` | 72.5 (76.1) | 103.2 (138.7) | 2.57 (2.83) |
| `burst` | 63.2 (68.4) | 99.2 (123.8) | 1.73 (1.84) |
| `flood` | 65.6 (71.4) | 91.0 (112.5) | 1.98 (2.21) |
| `storm` | 69.0 (72.3) | 142.9 (148.5) | 2.29 (2.35) |
| `quiet` | 35.0 (35.0) | 64.1 (68.0) | 1.16 (1.22) |
| `red-main` | 78.7 (117.3) | 153.2 (170.8) | 2.21 (2.56) |
| `overload`: 741 (709) verdicts an hour | 66.1 (78.5) | 104.0 (126.1) | 1.12 (1.24) |

No good change was failed. 2.2% of changes were carried on `peak`, and 0.9% on `quiet`.
