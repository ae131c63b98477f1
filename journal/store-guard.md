# The guard around etcd

## The problem

Raft assumes that a member remembers what it acknowledged. An outside study reported that plain etcd loses writes to an
old or empty disk (224 of 564 in one round: its figure, not mine), and sketched a protocol. I reproduced the loss first.
One member is paused, all three are killed, a second returns on a bad disk beside the one that is behind, and the third
returns last. With 10 rounds of each:

| disk | plain etcd | guarded |
| --- | --- | --- |
| old | lost 4,582 of 20,808, in every round | lost 0 of 4,058 |
| empty | lost 4,273 of 19,599, in every round | lost 0 of 3,667 |

The guarded store acknowledges fewer because it pauses while the third member is away, and because plain etcd's rounds
have fixed waits during which the writers run.

## Who carries the traffic

etcd's ports must not be open to whoever can reach them, and on one machine that includes the jobs. I weighed three ways
and built only the last.

| option | why not, or why |
| --- | --- |
| etcd's users and passwords | They cover the client port only, and are stored in the data that is being distrusted. |
| Client certificates on both ports | Leaves a cluster without TLS open, and needs a second kind of credential with its own rotation. |
| etcd on Unix sockets, with the guard carrying everything | One port, and the token and TLS that every role has. It puts Python in Raft's path. |

The cost is latency. That study gives 2 ms for a fenced write on plain etcd. Through the guards I measured 3.8 ms on a
quiet machine (the mean of 200), and medians of 5 to 11 ms on a loaded one. The target for an acknowledgement is 1 s.

It paid for itself twice. Peers are known to etcd by name, so an address changes with no change of membership. And the
guard can run etcd cut off from the others. Its protocol has each guard publish its log's last term and index, which meant
a parser for etcd's WAL, with its checksums and its rules for torn writes. Instead etcd loads the disk itself, and the
guard reads the position from Raft's start-up line. So what is compared is exactly what Raft will use after a power loss,
and an unreadable disk is whatever etcd can't read. If a later etcd drops that line, the member stays `loading`: it
fails closed.

## What went wrong

- **Stale socket.** The first kill-all round never came back: etcd does not remove a dead client socket. All three
  guards took the failure for a damaged disk. They paused and touched nothing, though all had `--init`, because a
  damaged disk never counts as an empty one.
- **A lost barrier.** Sent just as etcd's leader died, it hung for its whole 5 s. It now goes through the same hedged
  client as every other request.
- **Hedging that fed on itself.** A snapshot failed once on a crowded machine, with "no answer" from all three members.
  Each 512 KiB chunk was sent again every half second, and the copies slowed the first. With 32 busy loops on the
  store's 4 cores, 20 such writes took 132 requests and a median of 3.1-4.1 s, and 7 failed. Large parts of snapshots
  and of the archive now get 20 s, and are sent again after 2.5 s. In alternate runs, 50 took 51 requests and 1.0-1.2 s,
  and none failed. Appends keep their 4 s, since their failure is what shows a lost quorum.
- **A lost greeting.** Some members served only 6.4 s after they were let in. etcd's first proposal had been dropped,
  probably because the others did not yet carry the new member's traffic, and etcd retries it slowly. A member now
  waits until both others report its nonce.
- **That wait closes a hole too.** By reasoning, not from a failure: if a replaced machine is still running, the "other
  two" could commit the barrier with its help. Each tunnel now belongs to one start of each of its ends. Two live
  machines behind one name that resolves to either are still unsafe, so the manual says to stop the old one first.
- **Impatience.** With a million rows just restored, the two best members were let in before they could serve, gave up
  after 8 s, and loaded again: 61 s to restart. A member now reports only when etcd has finished loading, and patience
  starts at 20 s and doubles.
- **Trusting `dbSizeInUse`.** My first upkeep defragmented only once that figure had fallen. In a store stopped by its
  quota that never happened, and the test hung. The guard now compacts and defragments, and judges by the file's size.
- **One unexplained death.** In the first random run a guard process ended with nothing in its log, on a machine shared
  with other fault tests. The rig did not keep its exit status, and now does. The same seed then passed, and so did
  200 more rounds.

## Can the check fail?

The random benchmark mixes kills, kill-alls, pauses, one-way cuts and one bad disk a round. With the rule changed to
restart the two *worst* logs, it lost 327 of 12,430 writes in 15 rounds. Unchanged, it has lost none.

## Not shown here

A kill keeps the page cache, so the loss of unsynced writes is argued, not tested, by these benchmarks. The guard keeps
no state on disk that safety depends on. It syncs the directories that it creates. An etcd follower syncs its log before
it answers, and a log that a power loss has shortened is only a milder case of an old disk.

The guard was written against etcd 3.4, and ran on 3.5 unchanged. etcd's issue 13766 and pull request 14685 describe inconsistency after a crash in early 3.5
releases, and the guard does defragment, so it refuses 3.5.0 to 3.5.5.

## The protocol in 0.2.0

The guard carries all of its etcd's traffic, and carries none after a start until one of these holds:

| when | what happens |
| --- | --- |
| The other two have a quorum | They commit a barrier and swap their leader. Both then hold all that this member may have forgotten. |
| There is no quorum, and all three guards answer | They compare their logs. The best two start, and the third joins as above. |

A member has one port, on which everything but `GET /healthz` needs the `cluster` token. etcd listens only on Unix sockets in the member's
private directory. One row, or one append, holds at most 4 MiB.
