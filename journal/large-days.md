# Waits and worker time at 1,000 and 4,000 approvals an hour

**Partly superseded** by [timing-of-proofs](timing-of-proofs.md). The forecast that starts a proof's builds has been rewritten.

The figures are simulated, with an undeclared job, and from one play of each seed. Seeds below 20 were tuned on. One late withdrawal moves a day's p99 by 30 minutes, and any edit redraws which builds flake. So the shares of worker time are surer than the waits.

## Problem

With a hack that made proofs free, `scouted` was already near the floor, so it did not need the new policy that an outside study had proposed.

| Free proofs | p50 (floor), minutes | p99 (floor), minutes | Runs per change |
| --- | --- | --- | --- |
| `agents`, seeds 1 to 3 | 81 (77), 60 (63), 67 (62) | 127 (127), 95 (98), 94 (88) | 1.84 to 1.92 |
| `target`, seeds 2 and 3 | 81 (72), 102 (82) | 112 (112), 129 (125) | 1.60 and 1.96 |

The first version of the [short rule](verdict-first.md) then gave `agents`, seed 3, a p99 of 245 minutes. Dozens of suspects are in line at once, and the queue waits for the slowest of them. A mishap that strikes one proof in a hundred therefore strikes most hours. The proofs also added 0.7 runs a change to a pool that can run 2.6 on `agents`, and 2.0 on `target`.

## What held up the front

We printed which condition of the rule the first change lacked, whenever the queue had stood still.

| Cause | Cost each time | What was done |
| --- | --- | --- |
| A build was lost or straggled, and the next began only then | Up to a run | A suspect gets spares, by the number of changes that wait behind it. Overdue builds, and controls that have named a failure, are replaced. |
| All failures ended before the first control's pass | Up to a run | `short_starts.py` forecasts when each build will end, and starts more until the risk is under 2%. |
| No proof began until some build had passed | 20 minutes, for a new gate's first few hundred changes | It takes the oldest running build to be half done. |
| The search for a pass behind the suspect stopped after 200 trees, which were all scouts | 120 minutes | It uses the index of passes on top, with no limit. |
| A control's flake counted as like a hang, or like a break that also fails a steady test | 90 to 120 minutes | The rule's veto was narrowed. |

On the first 200 minutes of `agents`, with a thin chain, the p99 of seeds 1 and 3 went from 214 and 151 minutes to 138 and 104, against floors of 128 and 88. These five were not measured one by one.

## Worker time

| Change | Gain | Cost |
| --- | --- | --- |
| The chain is thin while more changes come in a run than 0.3 of the builds that the pool can run | Changes' own builds on `agents` fell from about 0.55 runs a change to 0.03. On `field`, seed 6, an always thin chain took 1.53 runs in place of 2.56. | That seed's p50 and p99 each rose by 2 minutes. On a day with no breaks the p50 rose by a quarter of a run. Nine changes in ten share a commit with others. |
| A change's own build waits for a likelier prefix | At 0.4 in place of 0.2, `field` took 2.06 and 2.15 runs in place of 2.41 and 2.56. | The carried share rose from under 13% to 38%, and the p50 by up to 3 minutes. So 0.3 was taken. |
| No late builds of a suspect once the job is known to go on after a failed test | 0.04 runs a change in the test of a thin chain | None seen |
| With a thin chain and a job that names every failure, a change is in three large first looks, not two small ones | First looks on `agents` fell from 0.24 runs a change to 0.16. | Probes rose by about 0.03. |
| With `thin_chain = true`, scouts gather half as long again | 0.08 runs a change in the same test | None seen |

## Where the rows stand

`python -m benchmarks.policies table agents --seeds 21-24` played four days that were not tuned on. Ratios are to the floor, and each cell has the median with the worst in brackets.

