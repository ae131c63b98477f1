# Lost merges never reached their ref on a host that limits a push

**Found by** an independent, model-run tester of the fix of [pins that went one by one](new-pins-go-one-by-one.md). It was a regression of that fix, and was never released.

**How it showed.** The host had lost 12 landings, someone had pushed since, and it dropped any push of more than three. The gate answered 503 for good.

**Cause.** That fix also doubled the steps in which lost merges are pushed. Each try at the ref under `@lost/` begins again from main, so it grew to the same step, and failed there.

**Fix.** That half is undone. Only pushes of pins grow again.

**Test.** `test_lost_merges_reach_their_ref_though_each_try_begins_again` fails without the fix. The tester's case now holds.

**Cost.** After several failed pushes, lost merges go back one to a push.
