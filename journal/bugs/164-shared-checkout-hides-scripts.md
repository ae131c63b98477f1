# A shared checkout hid the job's scripts from its worker

**Found by** an independent, model-run tester.

**How it showed.** An outage failed a good change, and a green main was called red.

**Cause.** The worker reads the scripts to choose how to turn caches off. Outside the overlay it saw only the changed files.

**Fix.** [Shared checkouts are gone](162-shared-checkout-passes-broken-change.md).

**Test.** `test_a_shared_checkout_is_refused_with_its_remedy`.

**Cost.** Each worker needs the disk for a checkout.
