# A fault is classed where its cause is known, and a server's trouble must last

## Problem

An outside review reproduced three faults of 0.2.0, all from deciding blame too early or not at all.

- A worker counted every exception but `Unavailable` against the change, with no traceback. A bug in the gate could fail a good change.
- A 403 or 404 from an LFS server that lasted 8 s failed a good change, and so did a redirect, or a 404 that the operator's login caused.
- A host that only an unmerged change named, and that answered every fetch with an error or a 503, held the queue without end.

## On the worker

Code that knows a cause raises `TreeFault`, `MachineFault` or `ServerFault` (`packs/faults.py`). Anything else is the machine's fault, and is logged with its
traceback. The price is that a tree which triggers a bug in the worker now stalls the queue, where it used to fail. The one such case that was known, a path of
over 1,000 parts, relied on a recursion limit raised at import. Those walks now keep their own stack.

The review proposed returning an outcome in place of raising. The causes are found many calls below the shard, in threads and behind shared downloads,
so each level would only have passed the value up.

## On the leader

Only the leader hears the server, and only it can read what main needs. So `packs/publish/blame.py` keeps the clock, and the core's rule for
[unbuildable](unbuildable.md) trees is unchanged. The losers were ruled out on paper.

| option | why not |
| --- | --- |
| Count lost builds in the core | It can't tell a host that main needs from one that it does not. Main passes from caches while its own host is down, so a control proves nothing. |
| Time from the first failure to the last | Two outages of 8 s, an hour apart, would count as an hour. At most 20 s between two tries now counts. |
| Never blame a change for the origin's host | A misspelt `../lib.git` would hold the queue for good. |
| Never blame a change for a listed host | With `github.com` listed, any author's typo would do the same. |

A 404 is the hard case, since hosts give it both for a typo and for a login that may not read. On a host that main needs, the leader asks for one of main's
own repositories with the same login, and blames the change only if that works. On a host that is only listed there is no such control, so a refusal gets as
long as an outage. An operator who leaves an expired token there for ten minutes does fail that change, with a verdict that names the file.

The first version took the origin's LFS server for one that main always needs. An independent run then stalled behind one change that added a pointer, on an origin
with no LFS server, where 0.2.0 had failed that change. Main now needs an LFS server only if it has a pointer, and otherwise git is the control for the login.

A commit that a working server lacks is still the change's fault at once. A missing LFS object waits a minute, since a server whose storage is away says the
same. That verdict took 1.8 s before.

## Measured

On a gate from `tollgate up` with two workers, once each, on a busy machine. B is a good change queued behind A.

| A names | A | B |
| --- | --- | --- |
| A real `git daemon` that exports nothing | Failed after 95 s | Merged at 95 s |
| An HTTP host that answers 503 | Failed after 728 s | Merged at 728 s |
| An LFS server that answers 404 for 20 s, and then redirects with 301 | Merged after 21 s, by its first build | |

The time beyond the limit goes to the four aborted builds that the core requires, and to the pauses between retries, which grow.

## Ten minutes took fourteen

A host that accepted the connection and said nothing failed its change after 14.4 minutes, and a failover began the count again. There were five causes.

| cause | now |
| --- | --- |
| The first try's minute of silence was not counted. | It counts, up to a minute, since it may have been a long download. |
| Each of the aborted builds waited a minute for the host again. | For two minutes after such a verdict, a host gets 2 s to answer a probe. Repeating the verdict unasked was simpler, but would fail a change that is retried just after a repair. |
| Retries slow to 40 s apart, of which 20 counted. | A gap of up to 45 s counts in full. |
| Those aborted builds inherited the slow retries, in the core and in the worker. | Both count aborts apart from the outage's losses. |
| The count was in the leader's memory. | It is saved every two seconds in one row of the store, with the forge's holds. |

On a gate from `tollgate up` with two workers, once each. In the last two the leader was killed after five minutes.

| the host | failed the change before | now |
| --- | --- | --- |
| Refuses | 95 s | 67 s |
| Answers 503 | 728 s | 618 s |
| Is silent | 864 s | 684 s |

A silent host still costs the try during which the limit passes, and here also the one that the failover cut short.

A record would have served too, but would add an event every few seconds that decides nothing. The row holds seconds, and not times, so no two clocks are compared.

## Left open

- A change's first LFS pointer holds the queue, as a named stall, if the origin's host has no web server at all. That looks like an outage.
- A host that sends data for ever, however slowly, is neither down nor refusing.
