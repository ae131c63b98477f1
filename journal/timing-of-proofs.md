# When a proof's builds start

    python -m benchmarks.policies table real-suite field-opaque real-many peak --seeds 1-4

No rule of a verdict changed here, only the times at which its builds begin. Unless a table says otherwise, figures are means over seeds 1 to 4, on which we tuned.
Four days tell runs per change apart to about 0.05, and a p99 only to about 0.2 times the floor. The *lag* is steadier. It is the time from a suspect's second passed control until it also has its late failure.

## The problem

We traced the slowest changes of each day that missed its aim, and listed the builds of each suspect that had held the queue for ten minutes.

| Day | What the slowest changes waited for |
| --- | --- |
| `real-suite` | A late failure. Ten builds all failed just before the first control passed, and the next began only then. |
| `field-opaque` | Full proofs after a control's flake, many of them four runs long. |
| `real-many` | Late withdrawals, good changes that were suspected for 20 minutes, and two or three vetoes a day. |
| `hard` | Pairs and triples that hid behind other breaks. The pool was short for only 5 to 20% of the time. |
| `target` | The loss of a fifth of the machines, then a withdrawal of a change that this had kept queued, and then a full pool. |

## The late failure

The old forecast multiplied each build's risk of ending too early. But all builds of a tree take about as long, so ten of them are hardly safer than one. It also asked only whether some failure would end after the pass, and not how soon.
`forecast.py` weighs each length that they may all have, from the latest suspects. A build starts if it is expected to save enough time, beyond what later ones could.

| Design | `real-suite`: p99 and median ÷ floor | `real-many` with short runs: lag in minutes, and runs |
| --- | --- | --- |
| As it was | 1.15, 1.20 | 3.1, 3.09 |
| The forecast, with one later build to compare with | 1.07, 1.16 | 1.5, 3.32 |
| With five later builds, and a bar of 0.02 runs saved | | 3.9, 3.07 |
| The same, with a bar of 0.008 | | 1.4, 3.38 |

In a shuffled job that stops at its first failure, no start is well timed, so only more builds shorten the lag. We took a bar of 0.015.
Of three bars between those two that we tried, it was the only one with which the backlog of `test_backlogs.py` took under 1.4 runs a change, and that by a hair.

## A vetoed proof

| Cause | Remedy |
| --- | --- |
| After one failed control, nothing started until another had passed. The six passes then took a second run. | Controls go on starting, since they convict nobody. The suspect's builds still wait. |
| A second flake asked for four more failures, or a guessed outage excused the first ones. Either cost a run. | While at most two controls have failed and the pool has room, rounds go on until the proof is complete. |

We tried two more remedies for a job that gives only an exit status, at its end. Two controls began after the first failure, in case one flaked. And each later control, which could only veto a suspect that stood in line, gave way to a later build of the suspect.

| `field-opaque`: p99 and median ÷ floor | Seeds 1 to 4 | Seeds 101 to 110, medians | Failing first verdicts of 6,400 good suspects whose job goes on |
| --- | --- | --- | --- |
| As it was | 2.62, 2.18 | 2.46, 1.58 | 7 |
| **The two remedies above** | | 2.33, 1.76 | Not measured |
| All four | 2.32, 1.96 | 2.49, 1.69 | 11 |

The gain on our four seeds was chance, and the wrong verdicts may have risen, so the last two were taken out. `experiments/blind-suspects.patch` has them. None of these rows differs from the first by more than chance.

**The aim of 1.6 can't be met under this veto.** A suspect's tree is known no sooner than 36 minutes after its approval, and three runs then take 107. That is 1.8 times the floor.
Three controls end before any verdict, so 7% of suspects are vetoed, or five a day. Each holds up far more than 1% of the day's changes.

## Worker time

| Change | Gain | Cost |
| --- | --- | --- |
| The three failures that must follow a pass wait for the deciding build, unless the verdict is late. A last control that is yet to start counts among the six. | About 0.03 runs a change on `peak` | None seen |
| A busy day gathers scouts' batches for up to twice as long. | 0.19 runs a change on `peak` | About a minute of the median wait |
| A lone named failure that may well be a flake gets probes, but no other futures. | About 50 builds each time | Not measured alone |

