# The last minutes of ordinary and hard days

**Partly superseded** by [timing-of-proofs](timing-of-proofs.md). Larger batches of scouts, which lost here, were taken later.

    python -m benchmarks.policies table field peak quiet spot field-thaw hard --seeds 1-5 --each-seed

## The problem

Once verdicts came first, `field` still had a p99 of 1.22 times the floor, and a flake could cost a good change a whole run. We traced the slowest changes of each day to the build that held them up.
All figures are of seeds below 10, on which we tuned, and one late withdrawal moves a day by 30 minutes.

## What was mended

| Cause | Change | Its own gain |
| --- | --- | --- |
| A change made up its passes only as the first or the last of the queue. | It starts what the builds behind it will not supply, wherever it stands. | A retry in the middle of a queue lands after one run, not two. |
| Builds that had flaked and ran on counted as copies. | Only those that may still pass count. | Not measured alone. |
| In a storm of flakes, four failures in four tests made a suspect of a tree that had passed. | That takes one test that keeps failing. | With free proofs, `hard` seed 1 went from 203 to 131 minutes, its floor. |
| The short rule's late failure often came a whole failure too late. | Its builds [start by a forecast](large-days.md). | With narrower vetoes, `field` went from 1.25 to 1.11. |
| One flake among a suspect's controls tripled every later round. | Only if fewer than two others may still pass. | Not measured alone. |

## Where it stands

| Day | Seeds | p99 over the floor, median | Aim | Runs per change | Aim |
| --- | --- | --- | --- | --- | --- |
| `field` | 5 | 1.11 | 1.15 | 2.48 | 2.4 |
| `peak` | 5 | 1.08 | 1.15 | 2.82 | 2.4 |
| `quiet` | 20 | 1.13 | 1.25 | 1.99 | 2.6 |
| `outages` | 5 | 1.20 | 1.4 | 2.70 | 2.9 |
| `hard` | 5 | 1.34 | 1.35 | 3.34 | 2.8 |
| `field-thaw` | 5 | 1.45 | 1.35 | 2.19 | 2.8 |

## Worker time on `peak`

It takes 2.8 runs a change, against an aim of 2.4. The chain takes 1.25, scouts 0.75, suspects' builds and controls 0.65, and searches and rebuilds after verdicts 0.15.
A suspect gets 15 builds and 8 controls, and the two rules need about 12 and 7, so little is left there. These are five days of its first 150 minutes:

| Design | Runs | Median wait | p99 over the floor | Changes that share a commit |
| --- | --- | --- | --- | --- |
| As it was | 2.74 | 59.3 | 1.08 | |
| Scouts' batches gathered for twice as long | 2.53 | 60.0 | 1.09 | 11% |
| That, and no build on a prefix under 35% likely, with surveys gathered for 0.35 of a run | 2.43 | 60.5 | 1.11 | |
| That longer gathering, and own builds only on a prefix that is 60% likely | 2.33 | 61.6 | 1.09 | 39% |
| `thin_chain = true` | 1.71 | 61.5 | 1.10 | |

We kept none of them. The last two meet the aim by taking a change's own commit away in a pool that can afford it, which an operator can already choose.
Larger batches tell neighbours apart later: they made a suspect of a good change on the day of `test_a_new_leader_cancels_no_build_for_a_change_that_is_back_in_the_chain`, at both sizes that we tried. `experiments/longer-gathering.patch` has that design, which was [taken later](timing-of-proofs.md#worker-time).

## `field-thaw` is out of reach

Its slowest changes wait behind a defect that needs one or two far partners and fails late, in a job that stops at its first failure. Other breaks stop the same shard first, so it shows only after a run or two, and each question about it takes another.
With free proofs the median p99 is already 1.33 times the floor. These are five days of its first 130 minutes, which are its worst:

| Design | Mean wait | Mean of the slowest 5% |
| --- | --- | --- |
| As it is, at two commits | 93, 93 | 114, 113 |
| First looks get workers before suspects' builds | 95 | 117 |
| Surveys wait for a clearer line | 98 | 116 |
| A larger reserve, and a likelier prefix for the chain | 97 | 118 |
| In a short pool, the full proof's builds wait until after the verdict | 94 | 115 |
| Three times the workers | 85 | 112 |

So the pool sets the mean, and blame sets the tail. Smaller batches of scouts, tried with free proofs, gained nothing either. What is left to try is a survey that leaves out every change that is suspected of stopping its shard.

## The median of `hard`

On its days with 8% of the changes broken, each takes 23 builds to fail, which is 1.4 to 1.9 runs for every change. The pool is then nearly full, and a backlog after a lost pool or a red main drains for three hours.
The p99 keeps to its aim, but the median wait is about 1.8 times the floor's, and the day takes over 3 runs a change. With free proofs two such days had a median of 73 and 74 minutes, against 108 and 109.
