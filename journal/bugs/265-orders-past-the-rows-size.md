# While the origin was away, withdrawals past the 1,656th were dropped

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** Of 2,200 changes that were each withdrawn once, 544 landed. An admin's pause was dropped too.

**Cause.** The row of held orders stops at 256 KiB, and nothing noted what it had turned away.

**Fix.** The first such order leaves a mark in the row, which pauses merging once the leader has caught up. Each answer says that its order was not kept. A larger row would only have moved the limit.

**Test.** `test_nothing_lands_after_an_order_for_which_there_was_no_room` in `tests/coordinator/test_held_orders.py`.

**Cost.** Merging waits for an admin, even if every client repeated its order.
