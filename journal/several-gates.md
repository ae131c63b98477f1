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
