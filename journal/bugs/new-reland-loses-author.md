# Under squash, work that lands again loses its author and message

**Found by** an independent, model-run tester of the core, on real processes.

**How it showed.** A change is squashed and reverted. Someone merges main into its branch, as the gate advises, and approves that. All of the work lands under the merge's message and author, without the original's trailers.

**Cause.** `write_squash` reads only the covered commits, and a commit that was once squashed is never covered again.

**Fix.** None yet. Reading every commit that main's real history lacks would repeat each squashed parent's message in its children. The gate would have to tell by content which of those commits land again.

**Test.** `test_work_that_lands_again_keeps_its_author_and_message` is expected to fail.
