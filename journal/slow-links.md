# The log and snapshots on a slow or lossy link

## The problem

An independent, model-run tester put three sites 80 ms apart, on links that lose 3% of their packets. The leader kept merging. After one restart, 16 terms began and ended in 90 s, and nothing landed.
That script gave the same figures here.

By Mathis's formula such a link carries about 130 KB/s on one connection. The log since the last snapshot had 0.9 MB, which is 1.2 MB in etcd's base64, so one copy needs 9 s. Four things stood in its way.

- Up to 5,000 records came in one request, and a request had 4 s whatever its size.
- A request with no whole answer after half a second was sent again, so up to eight copies shared the links.
- A failed read ended the term, and the next term began from nothing.
- Snapshots moved in chunks of 512 KiB, and so did large appends. Each needs over 5 s there, and the lease of 2 s is renewed behind it in etcd's log.

## Options

Each figure is the time from the restart to the next landing in that script, on a machine whose load was about twice its cores.

| Option | Result |
| --- | --- |
| Release 0.4.0 | Nothing in 90 s, and 16 terms |
| Pages of 500 records or more, kept between terms | Nothing in 90 s, twice. These records were so large that 500 were nearly the whole log. |
| Pages that start at 100 records and double, kept between terms | 22.3 s and two terms, in one run |
| An answer has time for as long as it keeps coming, and its member is not asked again meanwhile | 16.3 and 16.7 s |
| **Both** | 16.6 and 18.7 s. At 2 Mbit/s with no loss, 10.2 s. With 4,900 queued changes and a snapshot, 16.4 s. |
| A longer fixed limit, with a later hedge | Not built. Any limit is too short for some link, and a frozen member would delay every takeover by the hedge. |
| Standbys follow the log | Not built. It would hide the transfer, but a restart of all coordinators would still need the above. See [failover](failover.md). |
| The second member sends only a digest | Not built. It would about halve the time, but changes what the guards speak. |

Time alone is enough for a link that is only slow. Pieces are for a link that breaks, and for writes, whose progress the sender can't see. So the gate has both.
Of the 17 s, the transfer needs at least 9, and the script itself waits 2.

## What was built

- A reply must begin in time, and may then be silent for 4 s at most (`store/etcd.py`). A write gets one more second for each 32 KiB.
- Reads start small and double (`store/stride.py`). Writes start at 64 KiB, and double up to 512 KiB only while they take under half a second.
- A coordinator keeps the records and chunks that it has fetched. A save that broke off is repeated with the same bytes, and skips the chunks that are written. That holds only within a term, since another leader may have used the slot.

It keeps bytes and not a half-built state, because a term changes its state at once, and may end before it has stored anything.

## Wrong guesses

- **Writes of a fixed 64 KiB** seemed harmless on a quick link. A burst of 12 MB took 3.9 to 6.7 s in place of 1.6 to 3.1 s, so they now grow.
- **Reads that shrink when they are slow** were written first. That takes distance for narrowness: with a round trip of 2 s, no page would ever grow. Reads now start small again only after a failure.
- **Fetched records stay true** only while the store does not go back, as it can with old disks. The last kept record is now read again, and must be equal.
- **With 1 s each way, only the leader was thought to suffer.** A standby could not reach the store at all. A new connection took 2 s and its answer 2 s more, and the call that gave up closed it. After a slow call, the next now has 4 s more.

## Cost

On three etcd members on loopback, in three alternating runs on that busy machine:

| | 0.4.0 | Now |
| --- | --- | --- |
| Append 200,000 records at once | 0.94 to 1.15 s | 1.01 to 1.15 s |
| Load and apply them | 1.8 to 2.4 s | 2.3 to 2.8 s |
| Save a snapshot of 5 MiB | 0.41 to 0.47 s | 0.48 to 0.53 s |
| Load it | 0.22 to 0.27 s | 0.24 to 0.32 s |

A coordinator holds the last snapshot that it read, compressed, and the records after it. During an outage of the store, each call after the first fails in 8 s in place of 4.
