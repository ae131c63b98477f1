# `down` missed the nodes of an interrupted `up`

**Found by** an independent, model-run tester of the runbook.

**How it showed.** After a SIGHUP while `up` started the nodes, `down` said "Stopped" and the gate went on merging.

**Cause.** The nodes began before their pids were in `cluster.json`, and only SIGINT reached the code that wrote them.

**Fix.** A forked node waits for a byte on a pipe, which `up` writes once the pids are on record. If `up` dies or can't write the file, the pipe closes and the node ends. `up` and `down` also find nodes that the file does not know, by the log that they write to. `down` goes on past a process that it can't stop, and names it. On a full disk, where a later tester saw it exit 1, it now succeeds.

**Test.** `test_nodes_that_up_did_not_live_to_record_never_begin` and `test_down_stops_nodes_that_cluster_json_does_not_know`.

**Cost.** One more pass over the process table for each `up` and `down`. Not measured.

**What else was tried or weighed.** Handling more signals would leave SIGKILL and a full disk. The search by log alone would miss nodes that the launcher forks after `down` has looked.
