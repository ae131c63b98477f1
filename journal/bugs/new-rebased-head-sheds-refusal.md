# A rebased copy of a refused commit landed after an approval of the commit beneath it

**Found by** an independent, model-run tester of the fixes to the forges.

**How it showed.** On Gitea and on the stand-in for GitHub, a pull request for another branch had two commits, and changes were requested on the second. It was rebased, the reviewer approved the copy of the first, and it was merged by hand.
An approved top then landed the copy of the refused commit. Without the rebase, the answer was 409.

**Cause.** `_is_refused` carries a request for changes on to the head only while it is that reviewer's last opinion. So any later approval takes it off the head, even one that `_is_answered` does not accept.

**Still open.** No fix has been tried. The likely one is for `_is_refused` to ask `_is_answered`.

**Test.** `test_approving_a_commit_beneath_a_rebased_head_is_no_answer` in `tests/forge/test_answers.py` is expected to fail.
