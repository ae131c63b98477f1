# A top landed a bottom's unseen head where Gitea's log of pushes lacked it

Found by independent, model-run testers of the forges. It is what [new-heads-that-came-and-went](new-heads-that-came-and-went.md) left open.

**How it showed.** While the gate was down, a bottom was opened and amended twice. The top then landed the bottom's first commit, if the bottom was in a private fork, its author hid her activity, or its branch had been renamed.

**Cause.** Gitea's timeline keeps only the last force push. The gate took a log of pushes that was empty, or lay under another name, for a branch that had had no pushes.

**Fix for a renamed branch.** Gitea logs a rename as a deletion and, at once, a new branch with no commits. The gate carries the old name's pushes over, so it knows the heads exactly.

**Fix for a hidden log.** Those heads can't be learnt, but the gate can tell that it has missed some: the last force push or change of target found a head that it never saw, and that the log lacks. It stores that as a gap (`forge/gaps.py`).
A commit beneath another pull request's head is then treated as one of the missed heads if all of these hold:

- The gate first saw it after its last listing before the gap, which after a restart is known to two minutes.
- It was committed before the gap's end. So `git rebase --force-rebase` is a way out, and the doubt does not reach later work.
- Its author or committer also made one of the bottom's commits.
- Its pull request is neither beneath the bottom nor built on the bottom's new head.

The doubt is a second pass of the usual rules, made only if the first finds nothing, so it can release nothing. It is not made for a queued change, so it withdraws nothing.

**Test.** `tests/forge/test_gaps.py`, on a real Gitea, and the tests of doubts of `tests/forge/test_claims.py`. `test_a_head_that_came_and_went_is_found_though_its_author_hides_her_activity` is no longer expected to fail.

**Cost.** No calls to the forge, and none for GitHub. On Gitea, about 80 more bytes in the store for each commit, and one more read of the store for each check of a pull request with several commits. Older releases ignore the new fields.
After a gap, an innocent pull request of several commits by the same person may have to be rebased and approved again.

**Replaced in 0.5.0.** Both fixes above are gone, with their tests. The gate asks after a [blind spell](../blind-spells.md), which also ends the three cases that they had left (`tests/forge/test_blind_spells.py`).

| Case | Why it was left |
| --- | --- |
| The bottom goes back to a known head, and is then amended | That looks like one plain amendment. Doubting each of those would hold good work all the time, in any team that uses private forks. |
| An author who hides her activity opens the bottom, pushes to it and retargets it, all unseen and outside a fork | The first version doubted this. A tester showed that a branch which was pushed earlier leaves the same empty log, so innocent work was held with no hidden log at all. A public fork can still cause that hold. |
| No commit that the bottom keeps is by the dropped commit's author or committer | Without that test, one gap would hold every pull request of several commits that anybody had begun by then. Anyone who may fork could cause one. |
