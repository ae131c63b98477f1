# Restores, upgrades, refusals and returns, tried from outside

An independent, model-run tester ran the history checker on new seeds, and used the new behaviour from the manual. All of it shared four cores of an overloaded machine, so the runs had 18 workers and a third of the usual rate or less. No seed was run twice.

## The checker

| Seed | Setting | Approvals | Faults | Result |
| --- | --- | --- | --- | --- |
| 7201 | etcd, two restores | 87 | 30 | Held |
| 7202 | etcd, an upgrade from 0.6.0 | 107 | 33 | Held |
| 7203 | SQLite, squash, pauses, two restores in outages of the origin | 70 | 28 | Held |
| 7204 | SQLite, a second gate, a restore of each, 12 workers | 51 and 42 | 15 and 22 | No breach, but the harness failed twice, as below |
| 7205 | etcd, two gates under `[[gates]]`, a restore of each | 73 and 48 | 28 | Held |
| 7206 | SQLite, squash, an upgrade from 0.6.0 | 67 | 12 | Held |
| 7207 | As 7102, with one restore of each gate | 31 and 32 | 21 and 15 | Held |
| 7208 | etcd, two disks lost, and a restore from the third | 12 | 1 | Held |

In 7204 the pool had two machines, and the checker could not draw some of its faults. One job's line also lacked its time, because the checker had just wiped that machine's folder, and the gate counted that build as lost. The time was filled in, and the same record was judged. Seed 7207 took its place.

A second check compares a live queue and a backup of an old release with what the new one shows. It held from 0.5.0 on both stores, and from 0.6.0 on etcd. From 0.6.0 on SQLite, the ends of eight changes were 3 s earlier after a restore, where it allows 1 s. The origin's copy of an ending is dated before the push that holds it, as in 0.6.0, and that run's origin was starved of CPU.

## Three checks of pace that had failed

- **`stalls_show` was out of date.** It demanded a stall in a proof whose results keep coming, which the gate had stopped reporting on purpose. The trial was repeated with its evidence kept. Both waits that the old rule objected to were proofs, of 65 and 103 s, with no gap over 25 s. The check now takes those results from the jobs' own reports. `progress` still bounds the whole wait.
- **`no_crawl` can't hold with four workers.** It allows eight builds for a change, and a plain proof takes fourteen. The same trial on 0.6.0 alone broke it 75 times, against 36 with the upgrade, and a broken change was first in every one. Neither trial drained in its 600 s. The check was not changed.
- **The history checker counts a pause towards a stall, and the gate does not.** That explains [seed 7102](confirmed-restores.md#what-the-independent-checker-found), as far as its report shows: its record was not kept. It also knows nothing of a proof's results. Seeds 7203 and 7201 used 5 and 7 s of the 15 s that it allows, one after a restore's pause and one in a proof.

## What plain use found

No wrong landing or lost order showed. Four answers were untrue or left out the cause, and one withdrawal fell short:

- A change that the host refused was said to have a merge conflict while it waited.
- After a restart in an outage of the origin, only `status` named the outage. `up` waited three minutes and gave up without it.
- A withdrawal of a change that had left for a pending check answered that it may return.
- A layer that fell with such a change was told to ask again, and then landed unasked.
- That withdrawal did not reach a return that had failed its tests, so an overturned verdict could still land the commit. It now follows both kinds of return.
