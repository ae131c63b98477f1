# Every read is bounded

## Problem

In an outside study, one viewer asked for `/v1/events?limit=10000` 300 times at once, and the store's three members grew from 0.4 to 42 GB. [Readers took turns](readers.md), but only for the leader's CPU time, which is charged afterwards. Nothing limited what they made the store do.

Four things multiplied. A page was 10,000 records of any size, about 5 MB. Any number were read at once. Each was read from two members, and sent again every 0.5 s while it was slow. And a guard went on buffering an answer after its coordinator had given up.

## Design

| Rule | What it bounds |
| --- | --- |
| A page of events stops at 1 MiB, or after 2 s of reading. It is scanned 4 rows first, and then as many as fit in 1 MiB by the size of the last, up to 32. A backup's pages follow the same sizes. | One read of the store: about 1 MiB, and 16 MiB if small rows are followed by 32 full appends |
| No member works on two copies of a scan, or of a read of over four rows. | Repeats |
| Each kind of read has so many places on a coordinator, whether it answers or forwards: 2 for events, 2 for lists of over 100, 8 for other lists, 16 for stories, 32 for logs, 64 for summaries and 128 for the rest. After 10 s in line a read gets 503. | A leader's and a standby's memory, and through them the cells' and the store's |
| A guard passes on 8 scans at a time, and drops those whose caller has gone. | A store that hundreds of gates share |
| Every server sends a large reply in pieces, and holds 128 MiB of them. Then it closes the connection that has stood still longest. | Callers that ask and never read |
| A story stops at 1 MiB of builds. Large replies are compressed in a thread. | The longest turn of the loop |

Writes and small reads are still repeated, since etcd drops requests when its leader changes, and the lease lasts 2 s. A standby that follows the log, and a new leader that loads it, still read 5,000 records at a time. There is one of each, they need all of those records, and 32 rows a round trip would slow a failover on a distant store.

## Options that were not built

- **Cutting a list of changes short by bytes.** A script that adds `limit` to `offset` would skip changes, and not know. Such a page stays whole. At worst its 1,000 changes cover 1,000 commits each, which is about 45 MB (reasoned, not measured), and two are made at a time.
- **A limit in bytes inside etcd.** It has none. A scan for keys alone does not say how large the values are.
- **A second row with each append's size.** That would be exact, but it adds to every write, and old logs lack it.
- **One line for all reads.** A crowd on the events would then keep people from `status`.
- **Refusing new readers when unsent replies fill their room.** A few callers that never read would then bar all others.

## Results

Three coordinators on etcd had 7,000 changes queued, on 4 cores of a shared machine. Each process had a cap of 1.1 GB. 300 readers asked the leader at once, beside two approvals a second. Each row is one run, with the outside study's script.

| | The members' peak, from 0.35 GB | The leader's peak | Slowest acknowledgement | Pages served in 10 s |
| --- | --- | --- | --- | --- |
| 0.6.0, at a load of 25 | 2.9 GB, at which the cap ended members and the quorum was lost | 259 MB | 10.8 s, and one got 503 | Most got "no quorum" |
| Now, at a load of 9 | 0.45 GB over both runs | 212 MB | 0.51 s | 56, and the rest got 503 |
| Again | | 215 MB | 0.38 s | 54 |

`python -m benchmarks.readers --queued 7000 --readers 300 --seconds 20 none events events` spreads the readers over all three coordinators, and has them ask again and again. At a load of about 35, the members' peaks came to 416 MB, from 356. The slowest of 60 acknowledgements took 0.54 and 1.15 s in two runs, and 1.28 s with no readers. About 30% of the reads were served, 2% outlasted the readers' 15 s, and the rest got 503.

No rule was switched off to measure it alone. The suite sends 300 readers to servers that may each grow by 400 MB, which 0.6.0 fails on both stores.

**Cost.** A crowd gets about five full pages a second, since the leader gives lists 15% of its time, and the rest must ask again. A log of one-record appends takes a round trip for every 32.

**A wrong guess.** The first test of unsent replies passed for the wrong reason: Python closed each stalled connection when its writer was collected. Only its neighbour, which expected those connections to live, showed that.

## Bursts over TLS

2,000 approvals at once [got one acknowledgement in 60 s](bugs/new-burst-over-tls-crawls.md), in the same study. Each opened a connection, which had 3 s for its handshake, and was then begun again.

A TLS connection now has 30 s, and a session has 32 handshakes under way with one peer. A probe of `/healthz` waits for none of them. A client has 500 requests under way, and the rest wait without using up their patience. A standby forwards 500 writes, and looks again whether the caller is still there when a write's turn comes.

| 2,000 approvals over TLS, one run each, at a load of 22 to 25 | Acknowledged | All in | Repeats |
| --- | --- | --- | --- |
| The gate's client, at any coordinator | 2,000 | 15 s | 0 |
| The gate's client, at a standby | 2,000 | 12 s | 0 |
| A client with no limits, spread over all three. This shows the standbys' part alone. | 2,000 | 22 s | 0 |

Two runs of 0.6.0 here gave no figure, since the study's script crashed.

**Cost.** aiohttp times a connection and its handshake together. So over TLS, a host that drops packets is given up after 30 s, and not 3. Probes, hedges and the election notice it sooner, as they must for a frozen peer. The socket option `TCP_SYNCNT` would time the two apart, but only on Linux, and by rules that differ between kernels. The numbers 32 and 500 were not tuned.
