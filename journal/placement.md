# Who places builds, and how the leader follows them

## The problem

A build needs all its shards or none, on a pool of 4 workers or of 30,000. Leaders, cells and workers all fail
while messages are in flight. The leader's cost must follow builds, not workers.

## The leader places; a cell only relays

The first design had each cell place builds on its own workers. That version was not built. Three cases argued
against it on paper: a small pool spread over two cells has no cell that can hold a build; a dead cell's workers
scatter, so a running build has no single owner; and priority order would have to be kept across cells. Each needs
a second, cross-cell placer beside the first.

So the leader has the only placer. A cell absorbs heartbeats and forwards changes of state. The doubt was the
leader's cost, which `benchmarks/pool_storm.py` (in commit 332c2bb) measured:

| leader's CPU | 3,000 workers | 30,000 workers |
| --- | --- | --- |
| Between events | 0.002 to 0.004 cores | 0.012 to 0.032 cores |
| A storm of 297 builds | 0.09 to 0.12 s | 0.24 to 0.89 s, on an overloaded host |
| A storm of 3,000 builds (one run) | | 1.4 to 1.7 s |
| Learning the pool after a failover | 0.05 s | 0.42 to 0.69 s |

Only the last row must grow with workers, and it is paid once a term. That was cheap enough to keep one placer.

The first version spent 1.5 s of CPU on that failover (with 3,000 builds running), and took in every cell's reports
as they arrived. A leader's lease is 2 s and shares the event loop. Reports now wait in one queue and are taken
1,000 at a time. The longest stall since was 0.02 to 0.03 s with 3,000 workers, and 0.10 to 0.47 s with 30,000 on the
overloaded host.

## State, not events

A worker never says "I started" or "I finished". It reports its whole state, on every change and every new
connection, and the leader answers with Start or Stop. Stop is also the acknowledgement of a result. Adoption,
re-sending a lost result and cleaning up after a lost cancellation are then the same code, with no sequence numbers
to store. Two details were needed:

- A cell that wakes from a pause reports the past. Reports carry a boot id and a serial, so the old ones lose.
- A build counts as started only when every worker has accepted. Had it been recorded at the offer, a leader that
  died with its Start unsent would have cost a build.

`tests/pool/test_scheduler_chaos.py` delays, drops and restarts all of this at random. 10,000 further seeds were
run once, and none failed.

## What went wrong

- **Timeouts that starve themselves.** On a host with a load average near 50, 30,000 nodes in 12 processes had not
  joined after two minutes, and had logged over 900,000 timeouts. A dial takes several turns of the event loop.
  With 2,500 at once each turn was so long that every dial met its 2 s deadline, and was retried. Counting the
  deadline in turns got that pool joined in 14 s, and looked like the fix. It was half of it: 12,000 nodes then
  collapsed the same way on the HTTP client's own connect timeout. With at most 64 dials at once in a process, they
  joined in 4.9 s, at a similar load. Heartbeats and the leader's deadlines count their own ticks for the same reason.
- **A frozen cell held a machine hostage.** A download goes on when its build is cancelled, so that neighbours keep
  it. From a paused cell it held the machine's cache lock for its whole 300 s timeout, long after the worker had
  moved. A worker now abandons a cell's downloads when it leaves that cell.
- **A woken cell finds old dials in its backlog.** It let one displace the live leader before noticing that the
  caller had gone. The handshake now comes first.
- **A leader cut off from every cell** would have declared all builds lost after a lease, though they were running
  and it had nowhere to retry them. A 13 s cut in a fault run came within about a second of that. It now waits until
  some cell answers.
- **Rotating shards on a retry** did not move a hung shard to another machine, because machines also take turns and
  the two rotations cancelled. Workers are sorted first.

## The rules in 0.2.0

- Builds are served by priority. A build gets all of its workers or none.
- Its shards go to as few machines as possible, so losing a tenth of the machines loses about a tenth of the builds.
- Machines take turns, which puts neighbours in the chain on different ones.
- Copies of one tree go to different machines. A second copy waits for another machine, and lets later builds pass meanwhile.
- A retry waits for a machine other than one where it hung or was lost, or whose last three builds went wrong.
  If the other machines could never hold it, it runs anyway.

| event | result |
| --- | --- |
| No leader, or no store quorum | Jobs run on. A worker keeps its result, and takes no other shard, until the result is stored. |
| A cell dies | Its workers move to the other cells at once, with their jobs. Idle ones return within a minute of its restart. |
| A cell freezes or is cut off | The same, after 4 to 5 s of silence. |
| The leader reaches other cells but not this one | The cell sends its workers away. |
| The leader reaches no cell | Merging pauses for lack of workers. Jobs run on, and are taken up again later. |
| A worker reaches no cell for 10 s | It kills its job. Run two cells or more. |
| A worker dies | The build is lost after 2.5 s. |
| A worker freezes or is cut off | The build is lost after about 10 s. |
| A worker does not accept its shard | The build goes to other workers, and is not lost. |

## Splitting the scheduler

One class placed builds, reconciled workers, adopted the last leader's offers and fed machine health. It called its listener in the middle of a change, and then entered itself again.
Now `scheduler.py` keeps the queue, `choice.py` picks workers and changes nothing, and `reconciler.py` follows each placement through three named stages. A change only lists
the workers that it concerns, and they are compared with their placements afterwards.

I did not make the reconciler return its reports as a value, as the core does. The core's answer to `build_started` decides whether results may follow, and the hang limit
is read back after each result. Both would have needed a second round trip in the leader and in the simulator.

The simulator runs this code, so I profiled `tollgate sim field` (seed 1, 11,003 builds, one run each under cProfile). Every figure of the day was the same before and after.

| | calls inside `pool/` | the pool's share of the time |
| --- | --- | --- |
| Before | 3.2 million | 10.4% |
| After | 2.1 million | 8.7% |

Most of the gain is from recounting a machine only when a worker really becomes free or busy, and from not comparing every worker again when a build starts.