| Day | p50 (aim 1.25) | p99 | Runs per change |
| --- | --- | --- | --- |
| `agents`, seeds 21 to 24 | 1.23 (1.37) | 1.15 (1.35), against an aim of 1.25 | 2.07 (2.23), against 2.1 |
| `target`, seeds 1 to 6, at two stages of this work | 1.35 (1.57) | 1.18 (2.00), against 1.3 | 2.05 (2.27), against 1.9 |
| `target`, seeds 21 to 23, with the spares below | 1.41 (1.48) | 1.18 (1.35) | 2.10 (2.19) |

So `target` misses its median and its runs.

A `target` day on real machines then stalled for 12 minutes when two of a suspect's three first controls were spoilt, and for 25 when a hang lost four of its ten builds. Since then, a suspect with over 500 changes behind it gets four first controls, or five from 2,000, and a hang gets seven spares. The first two rows are from before that, which we expect to add about 0.03 runs a change on `agents`.

A `target` day spends its runs as follows.

| Purpose | Runs per change |
| --- | --- |
| Builds of suspects, and controls | 0.74 |
| The chain, nearly all of it copies just ahead of each change that will not land | 0.46 |
| Probes | 0.38 |
| First looks and surveys | 0.30 |
| Rebuilds of failed trees, the search for partners, and other futures | 0.17 |

About 0.2 of all that is in builds that were cancelled.

## What stands in the way

- **A fifth of the machines goes at once,** on each of these days. A job that goes on after a failure takes a whole run to fail, so a proof has ten builds under way all that time. Among dozens of suspects, one then loses more than any number of spares that we can afford. The queue behind it waits up to a run. The floor loses nothing.
- **Each delay invites more.** A change that stays queued for 90 minutes may still be withdrawn, which restarts all behind it. Withdrawals made up 15 to 40 minutes of the mean wait on `target`.
- **A true veto takes three runs.** If a change breaks only a flaky test, and that test flakes in one of its controls, the full proof must come first. We expect that on one `target` day in three. On seed 6 it took 111 minutes.
- **The rule fixes most of the proofs' cost:** eleven failures and six passes for each of 3.5% of the changes.

## A third of the pool

The aim was nearly the same wait on `field` with a third of the workers. Half of them give that, and a third do not. A third can run 1.22 builds for each change at 350 an hour, and the day takes 1.3 before its spike.

| `field`: p50 and p99, in minutes | Seed 1 | Seed 2 | Seed 5 | Seed 6 | Runs per change |
| --- | --- | --- | --- | --- | --- |
| The whole pool, before the chain was thinned | 60, 76 | 58, 86 | 57, 75 | 56, 78 | 2.4 to 2.7 |
| Half | | | 58, 78 | | 1.31 |
| **A third** | 72, 105 | 66, 87 | 65, 99 | 69, 91 | 1.2 to 1.3 |
| A third, with no surveys | 66, 105 | 67, 109 | 62, 90 | 78, 122 | 1.1 to 1.3 |
| A third, with no first looks | | | 64, 98 | | 1.08 |
| A third, with later builds and larger batches | 71, 137 | 64, 87 | 64, 86 | 73, 95 | 1.1 to 1.3 |

Each cheaper design looked better on seed 5, where we tried it first, and none held up on the others. What is saved on scouts is spent on restarts.

## What else lost

| Design | Result |
| --- | --- |
| Scouts take the odd workers of machines, so that deciding builds keep to one machine and are lost less often | A chain build still used 1.3 machines, and the wait on `agents` did not improve. The patch is `experiments/scouts-on-remnants.patch`. |
| Three spares for every suspect with 1,500 changes behind it, however unlikely its prefix | On `target`, seed 2, the p99 stayed at 1.31 times the floor, for 0.03 more runs. The patch is `experiments/more-spares.patch`. |
| Fewer probes: 32 for a hunt, and 8 of one change alone | It saved 0.07 runs a change, and the last break was found 10 minutes later. |
| Surveys of 126 changes, not 70 | It saved 0.03 runs a change, and pairs added 3 to 4 minutes to the mean wait in three plays of three. |
