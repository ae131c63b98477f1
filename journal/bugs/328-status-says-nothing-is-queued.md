# Between two leaders, `status` said that nothing was queued

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** With three changes queued and the leader killed, `queued` was 0. A script that waited for an empty queue went on.

**Cause.** The answer of a coordinator with no leader took the schema's defaults.

**Fix.** `queued` and `window` are null then, as they are while a new leader catches up.

**Test.** `test_up_restarts_the_nodes_of_a_gate_that_has_no_leader`.

**Cost.** A program that reads `queued` without looking at `leader` meets null more often.
