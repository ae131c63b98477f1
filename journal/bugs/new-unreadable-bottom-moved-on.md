# A top landed the commit of an unreadable bottom that had been closed or amended

Found by an independent, model-run tester of the forges.

**How it showed.** While the gate was down, a bottom was opened, refused, and closed or amended. Gitea then failed for its timeline alone, and the top landed the refused commit.

**Cause.** For one that can't be read, the gate guarded only the head in the listing. Gitea's listing has none for a closed one, and the log of pushes was read only after the timeline.

**Fix.** On Gitea the gate reads such a pull request without its timeline, and takes its true head and the heads in the log. What is built on those waits until it can be read. If that reading fails too, the listing's own entry stands in for it: it names the branch, and `refs/pull/N/head` gives a closed one's head. The first version guarded only the listed head in that case.

**That left a hole** if Gitea fails to show that ref of a closed one. Two remedies were weighed and not built. Pausing would let one pull request stop all. Taking the listed head, which is the branch's present one, would claim any later work on that branch for good. In 0.5.0 this reading was deleted, with its calls. One that can't be read is a [blind spell](../blind-spells.md), which covers that case too.

**Test.** `test_a_top_waits_for_an_unreadable_bottom_that_has_moved_on` and `test_a_closed_one_that_is_not_shown_does_not_claim_later_work_on_its_branch` in `tests/forge/test_newer_gitea.py`.

**Cost.** Three to five more calls at each listing, for each pull request that can't be read.
