# A leader with a full disk, or that nobody could connect to, kept leading

**Found by** an independent, model-run tester of the cluster under faults.

**How it showed.** Every approval got 503 for as long as the trouble lasted, with two healthy standbys beside it. `status` said "merging yes", and every `/healthz` was 200.

**Cause.** The leader judged itself by its outgoing links alone, and its probe was a fetch that writes nothing while main stands still. A standby took a lease in the store for a working leader.

**Fix.** Each coordinator tries a small write to its folder every second (`runtime/disk_watch.py`), and each standby asks the leader's `/healthz` and passes the answer on. A leader whose disk fails, or that no
answering standby can connect to, makes way under the [same rule](../making-way.md) as one that is cut off. A coordinator with a bad disk waits a lease before it campaigns, so that another goes first.

**Tests.** `test_a_leader_with_a_full_disk_makes_way_only_for_one_with_room` and `test_a_leader_that_no_standby_can_connect_to_makes_way`.

**Cost.** One request a second from each standby. A standby's `/healthz` is now 503 for a moment when its leader dies.

**What is left.** A disk with over 16 MiB free that still can't take one large pack passes the test. The leader then stays, and only the refused approval quotes git's error.
An independent, model-run tester of this fix showed that with 25 MiB free and a commit of 40 MB, and it is a known issue.

**Two more ways, from that tester.** A leader that only the cells could not connect to stayed. A cell in that state now lists the coordinators that it can't connect to, and they fail the test of fitness
(`test_a_leader_that_no_cell_can_connect_to_makes_way`). A leader whose large packets to the origin were lost could fetch but not push, and stayed too. The test's fetch now sends a request of several packets.
That one has no test in the suite, since it needs a packet filter. It was checked with the tester's script.
