# A leader whose large packets were lost kept leading

**Found by** an independent, model-run tester of the core.

**How it showed.** The leader's link dropped packets of over 1,400 bytes. It renewed its lease, could append nothing, and never made way.

**Cause.** Failing appends did not count as trouble, since an outage of the store is the same for every coordinator.

**Fix.** They now start the [comparison with the peers](../making-way.md), and the test of fitness includes a request to the store that spans several packets.

**Test.** `test_a_leader_that_gets_no_answer_while_a_peer_gets_many_makes_way`.

**Cost.** One read of the store for each test of fitness, and only while the leader is in trouble.
