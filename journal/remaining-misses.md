# Why some days still miss their aims

**Partly superseded** by [verdict-first](verdict-first.md) and [ordinary-days](ordinary-days.md). The proof that caused the first three misses no longer holds up the queue.

## The problem

At commit 67150779, on seeds 9601 to 9610, these days missed. Waits are multiples of the floor's, with the worst day in brackets.

| Day | Measured | Aim |
| --- | --- | --- |
| `quiet`, p99 | 1.24 (1.68) | 1.1 (1.4) |
| `peak`, p99 | 1.17 (1.33) | 1.12 (1.5) |
| `field` without `runs_all_tests`, and `hard`, p50 | 1.44 | 1.25 |
| `target` and `agents-fixed`, the worst p99 | 1.65 and 1.68 | 1.3 as a median |

## The roofline

The floor's gate fails a change at its first failure. `python -m experiments.bounds DAY --seeds 9601-9610` adds only the time of a proof to that gate. The lag is the time to gather a scout and weigh its failure, which is 2 to 3 minutes in the traces.

| Day | One control and nothing else | Today's proof | The same, 2 minutes late | Measured |
| --- | --- | --- | --- | --- |
| `quiet`, p99 | 1.06 (1.50) | 1.18 (1.66) | 1.22 (1.70) | 1.24 (1.68) |
| `peak`, p99 | 1.00 (1.01) | 1.11 (1.11) | 1.13 (1.14) | 1.17 (1.33) |
| `field` undeclared, p50 | 1.00 | 1.42 | 1.46 | 1.44 |
| `hard`, p50 | 1.00 | 1.10 | 1.12 | 1.44 |
| `agents-fixed`, p99 | 1.00 (1.00) | 1.00 (1.10) | 1.00 (1.21) | 1.18 (1.68) |
| `target`, p99, six days | 1.00 (1.00) | 1.01 (1.20) | 1.01 (1.20) | 1.17 (1.65) |

So the first three misses are the price of the proof, and only the last three were worth work on the policy.

- **`quiet`.** Its worst day is one change that fails after 33 minutes and has its verdict after 76. The floor's p99 is 45 minutes that day. Any proof with a control misses the aim of 1.4.
- **`peak`.** The slowest changes fail after 33 to 35 minutes, leave the line at 35 to 38, and take 42 to 44 more to prove.
- **Without the declaration,** the second failure must follow the control's pass. A busy queue nearly always has a late break ahead, so the median change waits for that too. Letting the control run on an earlier prefix gave 1.41 against 1.42 in the same model, so it was not built. Witnesses with a wide diff would bring [the three unsafe worlds](wrong-verdicts.md#the-bar-row-by-row) to the default. Short runs are the remedy.

## What was changed

Each row is from a trace, and has a test in `tests/policy/test_long_waits.py`. The gains are on the traced days, so they flatter.

| What went wrong | Now | By itself |
| --- | --- | --- |
| A hunt reads about 500 places. One that stood 800 behind a pair saw only failures, took them for an outage, and so explained 660 of them. The pair was found 108 minutes after its carrier failed. | An outage of a named test explains nothing ahead of what the hunt has read. | `hard` 9604: the p99 fell from 1.87 to 1.35, and runs per change from 2.70 to 1.95. |
| The budget charged each open ladder at least 12 workers, though all its builds might have failed in minutes. Only 50 fitted in 3,000 workers, and the next waited 34 minutes. | A ladder that has builds is charged what they hold. | The mean waits of four dense `hard` days fell from 299, 108, 132 and 87 minutes to 255, 95, 124 and 80. |
| Blame left out a change that a later one mends, though a pass could already carry it. That cancelled 166 builds of the right chain. | Such a change stays on the line. | Not measured alone. It struck one of 13 traced days, for 38 minutes. |
| A test first failed after 26 minutes, and in the deciding builds after 36. The controls had just passed, so another took a whole run. | A later control starts if the failure took 0.6 of a run, not 0.8. | Not measured alone. With all five, `agents-fixed` 9604 went from 1.19 to 1.10. |
| An idle pool left eight changes to a build with a head start of five minutes. It failed, and told nothing of them. | With nine tenths of the pool free, each gets its own build. | `quiet` 9604: 1.67, then 1.31. Seeds 1 to 40 did not move. |

**The last two were taken back, with their tests.** Together they made a quiet queue wait over six runs behind a test that fails half the time, which `test_untidy.py` forbids. We did not find out which of them did it. They are in [`experiments/two-races.patch`](../experiments/two-races.patch), and the results below include them.

Allowing eight live copies of a tree in place of four was tried for storms of flakes, where flaked copies run on. The mean waits of four such days did not move, so it was not kept.
Another guess was that wavering blame often cancels the right chain. In 13 days that struck builds over 12 minutes old only four times, with the case above.

`benchmarks.tails` had also lost every change that was queued when the leader changed, so its earlier traces of `target` were partial.

## Results

All five changes were played against 67150779, with no other work in between. Nothing was tuned on seeds from 9701. No good change failed. Figures are medians.

| Day, and seeds | p50 ÷ floor | p99 ÷ floor | Runs per change |
| --- | --- | --- | --- |
| `hard`, 9701-9710 | 1.37, then 1.38 | 1.23 (1.83), then 1.15 (1.83) | 2.47, then 2.46 |
| `field`, 9701-9706 | 1.13 in both | 1.07 (1.31) in both | 2.21, then 2.24 |
| `spot`, 9701-9703 | 1.04 in both | 1.02 (1.03) in both | 2.35 in both |
| `outages`, 9701-9703 | 1.03, then 1.05 | 1.01 (1.02) in both | 2.43, then 2.40 |
| `hard`, 9601-9610, traced | 1.44, then 1.31 | 1.23 (1.87), then 1.19 (1.47) | 2.06, then 1.99 |
| `target`, 9605, traced | | 1.65, then 1.01 | 1.92, then 1.73 |
| `target`, 9606, traced | | 1.10, then 1.02 | 2.05, then 1.60 |

Days are chaotic. On four of the twenty `hard` days the mean wait rose by 6 to 16 minutes, and the gain in the median did not carry over to new seeds.

## What is left

- **`hard` after a freeze.** The floor knows of every pair one run after its approval. A real survey must first wait for the breaks ahead. On seed 9610, 600 changes came at minute 60, first looks took until 95, and a late dropout came at 109. That gave a median of 86 minutes against 65.
- **`hard` with a red main.** The revert voids every build and makes the policy anew, which then finds some culprits late. On seed 9606 one left the line 41 minutes after the revert.
- **Late withdrawals.** The floor has landed a change by the time that it is withdrawn, and a queue that is late has not. On `target` 9605, a withdrawal at an age of 83 minutes restarted the chain, its partner came back 20 minutes later, and another was withdrawn at 90. The new code escapes that, which is partly luck.
- **`agents-fixed` 9602,** the worst of its kind, was not played again. A pair's test showed after 21 to 28 minutes. Blame spread its doubt over 150 places, gave a bystander 94%, and found the culprit at an age of 71 minutes. That let in a withdrawal at 86. None of the changes aims at this.
- **Two defects that race in one shard** can close a ladder as mistaken. On `agents-fixed` 9609 that proof took 94 minutes.
- **A backlog of 10,000,** with the first two changes, ends 3,930 an hour on seeds 9501 to 9506, and 3,540 at worst. The earlier 2,340 did not recur, and was not replayed on its own commit, so its cause is unknown. On today's worst seed, surveys took 90 minutes to reach the end, and at least four changes broke one smoke test. Blame took one of them back for 25 minutes, and found another at an age of 136.
