# A held withdrawal was dropped if the leader changed just after a catch-up

**Found by** an independent, model-run tester of the operator's tools, with a kill at a random time. It was never released, since 0.5.0 holds no orders.

**How it showed.** An empty store, or one put back by hand, took a withdrawal while the origin was down. The origin returned, the gate caught up, and its coordinator was restarted at once. The change landed.

**Cause.** A leader drops a held withdrawal of an id that was given only later, and compares epochs to tell. An older copy's epochs say nothing of that. This order had come before the gate knew that it was such a copy, so it was not marked as one's.

**Fix.** Every withdrawal that is still held when a catch-up begins is marked then.

**Test.** `test_a_withdrawal_outlasts_a_leader_that_dies_just_after_it_has_caught_up` fails without the fix. Both of the tester's cases now hold.

**Cost.** One more write to the store, if such an order is held.
