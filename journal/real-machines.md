# What real machines showed

Loopback runs were clean long before separate machines were. All runs played `peak` at 60 times its speed on 3,000 worker nodes,
with etcd and TLS. Every finished run had 0 violations: these were losses of time.

| run | machines | faults | result |
| --- | --- | --- | --- |
| 1 | 16 | Power losses, partitions (one-way too), a replaced machine, a clock jump | Stopped at minute 384 with 1,150 of 2,010 still queued. |
| 2 | 16 | The same | Finished, with a p99 of 248 minutes and 1,357 builds lost. For two real minutes only about 380 workers were live. |
| 3 | 16 | None | p99 71. Acknowledgement p99 1.10 s. |
| 4, 5 | 256 | None, then those of `peak-faults` | On 40,000 files: p99 76 and 87. [Performance](../docs/performance.md) has later runs. |

## Run 1: merges are not free

The simulator charged nothing for a merge, and the first `scouted` asked for 29 a change. The leader fell behind, the queue
grew, and scouts grew with it. Three things changed together, so their shares are not known: the policy asks for about 14
([scouted.md](scouted.md)), scouts are merged beside the chain by four processes, and planning rests.

That last one: each finished merge was an event, each event caused a planning pass, and the next merge waited behind it. Planning
rested only as long as it had run. It now rests four times as long, 0.2 s at most, and records and effects go out meanwhile.

## Run 2: a long backlog stalled the cells

After all three gate machines lost power, 3,000 workers dialled at once. One cell then refused even its own machine's leader for
minutes. We first suspected the quarantine of machines. To reproduce it we killed all cells and started one:

| listen backlog | live workers |
| --- | --- |
| 4,096 | 389 after 11 s, and still 389 after 44 s. The backlog was full and the cell at 100% of a core. |
| 64 | 931 after 10 s, 2,034 after 21 s, all 3,000 after 41 s. |

A dial gives up after 2 s. In a long backlog every connection is older than that when its turn comes, so the cell spent
itself on TLS handshakes with callers who had left, and they dialled again. With a short one the kernel drops the excess, and
whoever is accepted is still there. This is one cell at six times its intended load. Longer back-off in the workers would
also have ended it, but slows every ordinary reconnection. It was not built.

## Run 3: an acknowledgement waited for two pushes

Admission was one loop: fetch, inspect, pin. An approval waited for the batch ahead, then did all three. Fetching now runs
ahead, during the last batch's pin. Run 4 had a p99 of 0.56 s, but its origin also had twice the cores, so the gain from
this change alone is not known.

## A leader that is cut off from only some things

A leader that keeps the store but loses the origin or all cells would have paused the gate for as long as the cut lasted.
Resigning on a timer would change leaders again and again whenever the origin is down for everyone. So it asks the standbys
whether they reach both, and resigns only for one that does.

The first version waited for git to report an error. The independent check then cut a leader off silently, and for the 13 s of the
cut nothing happened, since git's timeout is 60 s. A talk with the origin that lasts 5 s now counts as trouble too. With a 30 s cut,
the leader made way 11 to 14 s after it began.

## The collector, which no simulation ran

With 10,000 queued, the simulator's longest planning step was 51 ms. A real leader on `tenfold` reported 452 ms. The benchmark turns
Python's garbage collector off, and a callback on a real leader showed why that mattered: each full collection took 0.3 to 0.4 s, and
freed under 700 objects. Without the collector's share, no step there took over 45 ms of processor time.

| option | outcome |
| --- | --- |
| No collector | An ended term and failed requests are cycles, and would never be freed. |
| **Young collections as usual, and a full one every ten minutes** | The longest step was 80 ms with 10,434 queued. The pause is still there, but rare. |

While that backlog drained, 31 steps took 100 to 156 ms, in blame and in `measure_exposure`, which is one stage however many builds there
are. That was left.

## `tenfold`, run by run

Each was at 10 times, on 12 cores of one machine. [Performance](../docs/performance.md#ten-times-the-pool) has the later ones.

| code | result | what it showed |
| --- | --- | --- |
| Before any of this | Stopped at minute 117, with 1,130 of 6,790 ended. The leader took 2.8 cores. | Three pairs in unrelated projects came in the first 50 minutes, and each cost a run. I took that for a collapse, and stopped too soon to know. |
| Merges in memory ([merges.md](merges.md)), grouped pins ([pins.md](pins.md)) | Finished: p99 108 minutes, 0.87 core, acknowledgement p99 5.4 s | The sweep deleted pins' tags. One scout outlived the queue, and its 4 workers counted as leaked. Both are fixed. |
| Cheaper pushes, planning in stages ([scouted-at-scale.md](scouted-at-scale.md)) | Finished: p99 100 minutes, 0.52 core, acknowledgement p99 1.2 s | |

Of the three runs there, the first two came before the change to the collector, and before the review's fixes to lost objects and to
pruning. So did the runs on 257 machines.
