# On a team's own CI, content that main lacked failed a good change

**Found by** an independent, model-run tester.

**How it showed.** A submodule's own submodule named a lost commit. A change that moved only the outer one failed as `unbuildable`.

**Cause.** All that a moved submodule names counted as added.

**Fix.** It is compared with the commits that the base names at the same URL, at every depth.

**What is left.** If its URL has changed, or its old commit can't be fetched, all that it names still counts as added.

**Test.** `test_a_moved_submodule_answers_only_for_what_it_adds`.

**Cost.** A few more git processes for each moved submodule, which was not measured.
