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

## What went wrong

- Sending a configuration to a gate's process by `pickle` changed the jobs' digest, and voided every build when the first gate was added. The digest leaves out only the very objects that are defaults.
- At first a gate kept to its part only while another was waiting. But between a build's end and its gate's next claim, a rival took the workers: shares of 6, 4 and 2 came out as 5, 4 and 3.
- A part is rounded up to whole builds. Working through the rules showed that such an extra build would start, be cancelled for a gate that was owed workers, and start again. It now has the last turn.
- A gate whose label no worker had still claimed one build's worth, which the others then left idle.
- One idle gate cost etcd and its guards 0.18 cores, all of it from its two standbys' reads. With an empty queue they now read a fifth as often, which leaves 0.035. By the intervals, its failover may take 2 s longer.
- Sixty simulated days with a part that changed every five minutes broke no promise. One never ended, since the policy planned and cancelled the same controls at one instant. That is fixed, and the day is a test.
