# A shared checkout and one old machine stopped the queue

**Found by** three independent, model-run testers.

**How it showed.** A machine of 0.4.0 got every build and ran none.

**Cause.** The key counted as one that an old worker may ignore, but such a worker refuses an order that has it.

**Fix.** [Shared checkouts are gone](162-shared-checkout-passes-broken-change.md).

**Test.** `test_a_shared_checkout_is_refused_with_its_remedy`.

**Cost.** Each worker needs the disk for a checkout.
