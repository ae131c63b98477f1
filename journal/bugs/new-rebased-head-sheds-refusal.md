# A rebased copy of a refused commit landed after an approval of the commit beneath it

**Found by** an independent, model-run tester of the fixes to the forges.

**How it showed.** On Gitea and on the stand-in for GitHub, a pull request for another branch had two commits, and changes were requested on the second. It was rebased, the reviewer approved the copy of the first, and it was merged by hand.
An approved top then landed the copy of the refused commit. Without the rebase, the answer was 409.

**Cause.** `_is_refused` carries a request for changes on to the head only while it is that reviewer's last opinion. So any later approval takes it off the head, even one that `_is_answered` does not accept.

**Fix.** A request for changes goes on to every head that the refused commit is not built on, until it is answered or that reviewer approves that very work. An outside study's three lines covered only the head
that was merged. The same copy also landed if the pull request was closed instead, or got one more push, even with no approval at all.

**Test.** `test_a_rebase_sheds_no_refusal` in `tests/forge/test_answers.py`, and one story on both forges in `tests/forge/test_stacks.py`.

**Cost.** Git is asked about the reviewed commits of any other pull request with a standing request for changes. Where it can't tell, the request holds.
