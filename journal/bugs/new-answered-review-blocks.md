# An answered request for changes on another branch blocked that branch from main

Found by an independent, model-run tester of the forges.

**How it showed.** A fix for a release branch got a request for changes, a further commit and the same reviewer's approval, and was merged. The pull request from that branch into main was refused for good.

**Cause.** A merge into another branch cleared nothing while any commit had been refused, even if the reviewer had approved the correction.

**Fix.** For such a merge, a refusal is answered if its writer's last review approves the head that was merged. The first version took any commit of the pull request, and a tester showed that approving an earlier one then cleared the refused one (`test_approving_an_earlier_commit_answers_no_request_for_changes`). A refused commit that was amended away stays refused.

**Test.** `test_a_request_for_changes_that_was_answered_on_another_branch_holds_up_nothing` in `tests/forge/test_stacks.py`.

**Cost.** None.

**Open.** An independent, model-run tester of the last repair showed that one more push after the approval revives the request, since only an approval of the head answers it. `test_a_push_after_the_answer_does_not_revive_a_request_for_changes` is expected to fail. Accepting an approval of any listed commit that descends from the refused one may fix it. That was not built, since the last loosening of this rule let a refused commit land.
