# What real machines showed

Loopback runs were clean long before separate machines were. All runs played `peak` at 60 times its speed on 3,000 worker nodes,
with etcd and TLS. Every finished run had 0 violations: these were losses of time.

| run | machines | faults | result |
| --- | --- | --- | --- |
| 1 | 16 | Power losses, partitions (one-way too), a replaced machine, a clock jump | Stopped at minute 384 with 1,150 of 2,010 still queued. |
| 2 | 16 | The same | Finished, with a p99 of 248 minutes and 1,357 builds lost. For two real minutes only about 380 workers were live. |
| 3 | 16 | None | p99 71. Acknowledgement p99 1.10 s. |
| 4, 5 | 256 | None, then those of `peak-faults` | See [performance](../docs/performance.md). |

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
