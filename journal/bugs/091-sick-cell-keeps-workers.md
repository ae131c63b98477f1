# A cell that was cut off, or had a full disk, kept its workers

**Found by** independent, model-run testers of the cluster under faults and of the workers.

**How it showed.** When a gate machine lost its link to the other two, the workers of its cell stayed there, and the pool lacked them. A cell with a full disk lost every build of its workers, and its `/healthz` was 200.

**Cause.** A cell sent its workers away only if it could itself ask a peer that had a leader, and only for want of a leader. A worker never left a cell that answered.

**Fix.** The decision moved to the worker, which is the one that can tell where it could go. A cell that has been unable to serve for two beats tells its workers so, unless every peer answers that it can't either.
A worker then asks one other cell at each beat, and moves with its job to the first that can serve. A cell can't serve if it has no leader, can't connect to the leader, or can't write.
A cell whose logs hold over a tenth of a full disk deletes the oldest.

**Tests.** `test_workers_leave_a_cell_that_is_cut_off_from_the_leader_and_from_its_peers`, `test_workers_leave_a_cell_that_cannot_write_to_its_disk` and `test_a_full_disk_costs_the_oldest_logs_only_if_logs_fill_it`.

**Cost.** The protocol has one more message. A worker of 0.3.0 can't read it. An independent, model-run tester of this fix showed that such workers then never left a stranded cell in the middle of an upgrade.
So a cell still turns them away if a peer can serve (`test_an_ailing_cell_tells_new_workers_and_turns_away_those_of_the_last_release`).

**Attempts that were dropped.** Shedding whenever a peer is silent would empty every cell during an election with one cell dead, and a worker without a cell kills its job. Having each worker poll its cell would cost 3,000 requests a second at all times.
The first version called any disk with under 16 MiB free full, so the tester's disk of 16 MiB was full from the start. The limit is now the lesser of that and 2% of the disk.

**A link that loses large packets.** An independent, model-run tester of the operator's tools had one cell lose packets of over 1,200 bytes. Its heartbeats and its probe of the leader were small, so it kept its workers, which lost every build.
The probe now carries 4,000 bytes each way (`test_a_cell_whose_link_loses_large_packets_says_that_it_cannot_serve`), which is all that it costs. A link that loses them only between a cell and its workers has [its own fix](new-worker-loses-large-packets.md).

**A second find.** The same tester filled a cell with one pack that was too large for it. The part that had been written stayed in a file with no name, so the disk stayed full after the change was withdrawn.
A pack that breaks off now gives its room back (`test_a_pack_that_breaks_off_gives_its_room_back`).
The tester's script then landed its change and found the disks free, but still failed, since one cell reported its last failure 35 s later. That report lapses after 30 s, and the workers had gone on asking for a while. After 75 s both cells were well.
