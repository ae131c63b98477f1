# On a team's own CI, content that main lacked failed a good change

**Found by** an independent, model-run tester.

**How it showed.** A submodule's own submodule named a lost commit. A change that moved only the outer one failed as `unbuildable`.

**Cause.** All that a moved submodule names counted as added.

**Fix.** It is compared with the commits that the base names in the same repository, however its URL is spelt, at every depth.

**What is left.** If it has moved to another repository, or its old commit can't be fetched, all that it names still counts as added. Comparing by path was dropped on paper: LFS objects and relative URLs go with the repository, so a move that left them behind would land.

**Test.** `test_a_moved_submodule_answers_only_for_what_it_adds`.

**Cost.** A few more git processes for each moved submodule, which was not measured.
