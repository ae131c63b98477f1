# A top landed the old commit of an unreadable bottom in a private fork

**Found by** an independent, model-run tester of the fixes to the forges.

**How it showed.** On real Gitea, with the gate down, a bottom was opened from a private fork, a top was built on it, and the bottom was amended. Gitea then failed on the bottom's timeline.
The top's approval got 201, and main got the bottom's unapproved file. With the timeline readable, the answer was 409.

**Cause.** For a pull request that it can't read, `Claims._guard` takes past heads only from the log of pushes, which a private fork hides. It notes no gap, since gaps come from the timeline.

**Still open.**

**Test.** `test_a_top_waits_for_an_unreadable_bottom_that_was_amended_in_a_private_fork` in `tests/forge/test_newer_gitea.py` is expected to fail.
