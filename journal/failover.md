# A new leader loads the state; standbys don't follow the log

**Partly superseded** by [overload](overload.md). Standbys have followed the log since the state grew ten times as large.

## Problem

A new leader must serve within 5 s and adopt the running builds. The first design had standbys follow the log, so that
they could take over at once.

## Options

| option | cost at takeover | other costs |
| --- | --- | --- |
| Follow the log | None | A second path through the state, with its own cases: a trimmed log, a restored store, a standby that was paused. Twice the reads of the store, all the time. Not built. |
| **Load the snapshot and the records after it** | See below | None. A restart and a failover are the same code. |

Measured on the record of a real `peak` run, on a busy machine, three times:

| what | CPU time |
| --- | --- |
| Decode and apply 98,822 records | 0.55-0.59 s, or 6 µs each |
| Encode a state with 1,197 queued changes and 18,110 candidates (5.6 MB) | 23-38 ms |
| Decompress and decode it | 72-100 ms |

A snapshot is due every 5,000 records, or as many as there are candidates. So the load takes about 0.2 s with that backlog,
against 2 s for the lease to run out. Following the log could not have saved more than that.

Standbys do keep the git mirror warm, pins included. That is the part that would take minutes.

## On real machines

In the first run on 16 machines, each of five takeovers had the origin fenced and read 0.3-0.7 s after its election. Merging
then waited until about 2 s after the election, because the lost machine also held a cell, and the pool waits that long for all cells
before it counts its workers. Status called that "too few workers: 0 live", which was false. It now says that it is counting.

## Other choices in a takeover

- **An append that gets no answer is repeated for as long as it takes**, not treated as the end of the term. If nobody else has
  led meanwhile, the gate goes on after a loss of quorum with its merges and packs intact.
- **A pin with no record is adopted**, if the last leader made it. It is either an approval that got no answer, which the
  client will repeat, or the last approvals before an unannounced restore. The two look the same, and only adopting is safe for both.
- **A refused push cancels its intent without moving the fence.** A host that refuses every push refuses the fence too, and
  withdrawals would have been blocked for as long. The refusal is itself the proof that the push did not happen.
- **The fence and the pins carry the index that is stored**, not the state's. With the state's, a crash just after a push would have
  looked like a restore.
