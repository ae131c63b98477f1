# A job could not rename a folder of a shared checkout

**Found by** three independent, model-run testers.

**How it showed.** A good change failed unless the worker was root.

**Cause.** An ordinary account's overlay can't rename a folder of its lower layer.

**Fix.** [Shared checkouts are gone](162-shared-checkout-passes-broken-change.md).

**Test.** `test_a_shared_checkout_is_refused_with_its_remedy`.

**Cost.** Each worker needs the disk for a checkout.
