# An author could not withdraw while the origin was down

**Found by** an independent, model-run tester.

**How it showed.** After a failover in an outage, the author's withdrawal got 503 and was not in force.

**Cause.** The leader had to fetch the commit to learn its author's address.

**Fix.** The approval holds the address. Approvals of earlier releases still need the fetch.

**Test.** `test_an_author_is_known_without_a_fetch`.

**Cost.** One more field in each approval and pin.
