# Days that were slower than release 0.4.0

**Partly superseded** by [verdict-first](verdict-first.md). The ladders and their budget are gone, so the waits here are out of date.

## The problem

No kind of day may be slower than under 0.4.0. An independent, model-run tester found one: 50 builds, a job that names and declares nothing, and 8% of changes broken. Its mean p99 over six days was 197 minutes against 141.
The policy had been tuned on pools of 750 builds with a declared job, so `benchmarks/pools.py` now sweeps the rest. It plays days of 60 changes with default settings, and 0.4.0 can run it too.

The gap was wider than reported. Without names, every pool from 2 to 50 builds had a p99 of 1.09 to 1.25 times 0.4.0's. With names, busy days with a fifth of changes broken had 1.31.

## Five causes

Ratios are geometric means of the p99 over 0.4.0's. A cell has 9 to 18 days of seeds 1 to 3, so about 0.05 is noise. The last four rows are of the harder days only: loads of 0.15 and 0.4, with 8% and 20% broken.

| What the traces showed | The rule now | Gain |
| --- | --- | --- |
| After one nameless flake, the policy took "no name" for a flaky test. It wanted up to 15 failures, four at a time, after the core's proof was complete. | As in 0.4.0, the core's proof answers for recent nameless flakes. | Alone, without names: 1.25 to 1.01 with 2 builds, 1.22 to 0.99 with 4, and 1.12 to 1.02 with 8 |
| One ladder of 17 builds used up the budget of a pool of 50 workers. Verdicts then came one at a time, though the culprits had been known for hours. | The budget applies once three quarters of the pool are in use. | With names: 1.13 to 0.97 with 50 builds, and 1.04 to 0.90 with 100. Without, 1.11 to 1.02 with 100. Options `a` and `n` below were on too. |
| A scout that met four breaks named four tests. That taught "one break fails many tests", so blame dropped the names and lost its culprits. | It takes four names for each break that the scout is thought to hold. | With the next two: 1.17 to 1.04 with names and 100 builds |
| A pass on too narrow a diff was dropped from the evidence. After A and B had passed together, a failure with C was laid at all three alike. | It counts against the failures of later changes. | With the rows on each side, 1.15 to 1.14 without names, which is noise |
| From 40 builds, a control was cancelled when the line left its prefix, even if its proof ran in turn. | It is kept unless its suspect needs a ladder. | The same |

The tester's six days went from 197 to 177 minutes. With names they went from 117 to 97, where 0.4.0 takes 124.

## What failed

These are in `experiments/hidden-breaks.patch`, each under its letter. Figures are p99s in minutes without names, for 16, 50 and 100 builds, before the budget was mended. 0.4.0 has 185, 179 and 184, and the starting point 196, 223 and 204.

| Option | Result |
| --- | --- |
| `b`, `g`: learn the share of breaks from the queue's suspects, and test small batches one by one | 207, 203, 208. It gains with 50 builds, and its scouts crowd a pool of 16. |
| Those, and `a`, `n`: a control at every failure of an exact tree, and no doomed chain build left to end | 197, 207, 209 |
| Those, and `l`, `u`: no ladder on an unlikely prefix, and scouts for likelier ones | 216, 210, 207 |
| In place of the last two, `t`, `w`: a change counts as tested only as far as a build of it got, and a hidden one gets a new look | 224, 204, 207. I had expected most from it, since the traced day fell from 325 to 234. |
| `M`: the budget applies from half of the pool | With names, 130 and 130 for 50 and 100 builds, against 121 and 122 |

## Results

    python benchmarks/pools.py play --builds 4,16,50,100 --loads 0.15,0.4 --broken 0.08,0.2 --seeds 9701 9702

These are the harder days, on seeds that nothing was tuned on. A cell has eight days: the p99 in minutes under 0.4.0 and now, and their ratio.

| Builds | With names | Without |
| --- | --- | --- |
| 4 | 181, 195 (1.08) | 232, 256 (1.10) |
| 16 | 138, 134 (0.97) | 199, 242 (1.21) |
| 50 | 128, 142 (1.11) | 194, 215 (1.11) |
| 100 | 126, 117 (0.93) | 183, 180 (0.98) |

So the aim is missed. The worst day took 1.92 times as long, with 16 builds, no names and a fifth of changes broken. These days were not traced, and the two cells with names that miss had been at 0.97 on the seeds of tuning.

## What is left

**Without names, pools under 100 builds are still slower.** The traces of 50 builds show three causes.

- A proof in turn begins at a failure of the exact tree. Where breaks hide each other, each is found a run after the one ahead. First looks share a base that is taken to be tested, though its builds were stopped by an earlier break. Option `t` mends that, and gained nothing on average.
- When a neighbour flakes, blame is split. On the day of `tests/policy/days/nameless.jsonl` the culprit fell to 0.3 with two failures against it, and its verdict took 180 minutes against 103.
- A flaked control calls for more failures, which costs one or two runs. That is the core's rule in both releases, but it struck the new one on two of the worst days.

**Ladders cost runs.** With names and 50 builds the harder days take 3.8 runs a change against 2.8. Without names and with 100 they take 7.5 against 4.9, since each of a ladder's 17 to 21 builds runs to its end.

**A small pool with many nameless breaks** [still ends six changes in 7.4 runs](bugs/new-proofs-slow-a-small-pool.md), where six are promised. That day spends 5.1 runs on each of 44 changes, which keeps its eight builds busy for all of its 27 runs, so a scout displaces a proof. The options above gave 7.4 to 8.3, and shortened the day to 25 runs at best.

## The floor without names

The floor knows each defect and its culprit one run after the approval. A real gate gets one bit from each shard, at the end of a run, and a shard that any break ahead stops tells it nothing.

- A plain break can be found in one run, by looks on main. With a ladder that makes 78 minutes.
- Two unrelated changes that fail only together need a build that holds both, and no break in that shard. Within 3.2 runs a change, I see no way to that until the plain breaks are known. That makes 114 minutes, or [1.45 times the floor](late-doubts.md#the-roofline), about three times a day.

So the aim of 1.4 for `field-opaque` is just under what this design can reach. That is an estimate and no proof.

Seeds 1 to 6 have a median of 1.47, a worst day of 2.01, a median wait of 1.25 and 2.84 runs a change, before and after this work. Of the tail's 44 minutes above the floor, pairs hold 26, withdrawals 7 and wrongly suspected bystanders 7.
On the worst day a pair was found 111 minutes after its approval, in a third run. On the next, at 1.91, pairs were found after 66 and 68 minutes, but their proofs took 72 in place of 42. Why those proofs were slow was not traced, and nothing was changed for either.
