# Under squash, work that lands again loses its author and message

**Found by** an independent, model-run tester of the core, on real processes.

**How it showed.** A change is squashed and reverted. Someone merges main into its branch, as the gate advises, and approves that. All of the work lands under the merge's message and author, without the original's trailers.

**Cause.** `write_squash` reads only the covered commits, and a commit that was once squashed is never covered again.

**Fix.** For a branch with a merge among its own commits, `git/origin/relanding.py` picks each earlier squash of that branch onto main, and onto the new tree. A file is whole, in conflict or missing. If any file is better off in the new tree, that
work lands again, and the earlier squash's message, trailers and author are kept. It leads only if the branch has no commit of its own. Otherwise its author is a co-author, since what lands again may be one line of a large change.

A second independent, model-run tester found two gaps, which are closed. The message repeated the gate's own trailers of the earlier landing, in six quoted or renamed lines.
And a child of an earlier commit of its parent still lost the credit, since only approved commits were looked up.

**Rejected on paper.** Reading every commit that main's real history lacks would repeat each squashed parent's message in its children. Asking only whether the work is missing from main would credit a parent whose line someone had edited,
or whose revert the child had kept. Asking for the work to be whole in the new tree would miss the usual case, in which it lands again with a fix.

**Cost.** Two runs of git for each earlier squash among the branch's newest 100 squashed commits. A branch without a merge pays nothing.

**Test.** `test_work_that_lands_again_keeps_its_author_and_message`, which failed before, `test_so_does_a_draft_whose_branch_went_on_before_it_was_squashed`, and `test_a_parent_that_does_not_land_again_lends_its_child_nothing`.
