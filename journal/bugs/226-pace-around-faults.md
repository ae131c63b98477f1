# A thawed leader pushed outside the pace, and trials left refs on the origin

**Found by** an independent, model-run tester.

**How it showed.** An old leader woke from a freeze and pushed just before its successor did. Runs with lost replies left refs under `refs/tollgate/check/`.

**Cause.** A turn of the pace took no account of the lease. A trial deleted its ref only if its push was answered.

**Fix.** Under a pace, a leader pushes only within one lease of its last renewal. Once a minute it deletes the trials' refs that have not changed since its last look.

**Test.** `test_a_leader_whose_lease_may_be_over_pushes_only_once_it_is_renewed` and `test_a_trials_ref_is_dropped_once_it_has_stayed_behind`.

**Cost.** One fetch a minute. A git process that was frozen with its leader still finishes its push.

**A first attempt was not enough.** A run with faults then showed four pushes in a row outside the pace, which is as many as one trial makes. By the code, a standby went on with its trial after the leader had stopped waiting or had been replaced. It now stops (`test_a_standby_stops_its_trial_once_the_leader_has_taken_the_turn_back`).

**Still open.** The same run still has two trial pushes 0.7 s apart, just after an outage of the origin. Eight more runs with outages, restores and lost replies did not repeat that. But a later run of an independent, model-run tester's `history_check.py` with seed 6108, on code with both fixes, showed "pushes 0.27 s apart". Neither has been traced, so no test shows them.
