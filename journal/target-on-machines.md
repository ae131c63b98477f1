# The `target` day on separate machines

**Superseded** by [where-the-time-goes](where-the-time-goes.md). These figures are of a gate that still made ladders. [Performance](../docs/performance.md) has today's.

## The questions

On one machine of 32 cores, no whole `target` day had ended. The longest run stopped moving at 3,064 queued, while its 20,000 workers, the leader and other work fought for the same cores and one disk. That left questions which only separate machines can answer:

1. Was that stall the gate's fault, or the machine's? Where is the bottleneck when the leader has cores of its own, and 80 worker machines each keep their own copy of 2 million files?
2. Does the day end with no violation or leak, a failover under 5 s and a p99 within 1.15 times the simulator's, through power losses, a partition, a slow link between sites, and a fifth of the machines replaced by cold ones?

The smallest layout that answers them has one host for the origin and the load, three for the coordinators and the store, a few for cells, and enough worker hosts that a fifth can be replaced.

## Method

`python -m benchmarks.separate_hosts` played 13,000 approvals on 2 million files, with fake jobs, etcd and TLS. The 20,000 workers were 80 machines of 250, each with its own cache, on 10 or 20 hosts of two cores. Each coordinator had six or eight cores. The audit had the record, the clients' answers and the origin, but not the workers' logs.
The hosts were virtual AMD EPYC machines on a tunnelled network, whose processors may differ by a factor of 2, and samples showed up to 36% of a leader's time stolen. Each day was played once.

## What each run showed

| Commit, seed, speed | p50 and p99, minutes | The simulator's | What it showed |
| --- | --- | --- | --- |
| 58380bc0, 1, 10 times | 221, 252 | 131, 159 | The day ended, with no violation, so the stall did not recur. The leader's one thread was the limit. |
| 5e4d5b4b, 1, 10 times | Given up at minute 217 | 115, 146 | Merges no longer lagged. The policy cancelled the right future, and I had given it too few cells. |
| ce2e6d59, 2, 7 times, first 75 minutes | 88, 109 | Not played | Power losses of two coordinators' hosts and a host of cells, and a partition of the leader, broke nothing. |

**The leader's thread.** Merging took 35 to 45% of it. Builds waited 30 to 50 s for their merges at p99, and an acknowledgement took 4.2 s on average. [Merging in other processes](sidecars.md) cut the first to 1 to 5 s, and 17 s after a failover.
Each step of an approval also waited for one turn of every merging task, so `runtime/turns.py` now puts all long work in one line. With both, and a shorter interval for switching threads, an acknowledgement took 2.3 s. These were not measured apart.

**I caused a collapse by profiling.** A profiler that stops its target slowed the leader until a client's probe was late. The client dropped all its waiting requests and sent them again through the standbys, which opened a connection for each. TLS handshakes then took 41% of the leader's samples, and it made way after 48 s without a timely status.
A client now takes any recent answer as a sign of life. Only a test checks that fix.

**What the simulator had not shown.** A dropped ladder was reopened only at the front of the queue, which held 9,000 changes for 37 minutes. And a change that truly broke a flaky test was taken for sound after three failures of its own tree. Both were fixed: see [ladders that stall](bugs/new-ladder-stalls.md) and [deep queues](deep-queues.md).

**Too few cells.** Four cells on three cores, a tenth of what the manual asks for, spent themselves on logs at ten times the speed. The leader took one for silent, and its builds were lost. Sixteen were enough.

**A wrong guess:** that pushes limited the first run. They took 155 of its first 1,560 s, since [failures share them](shared-pushes.md). But at 2 million files the host checks a push for about 2 s, by walking the whole old tree, and [git has no way round that](pins.md).

## Results

Both are of commit 0e857d41 and seed 9501, which nothing was tuned on, at 7 times the speed. The floor's p50 and p99 are 69 and 116 minutes. Both days have the workload's own preemptions, its outage and the leader's death at the peak.
The second adds power losses of the leader's host, a host of four cells and a worker host. It has a partition of 30 s between two sites, and later 80 ms and 500 Mbit/s between them for three minutes. Four of its 20 worker hosts were then replaced by cold ones, one after another.

| | Simulator | The workload's faults | With those added |
| --- | --- | --- | --- |
| Wait p50 and p99, minutes | 111, 134 | 118, 140 | 114, 146 |
| p99 ÷ the simulator's, where the aim is 1.15 | | 1.04 | 1.09 |
| Runs per change | 1.98 | 1.86 | 1.86 |
| Violations, unfinished changes and good changes failed | 0 | 0 | 0 |
| Longest time without a leader, s | 3 | 2.7 | 3.4 |
| Builds lost | 1,767 | 1,662 | 4,370 |
| Acknowledgement p50 and p99, s | | 1.4, 6.5 | 1.4, 6.3 |
| Merge to start p50 and p99, with any wait for workers, s | | 0.5, 18 | 0.6, 12 |
| The last leader's most memory, with its children, GiB | | 3.9 | 3.5 |

A new leader then took 3 to 6 s more to read the origin, before it merged again.

The runs **reported 13 and 4 leaked workers**. The records show live builds of bare main with exactly that many shards, which an idle pool runs as witnesses, and `status` showed no busy worker three minutes later. `bench` now waits for those builds. The days were not played again after that, or after later fixes of the policy and the proof.
