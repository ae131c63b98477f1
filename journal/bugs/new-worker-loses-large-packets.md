# Workers stayed on a cell whose way to them lost large packets

**Found by** an independent, model-run tester of the operator's tools, as a lead beside [the same loss between a cell and the leader](091-sick-cell-keeps-workers.md).

**How it showed.** The beats of a worker are small, so it stayed attached, and the cell saw nothing wrong. No tree could reach the worker, although another cell would have served it.

**Cause.** Only a cell could start a move, and a worker's look at a cell's `/healthz` was a single packet each way.

**Fix.** That look now carries 4,000 bytes each way. A worker also takes it of its own cell every three leases, and without an answer moves to a cell that gives one. For the same reason it no longer goes home to such a cell.

**Test.** `test_a_worker_leaves_a_cell_if_large_packets_are_lost_on_the_way_to_it`, which timed out before the fix.

**Cost.** By arithmetic, 3,000 workers make 100 more requests a second over all cells, of 8 kB each. A move takes about 40 s with the default lease, and the builds placed there meanwhile may be lost and run again.

**Dropped unbuilt.** Moving after a failed download would cost nothing at rest, but a download of a tree may rightly be silent for five minutes.
