# Keeping the work for one event from growing with the queue

## Problem

An outside study found that a `field` day cost 63 processor seconds, that a `target` day did not finish in 90 minutes, and that one step
took up to 8.7 s against a lease of 2 s. The leader runs the same core as the simulator.

The policy of that time could not play `target` at all, so it could not show what the core cost. `benchmarks/foresight.py` stands in for
one. It is told the day's truth, late, and loads the core as a large policy would: pooled scouts, 64 prefix builds around each break, and a
thin chain that is rebuilt behind each failure. On `target` it plans about 110,000 builds and 420,000 candidates, with up to 12,000 queued.
`python -m benchmarks.sim_speed` prints a day's cost and a digest of its records.

All figures are from eight shared cores on which the same run varied by a third. So each change is given as its share of a sampled profile.

## What was changed

The shares are of `target`, seed 1, under that stand-in.

| What grew | Share before | Change | After |
| --- | --- | --- | --- |
| The simulator compared the queue with the referee's on every step | 24-29% | Each is compared with its own copy, which goes by identity, and with the other when either has changed | Not measured alone |
| `LadderPlanner.step` went through every ladder twice a step | 8% | It does so only after a red spell, or when the state has dropped one | 4%, which is the ladders that have news |
| The head's trial was worked out on every step | 9% | `verdicts/looks.py`: only on news of that change, or after 3% of a run | 5% |
| Each waiting suspect counted what every open ladder holds | 5-9% | Counted once for each record | Not measured alone |
| The search for partners went through 50 searches a step | 6% | Only on news, or when workers are spare or short | Not measured alone |
| `lacks_parent` walked to the root for a failed parent | 2.4% | It stops at the parent's place | Under 1% |
| `cancel_void` went through all live builds | 1-2% | `apply` notes the builds that it upsets | Under 1% |
| Archiving went through all builds and candidates | 2% | Counts by tree and by base | Under 1% |
| The referee checked every path again after each ending | 1% | It forgets only the paths that the ending touches | Under 1% |

A job that does not declare `runs_all_tests` was far worse: 400 s reached hour 2.5, where the declared day took 150 s, and one step took 2.4 s.

| What grew | Share before | Change | After |
| --- | --- | --- | --- |
| Each base was chosen by reading every entry of `failed_bases` | 36% | The places of the changes are kept by base | 4% |
| Each failure bound every change back to the last pass, and gave each a list of the gaps in the chain ahead | 10% | The walk stops where an earlier one has been, and a debt is a set of bits | Under 4%, with all of `apply` |

After that, hour 2.5 took 142 s undeclared and 131 s declared.

Memory fell from 1.9 GB to 1.4 GB. The simulator had kept a bit for every commit of the day in each tree, a dictionary in each of the
referee's paths, and a log that a replayed day never reads.

On a day that had not been looked at, `target` with seed 9401, in single runs of `python -m benchmarks.sim_speed target --policy foresight`:

| | 3643e55 | 6fa3b504, which also has other work |
| --- | --- | --- |
| Declared | 413 s, 1.8 GB | 220 s, 1.3 GB |
| `--undeclared` | Stopped at hour 3.1, after 768 s and 2.1 GB | 248 s, 1.4 GB |

The aim of 10 s for `field` was missed. It took 16 s under the stand-in, and 33 s under `scouted` at 82c6e3f8, half of that in the policy.
Under that policy the aim of five minutes for `target` was missed too. On crowded cores it was stopped at hour 3.2, after 389 s and 2.0 GB.
The policy took 53% of that, and `Blame.weigh` alone 40%.

## Where the indexes live

| Option | Why, or why not |
| --- | --- |
| Stored in the state | Every older snapshot would need a migration, and snapshots would grow. |
| Kept by the ledger | `apply` needs them, and a replay has no ledger. |
| **Beside the state, made from it** (`core/indexes.py`) | Nothing is stored. They must never change a result, and the seeded simulation checks that: it compares the live state with one replayed from a snapshot, whose indexes began afresh. |

## Do the records stay the same?

Three of the commits were each played beside their parent, on `smoke` under `scouted`, and on `field` and `spot` under the stand-in, at least
one of them undeclared. The digests were equal: for the referee and the simulator, for the indexes, and for bases, debts and partners.
The count of what ladders hold was checked only by the tests. Three changes are meant to alter the records:

- A straggler in a trial is noticed up to 3% of a run later.
- An event that voids over 1,000 builds cancels them over several steps. Nothing is planned meanwhile, and news of such a build cancels it first.
- While main is red, a queue of 500 or more is searched for a fix only once in a second for each 500.

The referee's memory of which paths can land is checked against a fresh look in `tests/lab/test_prospects.py`.
We first compared a long queue only now and then. A model-run review pointed out that this weakened the referee, so every step checks it again.

## Wrong guesses, and what is left

- We expected the tree of candidates to be the limit. It was not: extending, merging and voiding are each a few percent. The largest item was
  one comparison of two lists in the simulator.
- What remains is flat, at about 0.2 ms a record, spread over the scheduler, the model workers, the referee and the core.
- Nine in ten candidates at the peak are void, and stay until their change is archived. They are half of a snapshot, which is 125 MB, or
  26 MB packed. Folding them away was not built: a build names its changes only through them, and policies read them too.
- Some events still cost as much as they touch. One withdrawal near the front took up to 0.13 s to void its futures, and the first failure of
  a chain 8,000 deep took 0.16 s to bind it.
- A debt is one bit for each change ahead, which was 11 MB in all with 8,400 queued. An archived build lists the gaps in its chain.
