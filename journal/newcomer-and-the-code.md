# A newcomer and the code

Can a programmer who has never seen the gate explain it from the source alone? An independent, model-run reader tried that on 0.7.0, at `fbfbb386`. It wrote down how a change fails and how a leader is replaced, and only then read the manual and the tests.

Both explanations held, with two omissions. The overviews in `core/__init__.py` and `coordinator/__init__.py` led to the right files, but five comments on the way were false. The reader opened about 70 files, most of them whole. A model reads far faster than a person, so this shows that the logic can be found, and not how long that takes.

## How a change fails

1. `Shard._run_job` returns `Failed`, which the worker keeps until it is stored. `WorkerReconciler._pass_on` takes it to `Gate.shard_reported`, and `rules.result_counts` admits it.
2. The policy calls `Planner.suspect`, which starts more builds and controls. `rules.verdict` accepts the full proof, or else one of the two early rules.
3. At the front, `Landings.reject_head` has main read, and writes `Rejected`. Behind a pass, the verdict rides in that landing, and `record_push` writes it.
4. `Engine` stores the record, and `Outbox` sends the ending to the origin. Until then, `Views.change` shows the change as queued. `Ticker.news`, `Reconciler` and `Report` then tell the pull request.
5. `Rebuilds` runs on spare workers. `PendingProof.ending` upholds an early verdict, or lets it lapse. A score of 11 in `apply_appeals` overturns any, and `Returns` queues the commit again.

## How a leader is replaced in the middle of a push

1. The intent is stored before the push, which moves main and the fence together. The new fence names the landing.
2. A standby sees the lease stop changing, and `FencedStore.campaign` replaces the row of the term.
3. `Takeover.run` compares the store with the origin, and `Origin.move_fence` returns the fence that it replaced. That says whether the push happened.
4. A frozen leader's writes fail on the term, its answers wait for such a write, its pushes fail on the fence, and the cells refuse its epoch. Its push can still arrive before the fence moves, which does no harm.

## Were they right?

The reader compared them with [the verdict](../docs/design/verdict.md), [recovery](../docs/design/recovery.md) and [the promises](../docs/promises.md). It read two tests, of the short rule and of a push that arrives before the fence moves, and only the names of the others.

| Where | What was wrong or missing |
| --- | --- |
| The reader | It left out that a confirmed verdict's change returns by itself only if it has a pull request, and that any commit returns only once. |
| The reader | It saw that nothing fences an old leader's status on the forge, and missed the remedy: `Bridge._keep_up` looks again at inherited pull requests. |
| recovery.md | It had the running builds adopted last. They are adopted first, before the store is compared. It omitted what a frozen leader can still do, and the search of main when the fence was deleted. |
| verdict.md | It went from the verdict straight to the author, with no store or origin between. It called the rebuilds at 8 and 32 runs the first two, and did not say that the proof stands in for the one at 2. |

Both pages are mended. The reader found no bug in the gate's behaviour.

## What stopped it

| What | What was mended |
| --- | --- |
| **False.** `Gate.not_landed` said that the fence has moved, though most of its callers move none. | It names the three cases. |
| **False.** `Rejection` was said to count only if its push happens, but the first change fails with no push. | It says that this holds in a landing. |
| **False.** `Verdict.is_pending` is unset for the short rule, whose verdict is pending. | Its comment says so. The field itself remains a trap. |
| **False.** The short rule's picture asked for one more failure after a pass, where one of the eight will do. `Change.control` was said to pass between two failures, which that rule does not require. | Both are reworded. |
| The source cited "the third promise", and stated none. | `core/rules.py` lists all five, with what keeps each. |
| No overview led from `Rejected` to the author. It took a search for `unsaved` to find the outbox's link to the views. | `coordinator/__init__.py` follows that path. |
| *Stored* and *saved* differ, and *lease* has three meanings. *Run*, *prefix*, *whole* and *pace* were not defined where they were first met. | The two overviews and `lander.py` define them. |
| `_settle` named four things on these paths. The store's `_fence` was not the fence, and the election's `pause` was also the lease's length. | Those private names say what they do. |
| Some comments were riddles, such as those on `Appeal.landed_index` and the golden ratio's "fair bet", and the picture of a push. | They are rewritten, and so are the fragments among the field comments of `base/config.py` and of most modules on these paths. |

Apart from the renames, the syntax tree of each edited module is the same as before, once its docstrings are removed.

## What is still hard

- A verdict crosses the worker, the cell, the pool, the core, the coordinator, git and the forge, and no comment makes that shorter.
- `proof/full_planner.py` and `proof/early_planner.py` are dense. The reader could tell that no verdict rests on them, but did not check their timing.
- *Confirmed* still describes a verdict, a push, an answer and a named test. *Take-over* is both a failover and an admin's command. Those names are stored or public, so they stay.
