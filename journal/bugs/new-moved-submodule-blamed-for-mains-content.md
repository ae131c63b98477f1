# On a team's own CI, content that main lacked failed a good change

**Found by** an independent, model-run tester.

**How it showed.** A submodule's own submodule named a lost commit. A change that moved only the outer one failed as `unbuildable`.

**Cause.** All that a moved submodule names counted as added.

**Fix.** It is compared with the commits that the base names in the same repository, however its URL is spelt, at every depth.

**A move to another repository** still failed at first. LFS objects and relative URLs go with the repository, so a plain comparison would land a move that left them behind.
It is now compared with the submodules that the change drops. What both name is excused if its address is the same, or if the old server itself says that it lacks it too.

**What has no fix.** If no server has the old commit, nothing shows what it named. If the old server does not answer, nothing shows what it had. A change that inherits a hole then looks just like one that adds it.
Neither tree can be cloned, so the gate fails both, and names what is missing. `test_nor_is_one_blamed_for_what_its_lost_commit_lacked` is an expected failure.

**Test.** `test_a_moved_submodule_answers_only_for_what_it_adds` and `test_a_move_answers_for_the_content_that_it_leaves_behind`.

**Cost.** A few more git processes for each moved submodule, which was not measured.
