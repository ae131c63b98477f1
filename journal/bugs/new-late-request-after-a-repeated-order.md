# A late request undid a later order that had changed nothing

**Found by** an independent, model-run tester.

**How it showed.** A resume waited in a frozen standby. Its sender gave up and paused again, which was confirmed. The standby woke, and a change landed. An undrain did the same.

**Cause.** The fix of [215](215-late-request-through-proxy.md) knew orders only by their records, and an order that is already met writes none.

**Fix.** The leader dates each order as it arrives. Its index lies between those of the last event and the next, so an older `Tollgate-Seen` no longer passes.

**Test.** `test_an_order_that_changes_nothing_still_outdates_its_opposite`.

**Cost.** The `index` of a 428 may have a fraction.

**Rejected.** A record for each repeat would be a new order for the origin to take, at every retry through an outage.
