# A branch that was named like the fence stopped every landing

**Found by** an independent, model-run tester of the clients and connectors, on a reading of [the fix for a branch named like main](k46-one-change-pauses-all.md).

**How it showed.** Someone pushed a branch named `refs/tollgate/branches/main/@fence`, as a mirror with a wrong refspec would. The gate paused with git's "matches more than one".

**Cause.** Git guesses at a destination, and the way round that covered only main.

**Fix.** After that error every ref of the push goes by a pattern, which git takes literally. A pattern can't delete, so a pin with a namesake counts as one that the host won't delete, and is left.

**Test.** `test_branches_that_are_named_like_the_gates_refs_stop_no_landing_and_fence_no_less`.

**Cost.** While such a branch exists, each push connects twice, or four times if a pin has a namesake too. Nothing changes otherwise.
