# A ladder of overlapping builds proves a verdict

**Superseded** by [one-rule](one-rule.md) and [verdict-first](verdict-first.md). The gate has made no ladders since 0.7.0.

This is the first design, for pools of 100 builds or more. [Later work](cost-of-a-proof.md) halved its cost, and brought it to pools of 40.

In such a pool, a change is failed by a ladder (`core/verdicts/ladder.py`). Smaller pools keep [the three runs in turn](proof-of-a-verdict.md) of release 0.4.0.

## The problem

Release 0.4.0 doubled the wait. Its proof ran a failure, a control and another failure in turn, and everyone behind a broken change waited for all three. On four `field` days the p99 was 143 to 187 minutes, against floors of 67 to 83.
The proof was not even safe where it mattered most: [a model](wrong-verdicts.md) failed thousands of good suspects in a million under a flapping service, a new 50% flake or a sick machine.

An outside study, whose figures are not repeated here, proposed a rule G. It ran 12 builds with the suspect, and pairs of controls, on a small tree beside the chain. It collapsed on some days with outages, for no known cause, and missed the bar for safety in five worlds, two of them with a single cause.

## The rule

The exact tree starts 7 to 10 times beside three controls, and once more every tenth of a run, each time with one sentry. It takes 12 failures, no pass, and no two sentries in a row that fail alike. A whole chain build that began after the controls must really fail, and a control must pass after that.

- **A late witness.** G took one pass of the queue as a witness, and left the other side of the argument to the control. That fails if the queue's builds reach the test system sooner than the suspect's, and controls later. Two witnesses of one kind cover every offset, and the late one ends when the control does, so it costs nothing in a busy queue. Without it that world gives 3,900 in a million, and with it 0.
- **One sentry a rung, not two.** In a scratch restatement of the study's model, with 200,000 suspects a cell, pairs gave 360 for flapping with a slower tree, and single sentries 495, at half the cost. Both add four failures for each failed control. A pair every second rung, with no such addition, gave 1,310.
- **Sentries and controls have the kind `main`.** G's were scouts, which keep their caches of results.
- **A deciding build that really fails.** A ladder's shard is stopped at the first word of a failed test. The job might have tolerated that test, and one outage would then have failed the change.
- **It is in the record.** `ladder_opened`, `witnessed`, `proved` and `ladder_closed` let a new leader go on, and let the referee and the audit check it.

## The design that lost: a proof beside the chain

The first version followed the study, and proved the suspect on a small tree that no rebuild of the chain disturbs. It is kept in `experiments/side-proof.patch`. These are p99 waits in minutes, on the seeds 1 to 4 that all tuning used:

| Design | `field` | `real-going` | `field-opaque` | `field`, undeclared | Runs per change on `field` |
| --- | --- | --- | --- | --- | --- |
| Release 0.4.0 | 162, 187, 146, 143 | 205, 192, 163, 195 | 236, 233, 281, 326 | | 1.99 |
| Beside the chain, on main and the likeliest partner | 104, 124, 109 | | | | 2.3 |
| Beside the chain, on what all its failed trees share | 78, 84, 78, 83 | 92, 95, 88, 110 | 238, 143, 182, 147 | 102, 121, 116, 105 | 2.29 |
| On the exact tree | 77, 84, 84, 83 | 93, 97, 83, 93 | 131, 153, 181, 219 | 104, 121, 114, 109 | 2.21 |

The guess that a proof must survive rebuilds was wrong. Whatever restarts a ladder also restarts the chain behind the suspect, and both take about one run. Meanwhile the model found that the small tree is unsafe:
if the suspect only needs a change that this tree lacks, the proof is honest and beside the point, and one short outage then fails the exact builds. So the exact tree won on safety and cost, and was level on the wait.
It also made needless a set of held changes, builds on void candidates, and a new leader's merge of an old main. It is more fragile when blame keeps changing its mind, since each new prefix starts again.

## Why the prototypes collapsed under outages

Four causes were traced. The first three are ours, and may not be the study's.

