# A machine's cache grew until the disk was full

**Found by** an independent, model-run tester of the workers.

**How it showed.** After 68 changes to a tree of 30 MB, the cache held 285 MB, and every build was lost.

**Cause.** Each tree of main came as a pack on top of the last, so none could be deleted. A full disk cost only the checkout.

**Fix.** A cache starts anew once those packs take twice what the first did, plus 64 MiB. It is also emptied when deleting the checkout does not make room. Running jobs keep their packs by hard links.

**Test.** `test_a_cache_does_not_keep_every_tree_that_main_has_had` and `test_a_cache_that_has_filled_the_disk_is_emptied`.

**Cost.** The whole tree is fetched again, at most once for each tree's worth of changes. This was not timed.
