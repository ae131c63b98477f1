# The store, read against its manuals

## What was read

- etcd: the maintenance guide (3.4); API guarantees, system limits, tuning and the key-value part of the API overview
  (3.5); the change log from 3.4.6 to 3.4.21. The later stale-read fix is from other projects' summaries of the change logs.
- SQLite: implementation limits, transactions, write-ahead logging from section 3, and "How To Corrupt" up to syncing.

## Faults

Each has a test that the old code fails.

| the manual says | the store did | now |
| --- | --- | --- |
| Before 3.4.42, 3.5.28 and 3.6.9, a member that was paused can serve a stale read. | Checked the fence for an answer by a read, and picked the snapshot's free slot by one. | The check goes through the log. A client refuses an answer with a lower revision than one it has had. I did not provoke etcd's bug: the test scripts it. |
| The gateway's replies may exceed gRPC's default size only since 3.4.17. Reads pass a full quota since 3.4.20. | Accepted 3.4.16, where reading 5 MB of log failed. So a large gate could not have started. | Needs 3.4.20. |
| One member's NOSPACE alarm stops all three. | Each guard cleared its own, so a dead member's stayed for good. | A guard with room clears them all. |
| The quota counts history. | Waited 15 minutes after a defragmentation that left the file over 80%, even when out of space. | Tries again after 5% of growth. |
| A read at a compacted revision fails for good. | Would repeat it for a minute, and then blame the quorum. | The backup stops at once, and says why. |
| Large requests delay the others. | Put a whole snapshot in one page of a backup. | Pages are sized by the kind of row. |
| SQLite's behaviour is undefined if its file is unlinked. | Acknowledged writes into a deleted file. | Each request checks the name. |
| SQLite follows symbolic links. | Named its own lock after the link, so two writers could miss each other's. | Follows them too. |

Two more came from reading the code. A member with a full disk made the other two swap leaders 12 times in 10 s, since
each try to rejoin does that: it now backs off. And a backup checked for a restore before it fixed its moment, not at it.

No fault: transactions have at most 121 operations of etcd's 128, and statements 120 variables of SQLite's 999 or more.
etcd's leases are not used. Omitted fields, empty ranges and "too many requests" are handled. SQLite syncs each commit,
waits when busy, and survives a write that the disk refuses. A backup holds up its checkpoints, so the WAL grows by what
is written meanwhile.

Left alone: 3.4.38 fixes a corruption when a member defragments while it takes in a snapshot. A guard defragments only
a member that is in the quorum, which makes that unlikely, not impossible. No build of 3.6 was at hand.

## What starves the lease

A run with 30,000 workers had a failover that no fault caused. I expected the snapshots to be why. They are not:
under `experiments/store_busy.py` the old code's longest gap between renewals was 0.66 s, defragmentations included
(three runs, with snapshots of 25 MiB).

What does it is a slow event loop in the leader. A renewal took some eight turns of the loop, and the next began only
after it. On SQLite it also queued behind every look-up, turn by turn. With 200 ms of other work in each turn and 20
look-ups under way (`--turn-ms 200 --readers 20 --seconds 19`, on one core, three runs of each, alternately):

| longest gap | old | renewals on a timer, and SQLite's requests not waiting for replies |
| --- | --- | --- |
| etcd | 1.81-1.82 s | 0.86-0.95 s |
| SQLite | 14.1 s | 1.38-1.43 s |

That fits the failover, which came at a load average near 90, but does not prove its cause.

| other option | why not |
| --- | --- |
| Renew from a thread | A leader whose loop hangs would keep the lease. Not built. |
| Renew with each append | Appends take as many turns. Not built. |
| A longer lease until a new leader's first append | Decoding a made-up state of 117 MB blocked the loop for 0.8 s. Built, and dropped once the coordinator decoded in slices. |

Still open: with data at 80% of the quota, the benchmark fills the rest during the first compaction, and the store stops
for 15 to 16 s (two runs with the 15-minute wait, and one without). The manual says to stay under 60%.

## Would a test notice a missing check?

With the list in `tests/mutations/store.py`, `python -m tests.mutations` removes each of 91 checks in turn. I ran each removal against the test files of its module
only. Five checks are new. Of the other 86, 27 could be removed with no test noticing. Among them were the barrier before
a member rejoins, the serial that stops late archive writes, `synchronous = FULL`, and a restore's wait for the lease.
The serial's test replayed all the writes in order, which ends in the right state without it. All 91 are now noticed.
