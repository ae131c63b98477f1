# A restore brings back a pause that has ended

**Found by** an independent, model-run tester of the operator's tools.

**How it showed.** A backup was taken while a restored store held a pause, in an outage of the origin. The pause was ended, and a restore of that backup brought it back under a new id.

**Cause.** `Contents.mark` keeps the earlier restore's mark, so `drop_pauses` misses that pause.

**Fix.** It is open. The fence could list the keys of ended pauses, which has not been tried.

**Test.** `test_a_pause_that_a_restored_store_held_stays_ended_at_the_next_restore` is a strict expected failure.
