# An answered request for changes on another branch blocked that branch from main

Found by an independent, model-run tester of the forges.

**How it showed.** A fix for a release branch got a request for changes, a further commit and the same reviewer's approval, and was merged. The pull request from that branch into main was refused for good.

**Cause.** A merge into another branch cleared nothing while any commit had been refused, even if the reviewer had approved the correction.

**Fix.** For such a merge, a refusal is answered if its writer's last review approves the head that was merged. The first version took any commit of the pull request, and a tester showed that approving an earlier one then cleared the refused one (`test_approving_an_earlier_commit_answers_no_request_for_changes`). A refused commit that was amended away stays refused.

**Test.** `test_a_request_for_changes_that_was_answered_on_another_branch_holds_up_nothing` in `tests/forge/test_stacks.py`.

**Cost.** None.

**A later push revived the request**, as an independent, model-run tester of the last repair showed, since only an approval of the head answered it. The approved commit may now be any that the merged head holds, and git must show that it is a correction. So the approved one must hold the refused one. Where git can't tell, the request stands. The tests are `test_a_push_after_the_answer_does_not_revive_a_request_for_changes` and `tests/forge/test_answers.py`. It costs up to two walks of history for each such request, and a fetch of the commits that the gate lacks.

**A limit, after a failed attempt.** If the refused commit was amended away, only an approval of the head answers. The first version accepted any commit that was not beneath the refused one.
An independent, model-run tester of that fix rebased the branch and had the copy of the commit beneath approved, and the copy of the refused one landed. Refusing good work is the lesser harm, so that part was undone.
`test_approving_a_commit_beneath_a_rebased_copy_is_no_answer` shows the hole closed.

In 0.5.0 I looked for a safe fix again. One could accept an approval of a commit that was the whole head at the time. But "amend, approve, push a new commit" and "drop the refused commit, approve, push a copy of it"
have the same graph and the same timeline, and a copy that met a conflict has another patch id. So one of them must be refused. Letting that reviewer's approval of the top overrule was rejected too: they may not know that it holds
what they refused. The manual gives the remedy.