The second had been [turned down](ordinary-days.md#worker-time-on-peak), because a test then saw builds cancelled for a good change. When that test failed again, the builds were futures behind a flake, which led to the third.

## What lost

| Design | Result |
| --- | --- |
| No later control that can't report before the verdict is due, for every job | It saved about 0.05 runs. But a verdict that is delayed then has fewer witnesses, and in a model with lost builds a few good suspects were failed that had been cleared. |
| No controls at all for a nameless suspect that only waits for its turn | 23 vetoes against 29, and a p99 of 2.22 against 2.03. It also looks less, so it would have needed a clear gain. |
| All eight controls at once for a suspect whose failures have no name in common | A vetoed proof ended sooner, but vetoes rose from 11 to 18 on `real-many` with short runs, and the p99 stayed. |
| Probes wait for a fifth of the time that the failure took to show, and a new doubt holds back builds for two minutes | 0.02 runs on `peak`, which is noise. |
| Probes that hold halves of the doubt, in a shuffled job that names every failure | On the first 100 minutes of `agents`, the same runs, and breaks found as soon. The patch is `experiments/halved-doubts.patch`. |
| Eight probes of one change alone, and hunts that end at 97% | 0.04 runs on two days of `agents`, for 4 minutes of the median. |

While tracing vetoes, we also found that the archive could drop a failed control that had been excused, and with it the veto. The figures above are all from after that was mended, but for the first three rows of the last table.

## Results

Nothing was tuned on these days, whose seeds begin at 101. Each pair is the median day's figure at 33ca0f5e and at f24e3321, which still had the two remedies for jobs without names. No good change failed.

| Day | Days | p99 ÷ floor | Median ÷ floor | Runs per change |
| --- | --- | --- | --- | --- |
| `real-suite` | 10 | 1.44, 1.20 | 1.31, 1.22 | 2.58, 2.47 |
| `peak` | 8 | 1.11, 1.13 | 1.12, 1.13 | 2.62, 2.44 |
| `field` | 8 | 1.16, 1.17 | 1.16, 1.16 | 2.32, 2.23 |
| `field-thaw` | 6 | 1.33, 1.27 | 1.26, 1.24 | 2.05, 2.05 |
| `hard` | 6 | 1.33, 1.32 | 1.64, 1.68 | 2.39, 2.26 |
| `agents` | 4 | 1.22, 1.05 | 1.10, 1.12 | 2.07, 2.23 |
| `real-many`, with short runs | 10 | 1.42, 1.38 | 1.28, 1.30 | 2.74, 2.86 |
| `real-many` | 10 | 1.60, 1.62 | 1.42, 1.46 | 3.18, 3.36 |

The clear gains are the waits of `real-suite` and the runs of `peak`. The last three rows take more runs than before. `target` and a third of the pool were not played again.
The worst day of `real-suite`, seed 110, went from 2.80 times the floor to 3.74. The queue stood still for three hours while one neighbour after another was suspected of a pair's failure.
`benchmarks.wrong_verdicts --pool 300 --order default` found 7 failing first verdicts in 16,000 good suspects at each commit, and none was left failed.

### A later check found `outages` worse

`outages` was not among the days above. These are seeds 39001 to 39010, on the commits before and after this work and the five features. Each is the median day's p99 ÷ floor, with the worst in brackets, and its runs per change.

| Day | 47b17c51 | 804eaeee |
| --- | --- | --- |
| `field` | 1.07 (1.47), 2.24 | 1.13 (1.46), 2.14 |
| `real-going` | 1.22 (1.81), 2.30 | 1.18 (1.79), 2.16 |
| `field-thaw` | 1.42 (1.69), 2.15 | 1.46 (1.68), 2.15 |
| `outages` | 1.22 (1.70), 3.02 | **1.43 (3.23)**, 2.87 |
| `real-many` | 1.66 (2.14), 3.35 | **1.90 (3.88)**, 3.51 |

That run cut off the worst day of `real-many`, so its figure is from a run at e965c55c. Four days of `outages` are now over twice their floor, where none was. I played them again to find the cause:

| Seed | 47b17c51 | Just before f24e3321 | f24e3321 | The same without its edits of `policy/` |
| --- | --- | --- | --- | --- |
| 39001 | 1.29 | 2.06 | 2.38 | 2.33 |
| 39002 | 1.12 | 1.12 | 2.42 | 1.14 |
| 39005 | 1.24 | Not played | Not played | 2.40 |
| 39007 | 1.12 | 1.12 | 2.97 | 1.12 |

So two of them come from the edits of `policy/`, which gather larger batches of scouts. Seed 39001 was slow before those. The next thing to try there is to undo the archive's keeping of failed controls, 5503a3ee, in an experiment, since that makes more vetoes last. That was a guess.

Both leads were wrong. [All four days had one cause](outages.md#an-outage-that-ends-before-it-shows), and the larger batches had only moved a control into an outage.
`real-many` had not become slower either. On seeds 41001 to 41048, its median p99 ÷ floor was 1.61 at 47b17c51 and 1.50 at 0cbc2abb, with 7 and 3 days over twice the floor. Ten days can't tell such figures apart.

## The sweep

Seeds 12001 to 14000 were played at 034e6089, and three days were bad. Each looked the same at 33ca0f5e, and none is mended.

| Seed | What happens |
| --- | --- |
| 13950 | A good change got a failing verdict, probably for a landed test that fails three runs in ten. It was overturned, and the change merged. |
| 13457 | It was cut off at 80 seconds of processor time. Played again, it ended within its allowance. A tree with about 100 builds is tallied anew at each look. |
| 13450 | It was cut off too. After a red main, blame begins 60 hunts in every round for builds whose changes have all ended, and drops them again. It now begins none of those, and the day ends in 13 seconds. |
