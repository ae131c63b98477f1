# `up` could not mend a gate that had no leader

**Found by** an independent, model-run tester of the operator's tools.

**How it showed.** With etcd out of space and `store_quota_mib` raised, `up` restarted nothing and gave up after two minutes.

**Cause.** Before each restart it waited for every node to serve, including those that needed the restart.

**Fix.** It waits only for nodes that are on the new settings. If there is no leader for five leases, it restarts all the others at once. The leader now goes last.

**Test.** `test_up_restarts_the_nodes_of_a_gate_that_has_no_leader`.

**Cost.** None for a gate that has a leader.
