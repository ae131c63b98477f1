# Keeping the work for one event from growing with the queue

**Partly superseded** by [three-kinds-of-job](three-kinds-of-job.md) and [verdict-first](verdict-first.md). The indexes remain. The debts and ladders, which were some of the costs here, are gone.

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

## Under `scouted`

These are processor seconds of `python -m benchmarks.sim_speed DAY --seed N`, on shared cores where one run varies by a fifth. The seeds had not been looked at. Between the two commits the policy also learnt to do more, and to keep a shorter queue, so the difference is not all speed.

| Day | c28f03da | 5a32f1c9 | Aim |
| --- | --- | --- | --- |
| `field`, seeds 9501 to 9510, in turn: median (worst) | 27.9 (32.1) | 25.9 (31.0) | 10 |
| `target`, seed 9501, side by side | 455 s, 1.9 GB | 309 s, 1.7 GB | 300 s, 2 GB |

### The roofline

A `field` day has 170,000 records. Encoding, decoding and applying them takes 1.0 s, which is the floor for this record in Python. At that rate `target` takes 10 s.
The rest is deciding, and the model around the gate. A `field` day made 82 million calls, and seven eighths of its time were in the interpreter. A third of it is outside the gate's steps, in the scheduler, the referee and the model workers. That third alone nearly fills the aim of 10 s.
Blame takes 15% of it, and the policy's other walks of the queue 27%. No one function takes 3%. So the aim needs rounds that touch only what has changed, and fewer steps. Neither was built.

### Each change alone

For `field`, a commit and its parent played seed 1 at the same time on one core, so that both met the same noise. The figures for `target` are shares of sampled profiles of seed 1.

| Change | `field` | `target` | The records of `field` |
| --- | --- | --- | --- |
| The evidence is also kept by column, since a hunt reads some 150 changes of 2,000 builds. How far each shard has got is worked out once a round. The simulator turns the collector off. | 4% less | Blame from 42% to 32% | 16 of 158,853 differ, from a probe that went to another change. Sums round differently now. |
| An index of each candidate's chain builds. Fewer tests of a record's class, each of which costs 100 ns for a `Struct`. An order's needs skip the fields that every worker understands. | 9% less | Not measured alone | Equal |
| Choosing workers stops at the first that fit, where it counted hundreds of doubtful machines several times. The evidence grows in turns. The simulator compares two queues, not four. | 1% less | Choosing took 9% of a whole day, and then 2% of its first hours. A step of 0.3 s is gone. | One more step, and the same counts and p99 |
| The search for a pair's partner reads rows that are alike once. | Not measured | It had grown to 11%, and to steps of 0.1 s. Not measured alone afterwards. | Not compared |
| The recent runs are sorted once for each pass, not several times a step, and a few early exits. This came after the table above. | 3.5% less, on three seeds | Not measured | Equal |

### What was not taken

| Option | Result |
| --- | --- |
| A sure culprit takes new failures without being weighed. Such weighings were 41% of all on `field`, and 19% on `target`. About 1% of them moved a chance by over 0.01. | It saved 32% of the weighings on `field`, 8% on `field-opaque` and 10% on `agents`, or about 4% of a day. Runs per change rose on all three, and two waited longer. That may be noise, but the gain is too small to find out. The patch is in `experiments/`. |
| Forgetting cancelled probes, which are seven in ten of the evidence's rows | Not tried. Their silence is what places a culprit when tests are shuffled. |
| One row for each tree | A hunt's 2,360 rows were still 1,520 trees. |
| Python 3.14 from conda-forge, against a plain build of 3.11 | 11% less, with equal records. It needs no change here. |
| Huge pages, through glibc's allocator | 8% less in one run. It must be set before Python starts. |
| A native module for blame | Not built. It could save at most a third of `target` and a seventh of `field`, and every install would need a compiler. |

We expected the layout of the evidence to make a weighing four times as quick. It went from about 3.7 to 2.9 ms, since the time is spread over some 150 calls of numpy. We also suspected the garbage collector, which took only 2 to 4%.

## In 0.7.0

The host was shared and varied by a third, so these are mostly shares of sampled profiles. The lab now plays an undeclared job by default.

| What grew with the queue | Before | Change | After |
| --- | --- | --- | --- |
| `passes_lacking` tallied every change's builds, and each pass emptied the index of passes on top | 20% of `field` | Only a change that has failed is tallied, and a pass is added to the index | 1%. The day took 68 s in place of 85, with equal records. |
| A hunt copied whole columns of the evidence to read some of their rows | 7.5% of `target` | It gathers only those rows | 4.6% |
| Hunts that were sure of their culprit were weighed again and again. They took a third of blame's time, and one in 1,000 moved a chance by over 0.05. | | One that reads over 500 builds rests, and takes its culprit's new failures unweighed | With the last change, `agents` took 106 s in place of 118. |
| The first change's trial was worked out twice a step | 11% of `target`, and 30% of a stalled day | With 128 queued, it rests until there is news of that change | A fifth of the calls, in its test |

The rest for sure hunts is the design that was turned down above, but only where it pays. A smaller day's hunts are weighed as before.

With the host's load at 50 to 110, a `field` day took 38 to 54 s, `agents` 140 to 180 s, and `target` 400 to 550 s. **The aim of five minutes was missed,** and the cost for each approval still doubles from `field` to `target`. The longest step of `target` was 0.2 s, before these changes.

Blame still takes a third of a `target` day. A hunt reads about 1,200 builds, and most weighings are of hunts that are still open, whose answer is wanted in every round. The remainder is flat. Debian's optimized build of Python 3.11 saved 7%.

### The warning about an invalid value

numpy now and then warned of an "invalid value encountered in matmul" in `weighing.py`. We looked for an infinite weight, and found no way to make one. With the C stack filled with signalling NaNs, a product of matrices of ones gave the same warning, only in single precision, and only for sums of five terms. So OpenBLAS's kernel for that case on AVX-512 computes with leftovers on its stack. `evidence.product` now takes short sums in double precision.
