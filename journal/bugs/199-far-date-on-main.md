# A far-dated commit on main stopped every pull request on Gitea

**Found by** an independent, model-run tester.

**How it showed.** After a direct push of a commit that was dated past the year 9999, or in the zone `+2400`, no pull request was queued or landed. `status` said that the gate was merging.

**Cause.** Gitea sends an empty or broken reply in place of any that would have such a commit, and the gate read the branch to learn its rule. A forge that could not be read paused the gate only once a landing asked it.

**Fix.** On such a reply the gate picks the rule from Gitea's list, in Gitea's order. It still asks Gitea first, so that a kind of rule which the list lacks is not taken for no rule. A pull request's own commits then come from git. On GitHub, a head's date no longer has to be one that Python can hold. `status` reports a stall while the forge can't be read or its rules can't be judged.

**Test.** `tests/forge/test_odd_commits.py` and `test_status_does_not_say_that_it_merges_while_the_forge_cannot_be_read`.

**Cost.** The gauge `stalled` is now also 1 during an outage of the forge.

**Failed attempt.** The first fix knew only the empty reply. Its test of a pull request's own commits also passed without the fix, since it had set only the author's date. With the committer's date too, Gitea lists the commits as broken JSON, and the gate doubted the commits of other pull requests.
