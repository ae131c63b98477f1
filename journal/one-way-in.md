# One way into the gate, and one value for a pause

**Partly superseded** by [confirmed-restores](confirmed-restores.md). Events and pauses still work this way. A new leader no longer answers from a store that it has not compared with the origin.

## Problem

An outside review of 0.2.0 counted eight modules that changed the gate, and 13 calls that each had to remember to wake the engine. Whether the
gate might merge was spread over nine fields of the state and several sentences. One sentence meant "never read", "down" or "being read again".
A pause was recorded again whenever its words changed, so 100 workers joining wrote 100 records. The takeover had five booleans, and the lander set one of them.

## Events

| option | finding | |
| --- | --- | --- |
| A class for each event, as in dask | About 20 classes that repeat the signatures of the gate's methods, and a `match` that calls them. Several events have an answer, whose type would be lost. Nothing stores events, since the record is the log. | Not built |
| Let the gate call back whenever it is told something | The core would gain a callback, and callers would still pass the time. | Not built |
| **`Engine.submit(Gate.landed, commits)`, typed with `ParamSpec`** | The method is the event. `submit` passes the time and schedules the step. Readers get a protocol with no events in it. | Chosen |

An event that takes no time goes in as a lambda. Three callers still call `Engine.step` after `submit`, because they need the plan at once:
a verdict must use main as it was just read.

## Pauses

A pause is a kind with its particulars. One table says what each kind stops and which is shown first, and one module has the words. Only a change of kind
is recorded, so the event of a pause keeps the figures from its start, and `status` has the current ones. The stored pauses are kept oldest first, which replaced a flag
for "paused since the restore". Records of format 2 replay unchanged, and only the first line of a snapshot is converted.

A lost quorum is not among the kinds, since the gate can't be stepped then. Another gate's hold is a state of the branch, and reaches the gate as trouble with the origin.

## The branch

We hoped that the states would also say whether the leader may answer. They nearly do. A new leader that can't reach the origin answers
from its store, and one that can reach it makes requests wait a moment. Doubling two states for that was worse than asking whether the origin's pause holds.
Whether the store was restored is now read from the store when it matters, in place of a flag that had to be kept in step with it.

## A restore that paused the gate for ever

A pin says how far the record had got. Pins from before a restore therefore name records that the store will not reach for a long time, and each new leader
took that for another restore. We could have stored the epoch of the last catch-up, but a gate restored under 0.2.0 would lack it. The fence already has the fact:
whoever moved it had compared all older pins. So only pins of the fence's epoch or later count.
