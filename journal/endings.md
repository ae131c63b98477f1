# The origin keeps every ending

**Partly superseded** by [restores](restores.md) and [shared-pushes](shared-pushes.md). The origin still keeps every ending. A read now shows a change as queued until then, and pins share a landing's push.

## Problem

In 0.1.0 a restore knew only pins and trailers. A missing pin meant "ended somehow", so a failed change came back as withdrawn, and one approved
and failed since the backup gave 404. A pin outlived its withdrawal by up to a poll, so a withdrawn change could land. Those were reported to us.

## Options

| option | finding | |
| --- | --- | --- |
| Push each ending before it is recorded | The queue would wait for a push at each failure, and a row of failures for one each. | Not built |
| Keep the last few endings in the fence's message | Every push sends them all again, and an older backup still loses some. | Not built |
| A tree of endings, pruned by age | With no parent to compare with, git would send the whole tree each time. | Not built |
| Show a change as queued until the origin has its ending | No read waits, but every view needs a second idea of the queue. | Not built |
| **A chain of commits, written by the push that drops the pins. An answer that tells of an ending waits for it.** | That push was made anyway. The queue never waits, and endings that come together share a commit. | Chosen |

The chain hangs from the fence, so it costs no further ref in a push. It is never cut: a limit would bring the 404 back.

While the origin is down, a withdrawal must still work, and it can't also be safe from a restore. At first its answer waited 5 s and then
went out, because we thought that a 503 would keep an admin from withdrawing the very change that the host refuses. That was wrong: the
store can take the withdrawal while the answer is 503. An outside review showed a withdrawal that got 200 and then landed. Now only reads
give up waiting. A new leader does not know what its predecessor saved, so it writes the ending again before it answers 200. Reading the
origin's endings instead would spare that push, at the price of a second way to know the same fact.

A change with neither a pin nor an ending now stays queued behind the pause, since someone may have deleted its pin. Only for a backup of
format 1 does a missing pin still end it, and the audit reports that as a dropped approval.

## A second key

A queued commit that was approved under a second key got 200 from the store alone. After a restore and a withdrawal, repeating that request
made a new change, which landed. The key now gets a pin of its own before it is recorded, just as an approval does. Rewriting the change's
pin was rejected, because a ref that only ever loses pins is what makes an edit from an outdated view safe. Recording first and pushing
afterwards was rejected too: every repeat of a key would then have to ask whether the origin has it.

## Measured

All on a busy 32-core VM. A cluster on etcd was killed under load and restored from a backup 8 s old, three times. Of 128 acknowledged changes,
clients had been told of 61 merged, 57 withdrawn and 7 failed. None of those, nor their 68 deciding builds, differed afterwards.
A withdrawal took 0.07 s at the median and 0.10 s at most. The endings took 53 kB on the origin, or about 400 bytes each.

`benchmarks/origin_load.py --seconds 15` (in commit 332c2bb), alternately, twice each, at a load of 18-29:

| | without endings | with |
| --- | --- | --- |
| Cores of git | 0.25, 0.22 | 0.27, 0.26 |
| Pass to main, p99, s | 2.08, 1.79 | 1.99, 1.81 |
| Acknowledgement, p99, s | 1.64, 1.25 | 1.56, 1.69 |

## Under a pace

At six pushes a minute, pins and landings take turns. A real leader was given 175 approvals at 350 an hour, 4% of them broken, with instant
builds and time sped up 12 times. One run each, in seconds of real life:

| | acknowledgement, p99 | approval to verdict, p50 | p99 | most pushes in a minute |
| --- | --- | --- | --- | --- |
| No pace | 1.6 | 2.0 | 2.9 | 26 |
| A landing is fixed when it is intended | 20.8 | 30.8 | 67.0 | 6 |
| **It is intended anew at its turn, if more has passed** | 20.7 | 23.4 | 45.5 | 6 |

Putting pins and a landing in one push would halve the wait for a turn. It was not built, since a hook that refuses or holds up a push to
main would then hold up approvals too. The pace is kept by each process, so a failover can add a push to one minute.
