# A shared checkout passed a broken change

**Found by** two independent, model-run testers.

**How it showed.** With `checkout.shared`, a container saw only the changed files, and Go replayed a result. Both landed a broken change.

**Cause.** The overlay existed only in the job's namespace, and unchanged files kept old times. We had thought that Go goes by content, but for a test's input files it goes by size and time.

**Fix.** The feature is removed, since [no design](../../journal/shared-checkouts.md) is a clone for every program. A configuration that sets the key is refused with the remedy. A worker still reads the key in the order of a 0.5.0 leader, ignores it, and deletes the old layers when it starts.

**Test.** `test_a_shared_checkout_is_refused_with_its_remedy`.

**Cost.** Each worker needs the disk for a checkout. For 32 workers and 100,000 files that is 32 times 443 MB, where sharing took 843 MB.
