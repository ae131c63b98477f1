# A top landed the old commit of an unreadable bottom in a private fork

**Found by** an independent, model-run tester of the fixes to the forges.

**How it showed.** On real Gitea, with the gate down, a bottom was opened from a private fork, a top was built on it, and the bottom was amended. Gitea then failed on the bottom's timeline.
The top's approval got 201, and main got the bottom's unapproved file. With the timeline readable, the answer was 409.

**Cause.** For a pull request that it can't read, `Claims._guard` takes past heads only from the log of pushes, which a private fork hides. It notes no gap, since gaps come from the timeline.

**A failed attempt.** I kept a gap in memory for each unreadable pull request from a fork with an empty log, from the last listing until its head was first seen.
On real Gitea the top then got 503, and an unrelated pull request of one commit got 201. But an unrelated one of two commits, built on another person's commit, got 503 too, even when the bottom had never been amended.
That would last as long as the bottom is unreadable. One sick pull request must not stop the others, so the change was not kept.

A gap is narrow because it knows the time of the amendment and the people who made the commits. Both come with the history, which is what fails here.

**Fix.** A pull request that can't be read is a [blind spell](../blind-spells.md). The doubt is as wide as in that attempt, but a person's `/merge` ends it, so one sick pull request stops nobody.

**Test.** `test_a_top_waits_for_an_unreadable_bottom_that_was_amended_in_a_private_fork` in `tests/forge/test_newer_gitea.py`.
