# A restored store waits for an admin

## The problem

Eight known issues had one cause: a store that might be old, or a copy, answered and acted on guesses. It judged by host names whether a backup stood beside a live gate, and by git's `FETCH_HEAD` which repository old data came from. It judged by epochs whether a held withdrawal was older than the id that it named. `status` showed whatever the store had. Each guess erred both ways, and each fix had added another.

An outside review also found the code hard to follow. `takeover.py` had 551 lines and decided while it read and wrote, and every failover runs through it.

## First, the decision became a pure function

`Comparison` reads the facts, `classify` returns `Current`, `Behind`, `Foreign` or `Refused`, and `Takeover` acts in the same order of writes as before. That commit changed no behaviour.

To check that, a copy of the old code also called the new code at each comparison, and logged both answers. It ran 412 tests of restores, take-overs, failovers and format 1, among them `test_every_step.py`, unchanged.

| Standing | Comparisons | Agreed |
| --- | --- | --- |
| `Current` | 674 | all |
| `Behind` | 219 | all |
| `Foreign` | 65 | all |
| `Refused` | 3 | all |

The first run showed five differences. They came from a test that replaced a function in the old module alone. With it replaced in both, that file agreed, and the table has its second run.

The slow readings are made only when cheap facts leave a question, so a failover reads no more than it did.

## Then, the rule

**A store that has not been compared with the origin gives only its reason. One that is restored or copied acts only once an admin has said that the holder is gone.**

### What counts as saying so

These were reasoned, not measured.

| Option | Why not, or why |
| --- | --- |
| The `resume` that a restore needs anyway | The gate would have to catch up without moving the fence, so beside a live gate its answers would be stale. |
| `--replace`, which the runbook already had | People copy that line to look at a backup. |
| A flag that may replace any holder | A restored store that was given up, and is started weeks later, would replace its successor. |
| A flag that reads the fence when it is given | A restore would need the origin, which may be down in the same disaster. |
| **A flag that names the copy which made the backup** | Needs no network. After an earlier restore it names the wrong copy, and the gate asks again. |
| **The right of the store that `--replace` overwrote** | That holder is certainly gone, since the command destroyed it. So 0.6.0's procedure works unchanged. |
| **`tollgate take-over`** | It existed, and is bound to the holder that the gate was refused for. |

The overwritten store passes on only what it had: it must have been the fence's owner, and not behind the fence. Otherwise a restore drill on an old clone of the machine would replace the live gate. A backup never carries a confirmation.

### What `status` says

The outside review proposed 503. But `status` is where people look for the reason, and `up` and the dashboard read `other_gate` from it. Zeros, as without a leader, would tell a script that waits for an empty queue that it is done. So it answers 200 with the reason, and `queued` and `window` are null. After a restart it first waits up to 2 s for the comparison. A standby that has fetched the fence is compared already, so a failover answers as before, even in an outage of the origin.

### Held orders shrank, but did not go

The review proposed never to replay an order that got 503, and to pause and list it instead. But a failover that takes over 5 s also answers 503. The client repeats its order and succeeds, and the gate would still have paused for an admin.

The two bugs came only from replaying across a restore. So an order is carried out if it can mean nothing else: a withdrawal whose commit the store knew, or a pause that can't have come from a backup. Any other is listed in a pause, which is the restore's own if there is one. That removed the barred ids and three rules about epochs. The cost is that an admin may have to repeat a pause, or the withdrawal of a newer change, that was given to a restored store before it had caught up.

### Addresses still count, in one case

The plan was to delete `homes.py`. That would have been a new wrong answer. A copy of an idle gate's files has all that the origin has, so nothing marks it as older, and it would take the branch and land changes at once. Only its addresses tell it from a restart. So new addresses for both the store and the coordinators still ask for a take-over. They can now only add a question, and never grant anything. The host name, and its use for older stores, are gone.

A clone that lacks nothing and has the same addresses is, bit for bit, a restart. No rule can tell them apart without making every restart wait for an admin.

### Data that does not name its repository

Stores from before 0.6.0 don't. `FETCH_HEAD` is no longer read. A mirror has the gate's refs too, so a named gate with such data and a queue can't be told from one whose name was given to a mirror. It asks once. So does an old dry run that goes live with a queue. The default gate, a gate with an empty queue, and anything that has run 0.6.0 upgrade with no admin.

### Webhooks

Nobody knows what a replaced gate had delivered, so a take-over posts the last day's endings again. Their ids follow from the change, so receivers drop the repeats. An earlier one that was still undelivered is not sent.

A store that can't reach the origin may post that one fact, unless it is known to be waiting for an admin. An earlier fix was undone because the pause's index changes in a restore. So an outage's id is now the millisecond at which it began, and not its index.

## Skipped ids

A restore with a silent coordinator skips 100,000 ids, and the search for lost merges read each one. An outside tester measured 32 and 37 s with no answers on etcd, and 2.3 s with a patch that passed over `lost_ids`. That patch is wrong, since those ranges also hold the merges that a restore brings back. The search now asks the store whether a range has any row, and doubles the range while it has none. With that, the tester's case got its first answer as soon as the restore's pause showed, in one run on a busy machine.

## What the independent checker found

An independent, model-run tester's history checker ran under faults on new seeds, with 24 workers on four cores. It was adapted to follow a 428, to take a null `queued` as no answer, for sealed jobs and rebuilds, and to let a restore's pause quote a held one.

| Seed | Setting | Result |
| --- | --- | --- |
| 7101 | etcd, three restores, 104 approvals, 45 faults | Held. A first try could not be judged, since the checker did not know a sealed job's path. |
| 7102 | SQLite, squash, a second gate, two restores each in outages of the origin, pauses | Failed, as below. |
| 7102 | The same, after those fixes | No wrong answer, and the second gate held. It failed one check of liveness, as below. |

The second run found two mistakes of mine. I had listed held orders in a second pause of the restore's kind, which webhooks never posted, since they follow such pauses by kind. And the early notice of an outage had 0 for the pause's id, so a receiver could not pair it with its end.

The third run had no verdict for 75 s, and for 18 s of that `status` named no cause. That time held two failovers, an outage of the origin, a restore and its pause, and the gate landed 25 s after the resume. The gate does not count pauses towards a stall, and the checker does. That was read from the record. The check was not changed, and the run was not repeated.
