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

They have yet to be measured.
