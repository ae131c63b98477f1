# One link for each machine

## The problem

Every node had its own WebSocket, with a heartbeat each way each second. An outside study measured 5.5 cores for 30,000 idle nodes, at 500 nodes to a process. The target was 1.
With the default of one process for each node it was worse: 480 nodes took 0.30 cores here, which would be 18 for 30,000. That is 0.4 ms each second in each worker, for two wake-ups of a cold process.
So the roofline is set by wake-ups and not by bytes: about one each second at each end of each machine's link.

## The options

| Option | Verdict |
| --- | --- |
| One link for each process | It would meet the study's figure, and do nothing for a default deployment. |
| All of a machine's nodes in one process | One crash would end every job, and masking one node's large log would delay all heartbeats. |
| A process for the link, which pings every node at each beat | Each node would still wake each second, which I estimate at a third of the old cost. |
| The same, reading `/proc` in place of pings | That shows a stopped process, but not one whose loop is stuck. |
| **A process for the link, which pings a node at each beat only while it has an order or a shard** | Chosen. An idle node is pinged once in three leases. |

Only the last was built. Nodes reach that process over socket pairs, which they hand in through another pair that was made before the fork. A socket with a name would have let a job report its own pass without any token.
A process that is started with `--name`, as `tollgate up` does, runs the same parts for its own nodes, so there is one path to test. Logs and trees never use the link: each node has its own HTTP connections for them.

Each node still keeps its own lease. If the link's process freezes, the node stops its job as if it had lost its cell. If that process dies, it is started again within a second, and the leader waits 2.5.
It also outlives SIGTERM, and is restarted during a drain, since the last results need it.

A worker used to go back to its restarted cell only when idle. A whole machine seldom is, so it now goes with its jobs, though not during a fetch. It opens the new link before it closes the old one, so a move that fails costs nothing.
The link names its machine, and a cell refuses reports for any other. A lease of whole machines to one of several gates could hang on that.

## Figures

`python benchmarks/fleet.py idle` counts the processor time of real cells and workers. These are single runs, on 8 cores of a busy machine, which inflates them all.

| Idle nodes | Release | Cells, cores | Workers, cores | For 30,000 |
| --- | --- | --- | --- | --- |
| 30,000, on 20 machines and 20 cells, 500 to a process | 0.4.0, from the outside study | | | 5.5 |
| | Now | 0.057 | 0.018 | 0.07 |
| 480, on 16 machines and one cell, each a process | 0.4.0 | 0.090 | 0.205 | 18, scaled |
| | Now | 0.006 | 0.017 | 1.5, scaled |

So the target was met in the study's shape, and missed by half in the default one, which is too large for one machine's memory. Each waking costs 0.13 to 0.2 ms here, so three changes then cut the wakings.

| A machine's process | Change | ms in 30 s, before | After |
| --- | --- | --- | --- |
| The link's | It beats with its connection, and pings all idle nodes at once | 23 | 15 |
| The supervisor | It waits for SIGCHLD, and does not poll | 4 | 0 |
| All, with 30 nodes | | 35 | 20 |

Scaled from eight machines, the workers of 30,000 nodes went from 1.15 to 0.66 cores. Sixty cells add 0.3 to 0.4, most of it whatever the number of their machines. So the sum is about 1.0, which is at the target and not safely under it.

A later try for a margin found that sum too hopeful. With 16 machines on a cell, as 30,000 nodes on 62 cells would have, a cell took 9 to 11 ms each second, and each machine 0.7 ms, whether it had 2 nodes or 30. That scales to 1.3 cores, on a busy host.

| Attempt | A cell, ms a second | A machine, ms a second | For 30,000 |
| --- | --- | --- | --- |
| Answer a peer's beat at once if one's own is nearly due (`answered-beats.patch`), with 4 machines | 3.8, against 3.3 | 0.63, against 0.63 | No gain |
| All timers on the clock's whole seconds | 3.4 | 0.41 | 0.6 cores, which is not to be believed |
| The timers of each process in step, at a phase of its own (`timers-in-step.patch`), twice | 6.8 and 7.2 | 0.71 | 1.1 cores |

The second woke all the processes of this one host together, so they probably warmed each other's caches, as separate machines can't. Most of its gain went once each had its own phase.
The third was not kept: it still misses, and it moves the timing of every link's beats to save 0.2 cores in a thousand machines. A real margin needs idle machines to beat less often, which changes the protocol and how soon a dead one is noticed.

A first run showed 0.39 cores in the cells. The benchmark's leader had no listener, so each cell took itself for ailing, and asked its 19 peers at each beat.

`python benchmarks/fleet.py churn` runs the leader's pool on 20 real cells, over 1,000 links with 20 stand-in workers each, with 4,500 builds running. It has no core, store or merges.

| Builds cancelled and started each second | From dispatch to start, p99 | Leader's cores | Longest turn | A new leader has heard all | Its longest turn |
| --- | --- | --- | --- | --- | --- |
| 100, two runs | 5 to 12 ms | 0.2 | 0.03 to 0.04 s | 0.4 s | 0.07 to 0.08 s |
| 1,000 | 26 ms | 0.7 | 0.14 s | 0.5 s | 0.17 s |

The scheduler needed no change for this. With Python's full collections left on, which a coordinator now avoids, the new leader's longest turn was 0.12 to 0.18 s at 100 a second. Adopting the builds takes 0.05 s of it.

## What it costs

One more process on each machine, whose freezing loses all of that machine's builds. An idle node that freezes counts as live for up to 40 s in place of 10, unless it is offered a build, which then goes elsewhere after 5 s.
A machine that goes home sends its running shards' logs again.
