# What a restore may believe

**Partly superseded** by [confirmed-restores](confirmed-restores.md) and [format-7](format-7.md). A restored store now waits for an admin, and there is no roll-back.

Outside testers found that restores, take-overs and dry runs could lose endings and orders. [bugs/](bugs) has each, from 051 to 067. This replaces the parts of
[endings.md](endings.md) and [gate-identity.md](gate-identity.md) about reads that give up waiting, and about renumbered pins.

## Decisions

None of the options that lost was built, except where a bug's entry says so.

| question | options | choice |
| --- | --- | --- |
| Two records whose ids clash | Renumber one of them; refuse | Refuse. Ids are in builds, trailers, stacks and clients' hands, and renumbering had reached only pins. |
| A read of an ending that the origin lacks | 503; show it as queued | Queued. A 503 would take `show` and the dashboard away in each outage of the origin. |
| How a new leader knows what may be shown | Ask the origin; a record | A record, since the origin may be down, and an ending must not be hidden once it was shown. |
| A change with no trace after a restore | Withdraw it; hold it | Hold it. Withdrawing would drop approvals that were never taken back. |
| A dry run's second copy of a withdrawal | The store that a restore overwrites; each coordinator's directory | The directory. A store that can still be read seldom needs a restore. |
| A pinned change that a dry run withdraws | Mark the fence; refuse; in force but unconfirmed | Unconfirmed. A mark is a write to the origin, and after a refusal the change would land when the gate goes live. |
| Where orders go | A ref of their own; the fence | The fence, whose lease already stops an old leader. |
| Indexes after a restore | A gap in the log; a gap from the clock; an offset | An offset. A leader stores records before it has read the origin, and only an offset can renumber those. |

## Measured

One gate on etcd with a local origin, on an otherwise idle 32-core machine. Each figure is the median of 20 requests, in ms, for three runs of each commit in turn.
The commits were 62a87ff and 17724f3, which differ in some other fixes too.

| request | before | after |
| --- | --- | --- |
| Pause | 10, 13, 9 | 78, 80, 84 |
| Promote | 19, 23, 17 | 102, 102, 110 |
| Drain | 25, 34, 18 | 104, 100, 107 |
| Approve | 137, 140, 120 | 154, 138, 135 |
| Withdraw | 162, 123, 99 | 121, 110, 135 |
| 100 events | 19, 23, 14 | 23, 23, 25 |

A dry run's second copies, and a resume that waits for the origin, were measured in the same way on SQLite, between 04d1c98 and 0d2d7f9. Those differ in other fixes too.

| request | before | after |
| --- | --- | --- |
| Approve, in a dry run | 63, 58, 54 | 68, 69, 61 |
| Withdraw, in a dry run | 4, 3, 4 | 4, 8, 4 |
| Resume | 4, 4, 4 | 83, 80, 78 |
| Approve | 127, 122, 119 | 117, 123, 115 |
| Withdraw | 94, 85, 90 | 95, 99, 90 |

## Checked

`tests/upgrade/rolling.py` upgraded a live queue from 0.1.0, 0.2.0, 0.3.0 and 04d1c98, each on SQLite and on etcd, and rolled back to the last three. Every verdict was right.

`tests/coordinator/test_random_restores.py` was run on about 135 seeds. Eight stalled because its fake pool never reported a restored backup's builds as lost.
One found a real fault in the orders, which is in [their entry](bugs/061-orders-lost-in-restore.md).

## A third witness

The store and the origin can go back together, and then agree with each other. So each coordinator now notes how far it saw the record get, as [bug 217](bugs/217-store-and-refs-go-back.md) tells. A pause is also [confirmed only once the origin has it](bugs/216-restore-loses-pause-or-failure.md).
