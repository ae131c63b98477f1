# Under squash, a top undid its landed parent after a merge of main

**Found by** an independent, model-run tester of the core, on real processes. Its random test met the bug five times.

**How it showed.** In a stack of three, the bottom deletes a file and the middle restores it. The bottom is squashed, and the top's author merges main, cleanly. The middle is squashed.
The top then lands and deletes the file again, though neither its comparison with main nor `git merge` shows that. Lines and modes go the same way.

**Cause.** The author's git merges from the real base, where the bottom and the middle cancel out, so the merge takes the bottom's edit from main. The gate's base has the middle's work, so it reads that merge as the top's own undoing.
The graft oracle of the random tests gives the same tree.

**Fix.** None yet.

**Test.** `test_a_merge_of_main_does_not_make_a_top_undo_its_parent` is expected to fail.
