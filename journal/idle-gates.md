# Two hundred gates on one pool

## The problem

An idle gate cost 0.108 cores, measured on 24: 0.060 on the three coordinators with their git, 0.044 on the store and 0.004 on the cells. That makes 22 cores for 200, and the aim was 3.
The limit is what a 2 s lease needs: two small writes a second by each leader, and a look now and then by each standby. Nothing else happens on an idle gate.

| What an idle gate did each second | Why it was costly | Now |
| --- | --- | --- |
| Two renewals, two looks at the lease, and reads of the record | Each request is HTTP to a guard and again to etcd, and a read goes to two members. | A batcher on each coordinator sends them together, at most every 0.15 s. A look also shows where the record ends, so standbys read that only when it has grown. |
| Read three rows of drains for every other gate | It grows with the square of the gates, so 24 hid it. Two hundred would read 240,000 rows a second. | One row changes after any of those does, and only then are they read. |
| Two fetches from the origin | Each starts several processes. | The leader's come every 30 s, and a standby's every five minutes. An approval always looks at main first. |
| Six checks of coordinators' and cells' health | HTTP, and twice for a coordinator | Every 6 s, and every 60 s for cells. A miss brings the old pace back. |
| About 90 timers | A sleeping process wakes with cold caches. | Most rest for 15 s. |

`runtime/idleness.py` stretches a rest to half of the time for which the gate has been idle, and any record ends all rests at once. A gate that runs alone is never idle in this sense.

## Options

| Option | Finding | |
| --- | --- | --- |
| A longer lease while idle | It is the simplest, and makes a failover slower. | Not built |
| Stop an idle gate's processes | Timed pauses, forges and rebuilds all need a leader, and the first approval would wait for a start. | Not built |
| One lease for each coordinator | A frozen gate would keep it. Restores and campaigns would need a second idea of who leads. | Not built |
| **Batch the requests as they are** | etcd takes a transaction of transactions, so each renewal keeps its own fence, and no rule of the store changed. Without a batcher, a gate goes straight to the store. | Chosen |

## Measured

`python benchmarks/gates.py idle` runs every gate, on three coordinators, etcd, six cells and 3,000 workers. The machine had 32 cores.

| | Before, 24 gates on 20 cores, three runs | After, 200 gates on 8 cores, one run |
| --- | --- | --- |
| Cores: coordinators, store and cells | 1.40, 1.54 and 0.08, at the median | 1.64, 1.39 and 0.30 |
| In all, beside the aim of 3 for 200 | 2.7 to 3.5, and about 22 for 200 | **3.33** |
| Memory on the coordinators | 1.7 GiB | 13.3 GiB |
| Leaders that kept their term | All | All 200 |
| One gate's leader is killed, until the next answers, beside a lease of 2 s | 2.1 to 3.2 s | 2.9 to 3.3 s |
| A coordinator is killed, until all its gates have leaders | 2.8 to 3.1 s for 12 to 16 | 21 s for 67 |

**The aim was missed by a tenth.** The later commit ran beside two other benchmarks that filled the other 24 cores, which was my mistake. Two more such runs did not end within 262 s, and in one of them etcd stopped answering and 66 terms ended.
The slower failover was real. With 8 gates of each commit side by side, seven kills took 2.76 s at the median before, and 3.11 after. Looking more often did not help. A new leader was waiting for four batches to read the drains.
Its first reading, and the look that finds a lease run out, now go straight to the store. That gave 2.76 s (2.4 to 3.2) against 2.83 (2.5 to 3.2). The 200 were not run again. On four busy cores, 24 gates took 0.94 cores.
On 40 gates, batching, the drains' row and the first rests left 0.011 cores for each gate and 0.7 for the store and batchers. The changes were not measured one by one.

What stands in the way: etcd and its guards take 0.3 cores with no gate, and their JSON gateway about a core for the batches. A leader still wakes for a heartbeat to and from each cell every second. Taking over costs an idle gate about a second of processor time, so a dead coordinator's gates are limited by the cores.

**That no gate starves among 200 is not shown.** `gates.py crowd` is meant to show it. Its one full run, on 12 cores of that crowded machine, did not end in time, and neither did one of 40 gates on four busy cores. The sharing of workers is unchanged since [its runs with 16 gates](several-gates.md#figures).

## What went wrong

- The first start of 200 gates on four cores never ended. Six hundred processes starved the batcher and etcd, and 53 of 63 leaders lost their term. Now only as many gates start or take over at once as there are cores (`runtime/places.py`). A gate with a queue, or with a request waiting, skips that line.
- I first had all gates read the drains at the same moment, to share one answer. Gates that were slowing down were out of step, and each reading of 600 rows kept etcd's JSON gateway busy, until leaders got no answers.
- The wait for a place first had a fixed limit, against frozen holders. On a small machine all waiters would have reached it together. A place now counts as lost only when nobody has taken it for twice the longest hold.
- `tollgate up` asked every gate again from the first, ten times a second, and gave up on a start that was going well.
- A gate that was still starting was reported as an earlier release, since the front's answer named no protocol.

## Standbys that glance

A standby's look read four rows from two members. While the record stands still, it now reads only the lease and the record's end, and all four every 10 s. A campaign still reads them all.
A standby also rests whenever no record has come, where it used to need an empty queue. It has nothing to do while a build runs.

At 47e4fc36, one run of `gates.py idle` on eight cores of a busy machine took **2.38 cores for 200 gates**: 1.32 for the coordinators, 0.83 for the store and 0.23 for the cells. All 200 leaders kept their terms. One gate failed over in 2.4 to 3.0 s, and a coordinator's 70 in 15 s.
The earlier commit was not run again beside it. The coordinators and cells also fell by a fifth, which is probably the machine, so I credit the glances only with the store's further quarter. The standbys' rest was not shown to gain anything.

**That none of 200 starves is still not shown.** `crowd` used to wait for every backlog, which needs about half an hour. It now ends once each gate has merged something.

| Cores | Run | Outcome |
| --- | --- | --- |
| 8 | The defaults, and then `--workers 200 --changes 1000 --seconds 200` with these changes | The cores were full, and some approvals got no answer in 300 s. In the second run, 49 gates had merged by then. The gates' processes took 3.5 cores, their git 2, the store 1.1 and the fake jobs 0.9. |
| 8 | `--gates 50 --workers 100 --changes 500 --seconds 60`, once | **All 50 merged**, and no leader changed. All 35 gates with one change started while main's backlog was still being built, and waited 1.3 runs at the median and 1.9 at most. |
| 32 | `--seconds 30 --speed 140`, three times before these changes and three after | None ended within my limit of 200 s, and each used about 25 cores on average. That limit left too little room, so these runs gave no figures. |

So a gate that has work costs far more than an idle one, and hundreds at once fill the machine before the sharing of workers is put to the test. The next step is to count what one busy gate's git is asked for.
