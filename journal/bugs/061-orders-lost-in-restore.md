# A restore lost promotions, pauses and drains

**Found by** an independent, model-run tester who reproduced the project's own known limits.

**How it showed.** The promoted change landed last, a change landed in a freeze, and jobs ran on a drained machine.

**Cause.** Only the store had them.

**Fix.** The fence carries them (`coordinator/restore/orders.py`), and a restore takes whichever is newer, the fence's or the backup's. A promotion or a drain is
confirmed only once the origin has it. A pause or a resume waits for that too, but is confirmed anyway if the origin is down. `tollgate resume` ends a restore's pause alone, so a
freeze stays.

**Test.** `test_promotions_pauses_and_drains_outlast_a_restore` and `test_with_the_origin_down_an_admin_can_pause_and_other_orders_are_not_confirmed`. The independent
check no longer excuses orders across a restore.

**Cost.** Each order takes a push: about 80 ms more on one machine. See [the figures](../restores.md#measured). A resume that names no pause, as 0.3.0's, can't end a
freeze that came back, and the status says so.

**What did not work.** Each repeat of a promotion was a new order, so an independent, model-run tester of the first fix got 503 for ever from an origin that takes 6 s.
That tester also showed that a resume with no id ended the freeze along with the restore's pause. It now ends only a pause that the backup itself had, as in 0.3.0
(`test_a_freeze_that_a_restore_brought_back_needs_a_resume_of_its_own`). And the random test found that a restore which changed no order left the fence's older ones looking newer.
