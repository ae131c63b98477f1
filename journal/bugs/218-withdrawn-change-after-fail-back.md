# A withdrawn change was on main after the git host failed back

**Found by** an independent, model-run tester.

**How it showed.** The primary took a landing and died before it replied. The replica lacked the push, so the change could be withdrawn. After the fail-back, the gate took its own landing for a push from outside, and merged on.

**Cause.** Nothing looked for the gate's own commits among those that main had gained.

**Fix.** If main gains a landing of a change that was withdrawn or failed, the gate pauses and names it (`coordinator/landing/stray_landings.py`). The trailers and the record are enough, so this outlasts a failover. The gate can't keep that commit off main, since the host puts it there, and it never overwrites main.

**Test.** `test_a_lost_landing_that_comes_back_after_its_withdrawal_pauses_and_is_named`. The outside case pauses while the origin is away, which is [no longer confirmed](216-restore-loses-pause-or-failure.md). A model-run reviewer, who did not write the fix, made a copy that accepts that 503, demands that the pause is in force, and can't pass unless the change is withdrawn. It shows the bug on 0.5.0, and holds on 0.6.0, in one run each.

**Cost.** A push from outside costs one more fetch, and a reading of its trailers.
