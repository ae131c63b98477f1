# Many branches and repositories on one pool

## The problem

Each branch needed its own servers, tokens and workers. Sixteen gates took 144 server processes and 16 pools, most of them idle.

## One leader, or one for each gate

Two outside studies disagreed, so I measured the code as it was, on 8 cores of a busy machine.

| Measured | Figure | With one leader for all |
| --- | --- | --- |
| An idle leader | 0.02 cores, and 0.03 more in git | Fifteen take 0.3 of the one core of which main needs most at the target load. Two hundred don't fit. |
| A request's wait at a leader with 2,000 queued (`leader_turns`) | Up to 0.2 s | Every gate waits so. |
| A failover with 2,000 queued | 2.1 s | Every gate has it whenever one gate's core fails, or its origin makes the leader resign. |

So each gate is an unchanged coordinator in a process of its own. One leader was not built.

A front listens at the coordinator's address, and passes each request to its gate over a Unix socket. The default gate is behind it too, or its stalls would hold up the others' requests and packs.
A gate's addresses simply end in `/gates/NAME`, so forwarding, health checks and links needed no change. Its rows in the store have a prefix that sorts after every key of the default gate,
whose backups and restores therefore stayed as they were. Joining with one's history is a restore under that prefix.

## Who gives out the workers

| Option | Verdict |
| --- | --- |
| Cells lease whole machines, as one study advised | Not built. A quiet branch would hold 20 workers to use 4. A gate that sees only its leases can't choose another machine for a retry, or know whether a label exists. No cell knows the totals. |
| A broker process | Not built. It needs an election of its own, and its stall is every gate's. |
| **Every leader sees every worker, and limits itself** | Chosen. A worker already takes only one order at a time, so safety needed no new agreement. An idle gate holds nothing, since there is nothing to hold. |

A cell shows a leader its own shards, and of any other only that the worker is taken. Each leader sends a claim through the cells, and works out its part from all claims by weighted max-min fairness, for each label.
The policy is told that part as the pool's size, so it plans less speculation before anything is cancelled. Builds are cancelled only when another gate has waited a whole lease for one and the same build.
Two leaders may offer a build to one worker. The loser's build goes back to its queue, as when a worker leaves.

Since 0.6.0, [drains go through the store](bugs/207-drain-other-gates.md), and a claim can [reserve whole machines](bugs/new-deadly-change-pauses-another-gate.md).

## What went wrong

- Sending a configuration to a gate's process by `pickle` changed the jobs' digest, and voided every build when the first gate was added. The digest leaves out only the very objects that are defaults.
- At first a gate kept to its part only while another was waiting. But between a build's end and its gate's next claim, a rival took the workers: shares of 6, 4 and 2 came out as 5, 4 and 3.
- A part is rounded up to whole builds. Working through the rules showed that such an extra build would start, be cancelled for a gate that was owed workers, and start again. It now has the last turn.
- A gate whose label no worker had still claimed one build's worth, which the others then left idle.
- One idle gate cost etcd and its guards 0.18 cores, all of it from its two standbys' reads. With an empty queue they now read a fifth as often, which leaves 0.035. By the intervals, its failover may take 2 s longer.
- Sixty simulated days with a part that changed every five minutes broke no promise. One never ended, since the policy planned and cancelled the same controls at one instant. That is fixed, and the day is a test.
- An independent, model-run tester found that a removed gate's drain and builds stayed for ten minutes, since a cell reads no list of gates. It now asks the coordinators about a gate that has no leader.
  The tester also found that a stopped default gate failed every coordinator's health check, and that no alert covered the other gates.

## Figures

`python benchmarks/gates.py day --rate 120 --workers 1000 --hours 2.5 --speed 36 --seed N` plays 16 gates, each on its own repository, on real processes with etcd and fake jobs. Main has 80% of the approvals.
Its leader's whole service, a tenth of the machines, a cell and a store member are killed in turn. Then the second gate is frozen on all coordinators, and later killed.
With `--alone`, main has all the approvals and the first four faults. The two ran side by side on 8 cores of a machine whose load was 35 to 135.

| Seed | Main's p99 among 16, minutes | Alone | Ratio | A quiet gate's approval to its first build, median and worst, in real seconds | Breaches in 16 audits |
| --- | --- | --- | --- | --- | --- |
| 9501 | 83.1 | 85.0 | 0.98 | 0.35, 2.1 | 0 |
| 9502 | 86.4 | 81.1 | 1.07 | 0.45, 1.8 | 0 |
| 9503 | 68.2 | 79.5 | 0.86 | 0.19, 0.5 | 0 |

No worker began a shard while it ran another, in 17,074 starts, and no good change failed. The two sides have different changes, and each p99 rests on about three of them, so these ratios show only that the difference is small.
No build had to be given up on these days, so only tests cover that.

**At the default size, 350 an hour on 3,000 workers, the target of 1.1 was missed twice** (seed 1, speed 40): 119.6 against 76.3 when run one after the other, and 124.2 against 87.0 side by side. There was no breach.
The machine's load was 75 to 85. In the first, main's builds waited up to minutes for their merges while workers were free, which points to a starved leader and not to sharing.

On 32 idle cores, `python benchmarks/gates.py day --hours 1.5 --speed 80` played the full load, alternately alone and among 16, at f0bc7df2. On seeds 9601 to 9603, main's p99 was 106, 80 and 77 minutes among 16, against 102, 80 and 82 alone. Those ratios of 1.04, 1.00 and 0.94 meet the target. No audit found a breach, and a quiet gate's change started within 3 real seconds.

Idle gates have [since become cheaper](idle-gates.md). At first, `python benchmarks/gates.py idle` compared 2 gates with 16, on three coordinators, six cells and 3,000 workers.

| | Coordinators, with git | Store | Cells | Memory on the three coordinators |
| --- | --- | --- | --- | --- |
| One more idle gate | 0.06 cores | 0.035 | 0.004 | 65 MiB |
| 200 gates, scaled and not run | 12 | 7 | 0.8 | 13 GiB |

Those gates had never had a change. One that has also keeps its leader's merging and packing processes. At 200, each store member's guard would need about a whole core, which is all that it can use, so I expect the limit to be near 100.
In one trial on `fleet.py churn`'s 20,000 workers and 20 cells, while main replaced 100 builds a second, an idle gate's view of the pool took 0.045 cores and 52 MiB.

A gate that runs alone is no slower. At 20,000 workers and 500 builds a second, its pool took 0.28, 0.34 and 0.36 cores before, and 0.28, 0.34 and 0.35 after, in alternate runs.

## What it costs

- Every request and pack of an installation passes through the front. If that freezes, all gates that lead there must move, which took 14 s in one trial.
- A gate that wants more than its part may keep up to one build's workers idle, where that part is not whole builds.
- Giving way cancels the builds at the back of the queue, which may not be those on the labelled workers that are wanted. Those then come free within a run.
- Each gate learns for itself which machines are sick.
- A worker that moves between two gates other than the default one writes a whole checkout.
- Workers stay on a cell while any gate's leader reaches it.
