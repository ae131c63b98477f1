# Overload is no fault

## Problem

The leader renews its 2 s lease on the loop that does all its work. An outside study found steps of 8.7 s, and saw a leader resign for
"taking no connections" in a burst of 6,600 approvals. Its successor gets the same load, and starts cold.
[Work per event](work-per-event.md) tells how the steps were shortened. This entry is about the rest of the loop.

## The lease

| Option | Why, or why not |
| --- | --- |
| A longer lease | Every real failover takes that much longer. |
| Only short turns | One unforeseen long turn still deposes the leader. |
| A thread that always renews | A loop that hangs on a disk would lead for ever. |
| **A thread that renews while the loop's thread is using the processor, for up to 15 leases** | A killed, paused or blocked leader is replaced as quickly as before. One that spins is replaced after 30 s, not 2. It costs a second connection to the store. |

## "Takes no connections"

We guessed that long turns were the cause. In a burst of 7,000 approvals, a health check on a new connection waited 12 s, while no turn took
over 0.25 s. The cause is that uvloop accepts one connection a turn: 500 waiting connections took it 501 turns, and asyncio's own loop 4.

That made overload feed itself. A caller gave up all its requests when one probe took over a second, and its thousands of new connections
then kept every later probe waiting. We tried 32 listeners on one socket, and a caller that waits 10 s once every coordinator has been slow.
These are single runs of `python -m benchmarks.leader_turns`, on cores whose other load varied widely.

| | 10,000 approvals at 100 a second | 7,000 at once |
| --- | --- | --- |
| Neither | Stuck at 2,773, under `wide` | Acknowledged in 36 s, and in 72 s. The longest health checks took 12 and 4 s. |
| Only the listeners | Not run | 108 s, with a longest check of 1.1 s, and about 170 s on busier cores |
| Only the patient caller | Finished under `wide`, with a longest check of 7.8 s. Stuck at 3,666 under `scouted`. | Not run |
| **Both** | Finished under `scouted`, with a longest check of 0.38 s | Not run |

We took the listeners out after the second row, and put them back after the third. Nothing limits the approvals in hand below 20,000, so a
burst may still be answered more slowly than it could be.

The contest for leadership allows for load too. A loop that has worked for half of three seconds is swamped, and a peer then needs a lead of
five minutes. A refusal by the origin, or a full disk, is not excused. Our one burst on the earlier code did not make the leader resign,
though a health check waited 19 s, so this rule is shown only by `tests/coordinator/test_making_way.py`.

The pool needed no change. It counts time in its own ticks, so a long turn runs no worker's lease out.

## Take-over, snapshots and garbage

These are for a state from `target` with 6,207 queued, 160,611 candidates and as many records after the snapshot, which is the most that
there can be. They are processor seconds of single runs, with the store in memory, so fetching comes on top.

| | Before | Now |
| --- | --- | --- |
| A new leader gets its state | 1.7 | 0.01, since a standby follows the records |
| Freeing the copy from which a snapshot was made | 0.19 in one turn | 0.03 a turn |
| Collecting garbage | 0.15 in one turn, every ten minutes | Only among the last half second's objects. A leader with over 1,000 queued collects all once in six hours. At first that also kept every ended term's state, so a term's end now collects all too. |

[An earlier entry](failover.md) chose not to follow the log, when the load took 0.2 s. The cases that it feared all come to one check: the
store must still have the last record that the copy got, byte for byte. If not, the copy is dropped, and the state is loaded as before.
It costs each standby the memory of a state, and the store one more read of each record for each standby.

Effects are carried out a hundred at a time, and changes are archived a hundred at a time.

## On a real leader

`benchmarks/leader_turns.py` queues 10,000 changes on 8,000 workers with etcd, voids the chain, and kills the leader. A sampler that was
added to a copy of the source timed each turn of the loop, in processor seconds. A turn took up to three times as long by the clock.

| Code and policy | Turns over 0.1 s | Longest | What it was |
| --- | --- | --- | --- |
| Before this entry, under the earlier `scouted`, with 9,500 | 147 | 0.38 | The policy's round |
| `wide`, stuck as above | 150 | 0.70 | The assembler walked the whole chain for each abandoned build, and never yielded |
| `wide`, once that was fixed | 14 | 0.15 | Admissions, planning and reads in one turn |
| The present `scouted`, with both changes above | 10 | 0.17 | The sweep of pins, with merges |

The leader kept its term in all of them. In the last two runs that finished, a new one answered 2.3 s after the kill, against 3.5 s before.
So the aim of 0.1 s is nearly met, but not quite: each task takes a short turn, and several may share one pass of the loop.

The sampler is now part of the benchmark, in `benchmarks/turn_meter`. It times the standbys too. These are single runs, each with the whole cluster on three shared cores. The last three had far more competition for them.

| Code | Turns over 0.1 s | Longest | Outcome |
| --- | --- | --- | --- |
| cb025d02 | 3 | 0.125 | Finished with 9,887 queued. All three read and checked every pin at once. The longest turn of another kind took 0.087 s. |
| 5a32f1c9, which does that in several turns | 0 | 0.087 | Stuck at 3,002 approvals, until the driver's connection timed out |
| 386a7485 | 5 | 0.112 | The same, at about 3,300 |
| 386a7485, at 60 approvals a second on 3,000 workers | 20 | 1.6, collecting garbage | Stopped at 7,039 approvals, after nearly five minutes. The next longest turns, of 0.3 to 0.4 s, were piled-up requests and garbage. |

So the aim is not shown to be met. We did not find out whether the later runs stuck for want of cores, or by a change to the code.

Two more single runs had the whole cluster on four shared cores.

| Code and load | Turns over 0.1 s | Longest | Outcome |
| --- | --- | --- | --- |
| cd71098f, 100 approvals a second | 15 | 0.161 | Finished with 9,877 queued. Three of the five longest were a standby that forwarded a crowd of requests, and one collected garbage. The driver showed 2,835 queued for about 40 s while 2,000 more were acknowledged, since it gives a status only 2 s. |
| A draft that lets 40 requests go on in each pass, and collects garbage sooner, at 150 a second | 1 | 0.100 | The driver saw no acknowledgement after 2,364, until its own connections timed out. The leader kept its term and logged no warning. |

**The stall was the benchmark's.** In a third run, at 250 a second, the driver stood at 262 acknowledged while `curl` saw the queue grow from 1,460 to 1,806. Nine in ten samples of the driver were in sending requests, a third in connecting, and 28,510 closed connections lingered, against 28,232 local ports. It kept every late approval open, and each connected anew when it ran out of time.
The driver now keeps 1,000 open at most, and counts the others' wait as the gate's. We had guessed at a fault in admission. The draft was kept, as `thin_out` in `runtime/turns.py` and in `coordinator/main.py`. Its two parts were not timed apart.

With 9,666 queued at 150 approvals a second, the longest turn of any coordinator took 0.153 s, and 15 took over 0.1 s, so the aim is still missed. That is one run of `python -m benchmarks.leader_turns`, on four shared cores.
The five longest turns of its first 8,000 approvals were each a sum of several tasks' steps of 0.01 to 0.06 s: collecting garbage, planning, admitting and merging. So the floor is about 0.06 s, if those never shared a pass. That was not tried.
