# A thawed leader pushed outside the pace, and trials left refs on the origin

**Found by** an independent, model-run tester.

**How it showed.** An old leader woke from a freeze and pushed just before its successor did. Runs with lost replies left refs under `refs/tollgate/check/`.

**Cause.** A turn of the pace took no account of the lease. A trial deleted its ref only if its push was answered.

**Fix.** Under a pace, a leader pushes only within one lease of its last renewal. Once a minute it deletes the trials' refs that have not changed since its last look.

**Test.** `test_a_leader_whose_lease_may_be_over_pushes_only_once_it_is_renewed` and `test_a_trials_ref_is_dropped_once_it_has_stayed_behind`.

**Cost.** One fetch a minute. A git process that was frozen with its leader still finishes its push.

**A first attempt was not enough.** A run with faults then showed four pushes in a row outside the pace, which is as many as one trial makes. By the code, a standby went on with its trial after the leader had stopped waiting or had been replaced. It now stops (`test_a_standby_stops_its_trial_once_the_leader_has_taken_the_turn_back`).

**The remaining alarms.** An independent, model-run tester's `history_check.py` still showed pushes 0.27 and 0.7 s apart. We had guessed at a second process, and were wrong.
A run with a log of each push's start and end (seed 6108, 30 pushes a minute, faults of leaders and the origin) had one such pair in 126 pushes, both from one leader. The first took 3.0 s to reach a stalled origin. Its gap of 2 s had counted from its start, so the next arrived 0.24 s later.
Only every sixth push was spaced from an earlier one's end. The alarms had nothing to do with trials, except that trials follow an outage.

**Second fix.** Each gap counts from the end of the last push, which replaces the window of six (`git/mirror/rate_limit.py`). The waits that allow for some turns count the last push's length too.
By reading, a standby that is cut off or frozen does not see the leader take its turn back. Under a pace it now asks the leader's `/healthz` before each push of a trial.
The tests are `test_a_push_keeps_its_distance_from_one_that_was_slow_to_reach_the_host` and `test_a_standby_that_is_cut_off_from_the_leader_pushes_no_more`.

**Its cost.** A turn is longer by the length of a push, less 3% of the gap. In that run, with a local origin, the median turn went from 2.07 to 2.11 s. By calculation, at six pushes a minute, pushes of 2 s leave 5.0 a minute in place of 5.8.

**What has no fix.** A push may be held up after its last check, in a frozen git or in the network, and reach the host at any later time. The gate can't tell that from a push that died, since the host shows nothing of either.
To keep its distance from the first, it would have to wait for ever after the second. Each such fault adds one push. `test_a_push_keeps_its_distance_from_one_that_a_frozen_leader_had_begun` is an expected failure.
