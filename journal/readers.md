# Readers share answers, and take turns

## Problem

An outside study opened 2,600 front pages on a gate with 10,000 queued changes. An acknowledgement took 27 s at the median, and 63% of reads failed. A page made six uncached requests, which cost the leader 47 ms and 0.5 MB. Standbys only forwarded them. Those figures were not measured here.

Only the front page may be stale. Any other read must reflect every earlier answer, since a script that withdraws a change and then reads it relies on that.

## Design

1. **One overview.** `GET /v1/overview` has all six parts. Each coordinator keeps its last copy for half a second, compressed once. The 600 squares of the chain carry only the fields that they show. On the benchmark's queue, whose titles are all alike, it is 8 KB. The copy is made by the same guarded queries as before, so it shows no ending that a restore could undo.
2. **Like reads share an answer, and stay fresh.** A reader never joins a read that is under way, since that one may have begun before an answer that the reader has seen. It joins the next one. This covers the status, and any script that polls the lists.
3. **A crowd takes turns.** With over 16 reads under way, the leader charges each read the CPU time of its own steps, against four budgets: 20% for HTTP itself, 10% for the status and overview, 15% for reads of one thing, and 15% for lists and searches. A read that would wait over 10 s gets 503. Approvals and other writes pass no budget.
4. **Pages leave a crowded leader.** It marks its replies, and a page then takes its overviews from a standby. If the browser can't reach one, it stays, and tries again in a minute.

## Options that were not built

- **An ETag,** as the study suggested. The overview holds expected times, which change each second, so it would never match.
- **A redirect to a standby.** Browsers drop the `Authorization` header on a redirect to another origin.
- **Always reading from a standby.** Behind a load balancer, every page would make requests that fail, to save a quiet leader nothing.
- **A quota at all times.** `audit` reads the whole record through the API, and would take six times as long on an idle gate.
- **A limit on the number of reads under way.** Sixteen searches in one turn of the loop would hold up each of an approval's many turns.
- **Standbys that forward with the cluster's token.** A 0.4.0 leader would refuse it during an upgrade. A shared read goes with its first reader's token, and if the leader refuses that, each reader asks alone.

## Results

`python -m benchmarks.readers`: three coordinators on etcd, 10,000 queued, 2,600 readers, and three approvals a second. Each cell is one run of 45 or 90 approvals, so its p99 is its worst. The machine has 32 cores, and was shared.

| Readers | Acknowledgement p50 / p99, s, at a load of 10 to 25 | At a load of 50 to 70 | The leader's cores | Reads refused |
| --- | --- | --- | --- | --- |
| None | 0.34 / 0.44 | 0.78 / 1.12 | 0.12 to 0.14 | |
| Front pages | 0.37 / 0.48 | 0.56 / 1.29 | 0.24 to 0.27 | 0 of 139,309 |
| The same, all opened at the leader | | 1.12 / 1.64 | 0.20 | 0 |
| A change's page each | 0.53 / 0.88 | 0.96 / 1.62 | 0.52 to 0.68 | 0 |
| `approve --wait` | 0.38 / 0.48 | 0.37 / 0.49 | 0.57 to 0.64 | 0 |
| Scripts that ask for the six old parts | 0.34 / 0.57 | 0.54 / 1.55 | 0.63 | 0 |
| Front pages, each with its own filter | 0.44 / 0.52 | 0.91 / 3.26 | 0.48 to 0.56 | 37% |

Two more runs, with browser tests on the same eight cores, gave 1.0 / 1.9 s for changes' pages and 1.4 / 2.2 s for `--wait`.

The row of scripts shows parts 2 and 3 without the others, and the row of `--wait` part 3 alone. No part was switched off to measure it.

**Searches are the limit.** At first 63% of those requests were refused. Keeping each change's searchable text in a dictionary gained nothing, at 62%, since the time went to walking 10,000 objects. One string with a line for each change, which `str.find` scans, brought it to 37%.
