# A coordinator that was frozen through one gate's restore never served that gate again

**Found by** an independent, model-run tester.

**How it showed.** A standby was frozen while one of several gates was stopped, restored and started. Once thawed, its `/healthz` said 200. When the leader stopped, that gate stayed at 503.

**Cause.** The standby missed `stopped = true`, so its process for that gate lived on, and rightly refused a store that was not the one it knew.

**Fix.** That process now ends, and the keeper starts it afresh. It waits while the store is empty or half restored, or it would found a new gate there.

**Not changed.** A coordinator with one gate still waits to be restarted, and its `/healthz` says so. Nothing is sure to start it again, and the runbook has all of them stopped for a restore.

**Test.** `test_a_gate_among_several_ends_its_process_if_it_has_missed_a_restore`.

**Cost.** None.
