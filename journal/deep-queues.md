# Keeping a queue of thousands from starting again

**Partly superseded** by [verdict-first](verdict-first.md) and [large-days](large-days.md). The ladders and their shared controls are gone, so the waits and costs here are out of date.

## The problem

On `target`, seeds 1 to 5, the median wait was 1.65 times the floor, at 2.15 runs a change. A backlog of 10,000 ended 3,280 changes an hour. [The policy's entry](hunts.md) blamed late withdrawals.

## The bound

The floor's gate knows of a break once one run would have shown it. A copy of that model was given other delays, on seeds 1 to 8:

| Minutes to find a break, for the last build, and for a hang | p50, p99 ÷ floor |
| --- | --- |
| 0, 37, 60 | 1.00, 1.00 |
| 35, 37, 68 | 1.02, 1.03 |
| 35, 50, 68 | 1.18, 1.12 |
| 55, 37, 68 | 1.19, 1.14 |
| 55, 42, 70 | 1.27, 1.18 |
| 55, 50, 70 | 1.33, 1.31 |

So knowing every break at once gains nothing. Withdrawals and hangs set this floor, and only guessing a withdrawal could beat it. Each minute from a settled prefix to the verdict costs more than a minute, because it lets in later withdrawals.
The pool gives 8,570 runs an hour, or 1.98 for each change. A policy that needs more falls behind, however clever it is.

## What the traces showed

Each day's records were kept: every build, every change of mind, and each minute the queue's front and the use of the pool. A change waited 55 to 94 minutes for its prefix to settle, and then 48 to 61 more, where one run takes 37.

1. **The queue waits for the slowest of its proofs.** A restart opens 200 ladders at once. Their median was 37 minutes, but one in fifty took 48 to 57, and the worst 75.
2. **The chain starved the scouts.** It held 2,500 of 5,000 builds, and the proofs 1,700. On seed 4, surveys fell 45 minutes behind, so pairs were found at an age of 70 minutes, and each restarted the chain. That is the loop that made a day bistable.
3. **Blame changed its mind about settled suspects.** Each smoke test is broken about five times an hour, and some defects fail a test that also flakes. Their hunts explained each other's failures, so a true culprit went in and out of the line. A new leader got 3 to 8 changes of over half an hour's age wrong, and needed up to 42 minutes to find one again.

| Runs per change | Before, seeds 1-5 | After, seeds 2, 3, 4 and 7 |
| --- | --- | --- |
| Carriers | 0.36 | 0.16 |
| Copies just ahead of a change that fails, and replacements | 0.37 | 0.32 |
| Own builds, on spare workers | 0.12 | 0.25 |
| Ladders and deciding builds | 0.27 | 0.27 |
| Controls and sentries | 0.30 | 0.02 |
| First looks and surveys | 0.39 | 0.38 |
| Probes | 0.38 | 0.33 |
| Other futures, and the search for partners | 0.02 | 0.06 |
| All, and of those the cancelled | 2.20, 1.00 | 1.80, 0.82 |

`python -m benchmarks.accounts target` prints such an account.

## What was changed

Days are chaotic: a landing that is five minutes late may let in a withdrawal that costs everyone forty. So each step is given with the measure that it aims at.

| Change | By itself |
| --- | --- |
| Carriers stand together at the last place that can carry, and there are at most four. Most stretches between two failing changes then need none. | Carriers fell from 0.39 to 0.17 runs. The backlog went from 3,280 to 3,880 an hour. `target`'s waits did not move, and own builds took part of the saving. |
| The share of builds that straggle or are lost counts cancelled ones too, over a longer time. | On a day whose truth is about 0.15 it had sunk to 0.03, which cut the copies. It now stays above 0.09, but is still 0.2 before the first pass and after a mass preemption. |
| A ladder with three like failures pins its suspect, whatever blame says (`trials.py`). Blame reads a ladder only while it is silent. | With a first form of the next row, seeds 2 to 6 went from 1.85, 1.61, 1.79, 1.32 and 1.53 to 1.59, 1.78, 1.73, 1.25 and 1.70. The stalls that were left were mostly proofs. |
| An unsteady test foresees only 40% of failures, and gains nothing for a first look's relative from the builds behind. A silence counts less where another hunt expects the test to fail. | In three frozen queues, a new leader's wrong beliefs fell from 16 to 9. |
| [Proofs share their controls and sentries](cost-of-a-proof.md), and need one failed chain build. | With the above, seeds 2 and 4 went from 1.59 and 1.73 to 1.61 and 1.28, and from 2.0 runs to 1.7. This took the pool out of saturation. |
| A hunt has at most 56 probes, not 96. | At 48, and with fewer probes alone: 1.54 and 1.19, for 0.08 fewer runs. A probe lived 3.5 minutes, half of it in the job's set-up. |
| A shuffled ladder is topped up by the failures that are expected in time, not by its live builds. | On seed 2 one ladder in a hundred took 39 minutes, not 44. Seeds 2 and 7 went from 1.47 and 1.45 to 1.40 and 1.19. It cost 0.02 runs there, and 0.02 to 0.06 on `agents`, where it gained nothing. |
| The last 1% of a finished hunt no longer holds the chain back, and a less likely chain leaves 12% of the pool free, not 35%. | Not measured alone. Small doubts had multiplied to 0.16 in a backlog, and a third of its pool had stood idle. |
| A pass that is ahead of every failure counts in full, and a flake in a second shard no longer looks like a compile error. | Not measured alone. The second had aimed a ladder at the wrong shard, which cost a run. |
| Under `squash`, a second try is made twice. | `spot`'s p99 went from 163, 212 and 143 minutes to 141, 182 and 124, for 0.1 runs. It did nothing for `field` or a backlog. |

## Wrong guesses

| Guess | What happened |
| --- | --- |
| A thinner chain is enough. | With three copies and no own builds, seed 4 took 1.85 runs, and its p50 rose from 1.70 to 1.92. Each of the three causes kept the day slow by itself. |
| A guess with no culprit should explain only nearby failures, and bind no other hunt. | The frozen queues improved most. But a test that fails every other run gave waits of 13 and 36 runs, and after a red main `hard` seed 2 took 216 minutes in place of 118. |
| A ladder may pin a suspect of whom blame was never sure. | Under that same test, waits doubled. It now takes blame's agreement, or three failed chain builds. |
| A ladder that is silent against odds of 300 to 1 clears its suspect. | A day has a thousand ladders, so it cleared true culprits. |
| The false explanations were outages, so builds far from the anchor should refute them. | It changed nothing. They were unsteady tests. |
| Rival hunts of one test should be merged (`experiments/rival-hunts.patch`). | One culprit in three frozen queues was found a little sooner. |
| Merges limit the line. With 30 ms a merge and 20 s a push, seed 4 took 1.64. | The simulator had put the line's merges behind the scouts', which the leader does not. Corrected, it took 1.21, against 1.19 with no delays. |
| So changes of mind beyond the chain should be gathered (`experiments/gathered-relays.patch`). | It saved 9% of the merges and no time. |
| Under `squash`, larger batches and half the probes free the pool. | 608 an hour against 595. |

## Results

These are medians over seeds 9501 to 9506, which nothing was tuned on, with the worst in brackets. The earlier figures are [those of other seeds](hunts.md#results). They include the gains of [cheaper proofs](cost-of-a-proof.md) and of other work on the looks. No good change was failed.

| Day | p50, p99 in minutes | p50 ÷ floor | p99 ÷ floor | Runs per change | Merges per change |
| --- | --- | --- | --- | --- | --- |
| `target`, before | 142, 172 | 1.54 | 1.44 (1.81) | 2.24 | 47, on seeds 1-5 |
| `target`, at ce0458f8 | 94, 125 | 1.24 (1.53) | 1.19 (1.30) | 1.79 (2.12) | 46 |
| `target`, at 6183d54c | 101, 127 | 1.25 (1.65) | 1.18 (1.38) | 1.76 (1.92) | 45 |
| `agents`, before | 94, 136 | | 1.14 (1.62) | 2.27 | 30, on seeds 1-4 |
| `agents`, at ce0458f8 | 71, 105 | 1.08 (1.19) | 1.03 (1.39) | 1.94 (2.00) | 30 |
| `field` under `squash`, at ce0458f8 | 68, 98 | 1.29 | 1.39 (1.47) | 2.83 | |

| `python -m benchmarks.backlog --job parallel`, at ce0458f8 | Verdicts an hour | Before |
| --- | --- | --- |
| 10,000 on 20,000 workers | 3,750 (2,340) | 3,240 |
| 3,000 on 3,000 workers | 985 (915) | 840 |
| The same under `squash` | 592 (578) | 578 on one seed. Seeds 1 and 2 went from 533 to 595. |

## What is left

- **A backlog of 10,000 misses 5,000 an hour.** That takes its last build to start by minute 90. But it holds 150 withdrawals, and on most seeds one comes at minute 90. Even the floor's gate, with unlimited workers, needs 98, 127 and 127 minutes on seeds 1 to 3, and 127 is about 4,800 an hour.
  The rest of the gap is serial discovery. A dozen pairs fail to compile, each stops every survey behind it, and each takes about ten minutes to show and place. Surveys reach the end after 90 to 130 minutes, and the pool is half idle in the last run. Surveys on random halves of the queue might find them together, at thousands of merges each. That was not tried, and the worst of the reported seeds was not traced.
- **1.5 runs** is not reached while spare workers give changes their own builds. With `thin_chain`, seed 4 took 1.50 runs, at 1.24 and 1.02 times the floor.
- **`squash` is bound by the pool.** Promise 1 takes a pass of every change's own tree, so 3,000 workers could end at most about 1,150 an hour. Proofs add 0.25 runs and scouts 0.5, which leaves 680. In the middle of a backlog it ends about 750 an hour, but a thousand passed changes wait behind stragglers at its end.
- **Losing a fifth of the pool** spoils all the copies somewhere, which stalls the queue for 20 to 35 minutes.
- **A culprit with no ladder can still be lost** among other breaks of its test. One took an hour to find again, in about twenty days. Hunts that go only by older hunts could not explain each other away, but that was not built.
- **A suspect whose partner has since left the line** stays out until its ladder is silent. That restarts the chain about once in three days.

## What load a pool can take

The workers needed are about 2.5 × approvals an hour × shards × the run's length in hours. At thousands of approvals an hour, 2.2 is enough. Under `squash`, where no pass can carry another change, plan for 3.7.
These loads were simulated with 35-minute runs of four shards and `runs_all_tests`. The last two include hangs and preempted machines.

| Workers | Approvals an hour | Median wait | Land on their own pass | A backlog clears at |
| --- | --- | --- | --- | --- |
| 3,000 | 350 | 1.7 runs | Most | 980 an hour |
| 3,000, under `squash` | 350 | 1.9 runs | All | 590 an hour |
| 6,000 | 1,000 | 2 runs | 43% | |
| 20,000 | 4,000 | 2.9 runs | 24% | 3,700 an hour |
