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
| The one control between the two failures flaked. | Two begin after the first failure, if the job has been giving only an exit status at its end. |
| Such a job's later controls ended after its verdict was due. They vetoed only suspects that stood in line, so each stall began the next. | A later build of the suspect takes the place of each. It too stops the verdict if the trouble has passed. |

| `field-opaque` | Vetoed, of 275 | p99 ÷ floor | Median ÷ floor |
| --- | --- | --- | --- |
| As it was | 44 | 2.62 | 2.18 |
| The first and third remedies alone, on three days | 20% | 2.65 | 2.22 |
| With the fourth, but fewer futures and later probes | 35 | 2.60 | 2.00 |
| **All four** | 34 | 2.32 | 1.96 |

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
| No later control that can't report before the verdict is due, for every job | It saved about 0.05 runs. But a verdict that is delayed then has fewer witnesses, and in a model with lost builds some good suspects were failed that had been cleared. |
| No controls at all for a nameless suspect that only waits for its turn | 23 vetoes against 29, and a p99 of 2.22 against 2.03. It also looks less, so it would have needed a clear gain. |
| All eight controls at once for a suspect whose failures have no name in common | A vetoed proof ended sooner, but vetoes rose from 11 to 18 on `real-many` with short runs, and the p99 stayed. |
| Probes wait for a fifth of the time that the failure took to show, and a new doubt holds back builds for two minutes | 0.02 runs on `peak`, which is noise. |
| Probes that hold halves of the doubt, in a shuffled job that names every failure | On the first 100 minutes of `agents`, the same runs, and breaks found as soon. The patch is `experiments/halved-doubts.patch`. |
| Eight probes of one change alone, and hunts that end at 97% | 0.04 runs on two days of `agents`, for 4 minutes of the median. |

I had expected the vetoes of `field-opaque` to come from its first controls. Over half came from later ones.
While tracing those, we also found that the archive could drop a failed control that had been excused, and with it the veto. The figures above are all from after that was mended, but for the second row of the last table.
