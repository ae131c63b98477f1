# Refs that lacked only an approval or an order passed for current

**Found by** an independent, model-run tester of restores.

**How it showed.** The gate's refs were set back, and a backup was restored that had one more approval and a pause. A change that had been withdrawn since was not listed
as in doubt, and landed on a plain `resume`. An acknowledged id answered 404, and was given again.

**Cause.** `Lineage.is_stale` compared only the term, the endings and main. An approval changes none of them, and nor does an order.

**Fix.** The refs are also stale if their next id or their last order is below the backup's. The first attempt worked.

**Test.** `test_pins_that_are_older_than_the_lost_records_are_no_trace`, with a later approval and with a later order.

**Cost.** It reads nothing more, and was not timed. Two harmless cases look the same, and now need `resume --confirm` and skip ids: the origin never took the backup's
last order, or someone deleted the newest pin. `test_with_the_origin_down_an_admin_can_pause_and_other_orders_are_not_confirmed` is the first case, and now expects that.

**Limit.** Refs that are as new as the backup, or lack only a second key of a queued change, still pass for current unless main has a later landing. The runbook lists the signs.
