# With `paths`, merging paused for workers that the first change did not need

**Found by** an independent, model-run tester.

**How it showed.** A change of the docs was first, and the gate paused for a GPU machine that had just gone. In a pool of three workers, a change for `web` paused for good behind one for `go`, though each job took only two.

**Cause.** The first change's build had been planned while another change was still ahead of it, so its diff called for that change's job too. It kept that diff after the other had landed. A waiting build was planned anew only on news of a label, and a lost one always lent its base to the next.

**Fix.** The scheduler now [tells the core which builds the pool can't hold](../oversized-builds.md). If the first change has such a build, and a newer base is allowed, the build is planned anew on that base. Merging pauses only if that one does not fit either.

**Test.** `test_docs_do_not_wait_for_a_label_that_only_a_landed_change_needed`, `test_changes_that_each_fit_the_pool_land_though_they_do_not_fit_together`, and the storm `--mixed ShortPool`.

**Cost.** A tree whose build was lost may run again on a narrower diff, in a pool that can't run the wider one. A tree that has failed a test still needs the wider diff, and pauses the gate for it.
