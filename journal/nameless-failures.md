# Why a job that names no tests stays at twice the floor

## The problem

`field-opaque` is an ordinary day whose job gives only an exit status, at the end of a run. The aim was a p99 wait of 1.6 times the floor, and a median of 1.5. It is missed.

| Seeds 1 to 4 or 5 | p99 ÷ floor | Median ÷ floor | Runs per change |
| --- | --- | --- | --- |
| With proofs made free | 1.32 | 1.19 | 2.63 |
| With the short rule as it first was | 2.50 | 1.92 | 3.19 |
| With closer rounds in the full proof, and other work on its starts | 2.10 | 1.99 | 3.12 |
| At the end, on seeds 101 to 103 | 2.33 | 2.09 | 3.02 |

I had expected blame to be the limit, since pairs hide behind breaks. It is not. The median break leaves the line after 36 minutes and the median pair after 58, which the first row shows to be enough.

## What stands in the way

A control that fails as the suspect did vetoes the short rule. Without names, every flake of a control does.

- Three controls end before a prompt verdict, and 2.5% of builds flake. That vetoes 7% of suspects, or five a day.
- The full proof then takes a failure, a control begun after it, and a failure begun after that. Each is a whole run here. Traced proofs took 107 to 112 minutes, where that order needs about 105 and the short rule takes 41. No starting of builds can shorten it, since the first failure must be of the exact tree.
- The suspects behind wait meanwhile, and four more controls of each end. So 17% of those are vetoed, and one stall tends to begin the next.
- A control's flake among suspects' builds also looks like [an outage](outages.md), which excuses some of their failures. With that, or a second flake, a proof took up to 149 minutes.

So a change that fails after 36 minutes and is vetoed waits 145, which is 1.8 times the floor, and that happens every day.

## The designs that were tried

All of them weaken the veto, so none was taken: a shorter wait must not be bought with wrong verdicts. The figures are for the first 215 minutes of seeds 1 to 5, whose floor is 72 minutes.

| Design | p99 ÷ floor | Median ÷ floor | Patch in `experiments/` |
| --- | --- | --- | --- |
| The veto as it is | 2.44 | 1.39 | |
| After a veto the short rule begins afresh, once | 1.97 | 1.33 | `other-vetoes.patch`, with `VETO=afresh` |
| One failed control is ignored. This is a bound, and no design. | 1.72 | 1.32 | The same, with `VETO=outvote` |
| One failed control is outweighed by 12 failures and 3 passed controls, spread more widely. Seeds 1 to 4, with a later chain. | 2.12 | 1.47 | `outweighed-control.patch` |

The last lost to the excuses above, which left it too few failures. Their rates of wrong verdicts were not measured closely enough to compare.
Telling a control's failure apart by its shard was turned down unplayed: where tests move between shards, that is just how an outage looks.

## What is left

- A job that names its failed tests has none of this. So does one that fails early, whose full proof takes little more than two runs.
- The guess at an outage could leave out suspects' builds, as it left out those of ladders. That would not end a veto, but would keep its cost near 108 minutes.