1. **Limits for life.** Two setbacks, which one outage gives, left a suspect without a proof until it was the head. Every suspect then took 45 minutes in turn, and one day reached 771. Tries now only back off in time, and the budget goes to the front first.
2. **The same limit on controls.** After two failed rounds, 0.4.0 starts no control until the suspect is the head. A large pool now backs off there too.
3. **Sentries stopped the builds that were about to pass.** See [the model's finds](wrong-verdicts.md#what-it-found).
4. **Blame took an outage's failures for defects.** See below.

The study's unexplained verdict out of order, and its build that "ended too early", were in code that was not kept. The referee saw no breach on any day played here.

## What else set the tail

Days are chaotic: one seed's p99 moves by a third between two harmless variants. Only the first two of these stand clear of that.

| Change | By itself |
| --- | --- |
| The shards that pass beside a hung one are no alibi. Blame had refuted every hang under a parallel runner, and waited for its timeout at the head. | The ladder of one hang opened 79 minutes after its approval, in place of 101. Another's had waited 158. |
| Builds that fail early, in a row and with no change in common are put down to an outage at once. | `outages`, seeds 1, 3 and 4: 247, 216 and 237 became 117, 251 and 117. Seed 2 did not finish, for the slow search in the last row. |
| A first failure that names a test or a hang comes before one that names nothing. | It saved one hang an hour. |
| Blame reads a ladder's shards. | No gain on `hard` or `outages`. Under a landed 50% flake the worst of 24 days took 7.3 runs, against 5.0 without, so it was undone. |
| Ladders open at a chance of 0.3 or 0.6, not 0.15 or 0.3. | `outages`, six seeds: 1.95 times the floor against 1.98. Not taken. |
| The search for a red main's fix looks only at main's children for a change with no parents. | One day had not finished in 497 processor seconds. It took under 120 afterwards, with other changes. |

## Results

[Performance](../docs/performance.md) has the full table. These are p99 waits as multiples of the floor, with the worst day in brackets, on seeds that nothing was tuned on. The ladder played ten days of each kind, with `runs_all_tests`, and 0.4.0 the first five of them.

| Day | Release 0.4.0 | The ladder | Runs per change, before and after |
| --- | --- | --- | --- |
| `field` | 1.72 (2.50) | 1.13 (1.64) | 2.00, 2.34 |
| `field`, undeclared | 1.72 (2.50) | 1.59 (2.30) | 2.00, 2.29 |
| `peak` | 2.07 (2.40) | 1.24 (1.42) | 2.15, 2.46 |
| `real` | 2.28 (2.84) | 1.32 (1.47) | 2.03, 2.31 |
| `real-going` | 2.18 (2.51) | 1.12 (1.47) | 1.86, 2.11 |
| `quiet` | 1.71 (2.55) | 1.52 (1.74) | 1.68, 2.29 |
| `spot` | 2.54 (2.84) | 1.17 (2.63) | 2.40, 2.73 |
| `outages` | 5.23 (7.75) | 2.07 (3.83) | 3.85, 2.98 |
| `hard` | 1.92 (2.79) | 1.52 (1.96) | 2.19, 2.36 |
| `field-opaque` | 3.20 (5.55) | 2.20 (3.14) | 3.25, 3.18 |

A small pool is unchanged, at a p99 of 30 to 31 minutes on `small`. On real processes, three alternating runs of one 90-minute `field` day gave p99s of 121, 174 and 146 minutes with 0.4.0, and 73, 72 and 70 with the ladder.

The reported days showed three more leads. None was followed, so that those seeds stay untuned: a third spare deciding build, starting deciding builds in the same round as the controls, and re-aiming a ladder that took a flake's shard, which loses a run.

## What is left

- **Quiet days.** With few builds there are no witnesses, so a ladder runs in turn. Builds of bare main every fifth of a run could serve, for about half a run per change. Short runs of named tests would help more.
- **Outages with a storm of flakes, and jobs that name nothing.** Blame accuses good changes, the chain is rebuilt again and again, and the pool fills. A red spell also excuses real failures, which blame then loses.
- **Hangs.** Under a parallel runner, silence shows only after a whole run, and the hour follows. A test that began and has not ended would show sooner.
- **Small pools** have 0.4.0's waits and its rates of wrong verdicts. Only short runs can help them.
- **Three worlds with two causes** miss the bar under `runs_all_tests`. Refusing witnesses once a failure shows after 0.8 run closes them. Late failures are exactly those that set the p99, so that would give up most of the declaration's gain. Its wait was not measured.
- **A landed test that fails half the time** is a little slower than before. Over 24 small days the mean p99 was 3.4 runs, against 3.0 in 0.4.0.
- **A pool that shrinks below 100 builds** first went back to the proof in turn, which [could fail a tree that had passed](bugs/new-shrunk-pool-forgets-a-ladder.md). It now finishes its ladders, however slowly.
