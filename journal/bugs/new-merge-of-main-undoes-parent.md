# Under squash, a top undid its landed parent after a merge of main

**Found by** an independent, model-run tester of the core, on real processes. Its random test met the bug five times.

**How it showed.** In a stack of three, the bottom deletes a file and the middle restores it. The bottom is squashed, and the top's author merges main, cleanly. The middle is squashed.
The top then lands and deletes the file again, though neither its comparison with main nor `git merge` shows that. Lines and modes go the same way.

**Cause.** The author's git merges from the real base, where the bottom and the middle cancel out, so the merge takes the bottom's edit from main. The gate's base has the middle's work, so it reads that merge as the top's own undoing.
The graft oracle of the random tests gives the same tree.

**Fix.** For a branch that has merged something and hangs from a squashed commit, `BlindMerges` makes the landing from both bases. If the trees differ, it makes each of the branch's own merges again in both ways.
If git's differs outside any conflict, and the author's file is not the gate's, the change is refused, or fails as a `conflict`. A second merge of main then gives the right tree, since its base is the bottom's squash.

**Test.** `tests/git/test_merges_of_main.py` has the bug for files and lines, beside a conflict, after a move and after a switch to `merge`, and ordinary stacks that must land.

The tester's random test, which had found 7 wrong slots in 274 landings, found none in 1,154 with three seeds. It met 23 of the new refusals.

**Cost.** Such a branch takes two more merges by git at its approval and for each candidate, and two for each merge of its own if the trees differ. A branch whose base is on main takes none.
A good branch that holds such a merge is refused if it also differs from git's result for another reason, such as a deliberate undoing of its parent. The second merge of main can drop that undoing, so the advice says to check the result.

**Rejected on paper.** Refusing whenever the gate's tree differs from git's would refuse every top that undoes its parent on purpose. Asking whether a plain commit touched the file would miss a top that edits another of its lines.

**The fix has a bug of its own.** An independent, model-run tester of it showed that a top which undoes its parent on purpose is refused, and that the advised merge drops that undoing without a conflict.
The refusal stays, since the old bug struck random stacks with no warning. Since 0.5.0 the advice is a `git cherry-pick` of the top's own commits onto main, which keeps the undoing.
`test_the_advice_keeps_a_mended_tops_undoing_of_its_parent` runs the command from the refusal in a clone.

The oracle of `tests/coordinator/test_merges.py` did not know this refusal, and its random histories meet it only at some paces, so it failed under load. In the history that was caught, the branch's merge had kept a file that main had deleted, and the branch also undid its parent.
The oracle now allows the refusal only if plain git shows both: a merge that differs once the squashes are grafted, and a landing that differs from a clone's.
