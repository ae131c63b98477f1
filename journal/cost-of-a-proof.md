# What a ladder costs, and what ladders can share

**Superseded** by [one-rule](one-rule.md) and [verdict-first](verdict-first.md). The gate has made no ladders since 0.7.0.

    python -m benchmarks.proof_cost target outages spot --seeds 1-6 --trace 3

That prints what each part of the proofs cost, and the builds of the changes that held the queue longest. Unless a table says otherwise, figures are means over seeds that were used for tuning. The policy changed meanwhile, so waits and totals include its gains. The cost of each part and the minutes to prove hardly depend on it.

## The problem

On `target`, [ladders](ladder.md) took 0.55 runs a change, of an aim of 1.9 for everything. A withdrawal restarts some 200 of them together, so the queue waits for the slowest. On `quiet` the p99 was 1.66 times the floor, though nine tenths of the pool stood idle.

The roofline: with a failure that shows after f runs, those behind it need f + 1 runs anyway. A ladder with witnesses needs f + 1.2, since the early witness starts 0.2 run after the first failure did. Without witnesses it needs 2f + 1. Late failures set the p99, so those are 1.1 and 1.5 times the floor.

## What they now share

The first three rows need `runs_all_tests`. Each row has its own column of the cost, so its gain is its own.

| Change | `target`, seed 1: runs per change | `outages` |
| --- | --- | --- |
| New chain builds of the change ahead are controls. The policy starts them anyway, since nothing can carry that change. | Controls 0.147, then 0.018 | 0.122, then 0.052 |
| One row of builds of bare main is the sentries of every open ladder (`watch.py`). | Sentries 0.137, then 0.008 | 0.140, then 0.052 |
| Young builds of all shards start again as single shards, and rungs stop once there are enough. Shuffled tests get three spares and eight second failures. | Rungs 0.173, then 0.143, with 29% more ladders | 0.134, then 0.122 |
| All of a proof, with its deciding builds | 0.55, then 0.26 | 0.46, then 0.29 |

That `target` day fell from 2.15 runs a change to 1.86, and 95% of its ladders took under 40 minutes.

Bare main may lack a test that a queued change brings. So a ladder gets its own sentries once any control or sentry has failed alike, after a setback, and for a hang. A build of the change ahead is no control while an older one may pass, since that landing would cancel it.

## Quiet days

Everything behind a broken change holds it and fails, so the queue gives no witness exactly when one is needed. An idle pool now builds main 0.22 run after each new change's build began. So does a large pool once approvals stop. Such a witness may not keep time with the queue's builds, so its late partner is the control.

| `quiet`, ten seeds | p99 ÷ floor | Runs per change |
| --- | --- | --- |
| Before (six seeds) | 1.66 | 2.44 |
| With those witnesses, a ladder from the first late failure, and three second failures | 1.29 | 2.58 |
| A witness stops once the changes that it follows have passed | 1.29 | 2.45 |
| It also follows a rebuild | 1.26 | 2.46 |

The aim of 1.1 is missed. Traces show three parts: the 0.22 run, up to 0.1 run until the next witness is due, and a few minutes until blame names a suspect that is not the head. Witnesses twice as often would pass the limit of 2.5 runs a change.

## Slow proofs

Each of these was seen in a trace to cost a run or more. They were not measured apart. With the changes above, the first five took `outages` from 1.58 times the floor to 1.46, and the worst day from 2.53 to 2.14.

| What went wrong | Now |
| --- | --- |
| The first controls flaked or were lost, so the deciding builds had begun too early, and ran again. | They count unless a control beside them failed in a way that could explain them. |
| One of two deciding builds straggled. | A single shard that runs to its end and fails is the other failure. |
| A red spell of a few minutes dropped every ladder. | One outlasts it if main does not show its failure. The model's `quick` method never finds main red, so the rule does not rest on that. |
| A rung took the shard of a flake or an outage, and passed. | Two failures must agree on the shard if a flake is possible. |
| A hang's ladder reached its limit of 120 builds. | The limit is 200. |
| No ladder could open until a red main's retest had passed. | They open as soon as the queue is built again. |
| Blame wavered, and cancelled the controls of a tree that had already failed or gone silent. | They stay. |
| A ladder was aimed at another change's test. | It follows a better lead, once. |
| A second defect stopped half of the rungs. | As many more start. |

