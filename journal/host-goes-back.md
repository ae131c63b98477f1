# A git host that lags or goes back

## Problem

Release 0.4.0 believed every fetch. Independent, model-run testers showed two ways in which that fails.

- With fetches 2.5 s behind pushes, the leader saw its own previous fence, took that for tampering, and pushed a new one. That gave the replica more to copy, so [nothing merged](bugs/124-lagging-fetches.md).
- After a failover to a replica that lacked two landings, the gate saw a forced push. [Two changes read `merged` and were not on main](bugs/121-host-loses-merges.md), and `audit` passed.

In one fetch the two look alike. A third thing does too: a replica that copies refs one by one may show the new fence with the old main, which is just what a forced push leaves.

## Telling a stale read from a true one

The gate combines the last option with the second. The others were rejected by reasoning, and none was timed alone.

| option | why, or why not |
| --- | --- |
| Take a fetch that shows an earlier fence of ours for stale, for ever | A real set-back would never be mended, and it says nothing of a torn read. |
| Wait a bounded time, and then repair under a lease | Safe, since the lease fails if the read was stale. Alone, it costs the whole lag after each landing, and a pause and a refused push whenever the lag is longer than the bound. It also can't tell a torn read from a forced push. |
| Repair at once with a real push, and read its lease's answer | Each repair is a new fence to copy, and spends a turn of `pushes_per_minute`. |
| Ask with `git push --dry-run` | A push is shown the primary's refs, or no lease could ever hold. It sends nothing and runs no hook. |

The gate asks first, in `git/origin/replicas.py`. A fetch that shows what the leader already knows costs nothing more. Any other is compared with the primary:

| the primary has | the leader |
| --- | --- |
| what the leader knows | ignores the fetch, and lands on without waiting |
| what the fetch showed | believes it. If that is an older fence, it first waits 5 s, in case the list for pushes lags too, and the repair's lease has the last word. |
| something else | believes a main that has only gained commits, and otherwise waits |

Pins can only be fetched, so a new leader waits until a fetch shows its own fence. If that takes over 5 s it says so, and does not move the fence again.

## Telling a lost push from a forced one

A new leader does not know which fence its predecessor wrote last.

| option | why, or why not |
| --- | --- |
| Store each fence's id | One more record for each push, and a gap between the push and that record. |
| Compare the record's newest commit of endings with the fence's | A landing that a new leader settles is on record before that commit is. |
| Ask whether the fence has the endings of the changes that main lacks | A landing's ending travels in the same push as its commit. A forced push leaves the ending, and a host that goes back loses both. It needs nothing new in the store. |

The last was chosen, in `coordinator/landing/lost_merges.py`. A leader that saw its own fence replaced knows that directly, which also covers a lost push from outside.

The order of the repair makes a crash harmless. The leader moves the fence, which stops older pushes and shows that the set-back was real. It then puts main back, or stores the pause. Only after that does it write the lost endings
and pins again, so the evidence lasts until it has been acted on.

## What is put back

Main is pushed forward to the very commit on record, if it still lies between where the origin's fence left it and that commit. Landing the changes anew would give new commits, and break every clone that had fetched the old ones.

Otherwise the gate pauses and names the changes. It does not merge the two histories, since no build has passed on that tree. It pushes the lost tip to `@lost/`, because a mirror may be deleted at any time.
If the fence is gone altogether, nothing is pushed: that is what a `git push --mirror` leaves, and its purpose may be to purge a secret.

A forced push is still never undone and pauses nothing. But the changes that it takes off main are now named too, since a failover to a replica that had copied the fence and not main can't be told from one.

## Traps

These were found by reading, before any test failed.

- The search for lost changes can't stop at the newest landing that main holds. After failing back and over again, main holds a later landing and lacks earlier ones. It stops only at one that main has had all along, and that was not promoted.
- The check of a host fetched its probe once, so `up` would have refused a lagging host for hiding refs. It now waits up to 15 s.
- `git push && tollgate approve` would have been told to push first. On a host that has lagged, an approval now waits up to 5 s for its commit.

## Cost

On real processes with three coordinators, on a crowded machine, main was back 3.1 s after the leader was killed and the host failed over together. With a living leader it took 6.9 s. Each was timed once.

- One dry-run push for each new leader, each push from outside, and each poll while fetches lag. On a host that has lagged, one also replaces the fetch that follows each pin.
- A fence that was really set back is repaired 5 s later than before.
- A push from outside that the replica has yet to show is not seen by a verdict. A landing's lease does see it.
- Only the leader's mirror is searched for the lost commits. If the leader and the host fail within one poll of a landing, the gate pauses though another coordinator may have them.
- If a push's reply is lost with the primary, the change is then withdrawn, and the host fails back, main has a withdrawn change. The gate shows a push from outside, and `audit` reports a breach.
