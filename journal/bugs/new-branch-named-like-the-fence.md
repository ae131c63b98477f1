# A branch that was named like the fence stopped every landing

**Found by** an independent, model-run tester of the clients and connectors, on a reading of [the fix for a branch named like main](k46-one-change-pauses-all.md).

**How it showed.** Someone pushed a branch named `refs/tollgate/branches/main/@fence`, as a mirror with a wrong refspec would. The gate paused with git's "matches more than one".

**Cause.** Git guesses at a destination, and the way round that covered only main.

**Fix.** After that error every ref of the push goes by a pattern, which git takes literally. A pattern can't delete, so a pin with a namesake is left.

An independent, model-run tester of this fix deleted the fence beside such a branch. Git then found one match, the branch, and the fence never came back. A push that git aimed at a namesake is now made again by pattern too.
That tester also saw one pin's namesake keep the pins of later changes, since the whole deletion was given up. Only that pin is left now.

**Test.** `test_branches_that_are_named_like_the_gates_refs_stop_no_landing_and_fence_no_less`, and the two that follow it.

**Cost.** While such a branch exists, each push connects twice. Nothing changes otherwise.