## Ladders from 40 builds

    python -m experiments.middling_pools 30 14

The limit of 100 builds had been a guess. These are six `field` days with an undeclared job. A cell has p50 and p99 in minutes, and runs per change.

| Builds | Approvals an hour | In turn | By ladders | In turn, 1% hang | By ladders |
| --- | --- | --- | --- | --- | --- |
| 16 | 8 | 41, 110, 1.42 | 39, 100, 1.81 | 41, 129, 1.47 | 39, 102, 1.95 |
| 30 | 14 | 40, 104, 1.50 | 38, 87, 1.89 | 46, 143, 1.66 | 39, 108, 2.26 |
| 30 | 33 | 50, 113, 1.33 | 58, 125, 1.40 | 64, 155, 1.37 | 61, 136, 1.47 |
| 60 | 27 | 43, 118, 1.74 | 39, 98, 1.93 | 67, 163, 1.97 | 45, 113, 2.26 |

A full pool of 30 loses, so the limit is 40. Those pools pay a tenth to a half more runs, and get the ladder's safety too. Ladders made the 8 builds of [many nameless breaks](bugs/new-proofs-slow-a-small-pool.md) twice as slow.

A job that names no tests keeps the limit of 100. On six days of 50 builds with 8% of changes broken, an independent, model-run tester measured a mean p99 of 207 minutes by ladders, at 4.5 to 7 runs a change. In turn it is 197, at 3.8. Release 0.4.0 took 141, and the code before this work 213, so the rest of that gap is not the proof's. It was not traced. With names, the same days take 117 against 124, at 3.8 runs against 2.5.

## Hangs

A hang's two timeouts had to begin 0.2 run apart, so that an outage which stuck both would strike two sentries. Now the sentries come twice as often, and 0.05 run is enough while none has gone silent. The verdict comes 62 minutes after the ladder opens, and not 70. The model failed none of 33,500 suspects with a quiet rebuild and one outage.

That hour still starts again when a change ahead is withdrawn. A verdict needs timeouts on the exact prefix, and a shard is stopped only after the job's limit. So an earlier ladder could save just the two minutes.
A pool under 40 builds then still took [two hours and a run](small-pools.md). A shard that outlasts its siblings was again not built as a sign. Runs vary by a tenth, so it could show at 1.15 runs at best, and silence shows at 1.2.

## Results

These are medians of seeds 9501 to 9510 at commit 832f7048, with the worst day in brackets. Nothing was tuned on them, but their `quiet` cost prompted the last two rows of the table of quiet days.

| Day | p99 ÷ floor | Aim | Runs per change |
| --- | --- | --- | --- |
| `outages` | 1.09 (1.27) | 1.4 (2) | 2.44 |
| `field`, undeclared | 1.47 (1.73) | 1.5 (2) | 2.26 |
| The same with short runs of 3 minutes | 1.20 (1.32) | 1.15 | 2.13 |
| `quiet` | 1.25 (1.54) | 1.1 (1.4) | 2.67 |
| `quiet` with short runs | 1.13 (1.45) | 1.1 (1.4) | 1.45 |
| `small`, in minutes | 35 (49) | | 1.51 |
| `small` with short runs | 36 (70) | 30 | 1.64 |

Played again at 3fd119ed, `outages` gave 1.06 (1.39), and `quiet` 1.25 (1.53) at 2.56 runs.

The undeclared day is at its roofline, but its median wait is also 1.47 times the floor's, against an aim of 1.25. With short runs a proof takes 12 minutes, well within the rebuild behind it, so the rest is the time that blame takes. [Short runs](short-runs.md#failures-in-place) explains `small`.

## Wrong guesses

- **Shuffled tests were first told by a build that had outlived the usual moment.** That is just what a good change does under a flapping service, and it then got more chances to fail. The rate doubled, to 2,000 in a million for a quicker tree. Only the times of failures tell now.
- **Rungs beyond the twelfth failure looked needless.** Where a job names nothing and fails at its end, they had covered for a flaked control. Without them 5% of the ladders on `field-opaque` took over 72 minutes, and with four spares 44. With witnesses those spares were [unsafe at the start](wrong-verdicts.md#the-bar-row-by-row), so they come as rungs. The wait of that form was not measured.
- **No whole control at all under the declaration** was argued and not built. A red main, its fix in the queue and a test that changes shards would together fail a good change.
