# A leader that started during an outage of the origin dropped withdrawals and pauses

**Found by** a review of [an earlier fix](new-uncompared-store-answers.md), which caused it.

**How it showed.** A withdrawal got 503 and left no trace. When the origin came back, the change landed. Release 0.5.0 had also answered 503, but had withdrawn it.

**Cause.** Such a leader can't tell whether its store is an old copy, so it put no order on record.

**Fix.** It keeps them in a row of the store, outside the record (`coordinator/landing/held_orders.py`). Whoever leads carries them out once the store is trusted or has caught up, which is before any new landing. The withdrawal of a change that turns out to have ended is dropped, so the two records never clash.

| Also considered | Against it |
| --- | --- |
| Keep them in memory | A failover in the same outage would lose them. |
| Record them at once | An old copy would then have its own ending of a merged change. |

**Found later, by reading it again.** A leader that caught up just as a request's time ran out still held the order, though a landing might have begun. It now answers as usual. And on a very slow store, an order that came before the row was read was written over the earlier ones. Such an order now gets a plain 503.

An independent, model-run tester found two more gaps. A restore dropped every held pause of its backup, in case it had been ended since. It now does so only if the origin has later orders. And the withdrawal of a change that the backup lacked was not held. It now is, and the caller's right is checked once the change is back.

**Tests.** `tests/coordinator/test_held_orders.py`.

**Cost.** Two more reads in each term. `status` lists such a pause only once the origin is back.
