# A top landed the commit of an unreadable bottom that had been closed or amended

Found by an independent, model-run tester of the forges.

**How it showed.** While the gate was down, a bottom was opened, refused, and closed or amended. Gitea then failed for its timeline alone, and the top landed the refused commit.

**Cause.** For one that can't be read, the gate guarded only the head in the listing. Gitea's listing has none for a closed one, and the log of pushes was read only after the timeline.

**Fix.** On Gitea the gate reads such a pull request without its timeline, and takes its true head and the heads in the log. What is built on those waits until it can be read. If that reading fails too, only the listed head is guarded: pausing for it would let one pull request stop all. That case is **still open**, with an expected failure.

**Test.** `test_a_top_waits_for_an_unreadable_bottom_that_has_moved_on` in `tests/forge/test_newer_gitea.py`.

**Cost.** Three to five more calls at each listing, for each pull request that can't be read.
