# A queued change brought back commits that were forced off main

Found by two independent, model-run testers.

**How it showed.** An admin rewrote main to remove a secret. A queued one-commit change that had forked from the old main landed, with the secret.

**Cause.** After a move of main, `covers` was worked out again and allowed to grow. Past 1,000 commits it was not even updated.

**Fix.** `covers` never grows, and a commit that has been in main leaves what every queued change may bring. Before each merge, the commits that a change hangs from must be in main or ahead of it. Otherwise it fails as a conflict, with a note. The check needs no memory of the old main, so a new leader makes it too, and a main that is put back in time fails nobody.

**Test.** `test_a_commit_that_was_forced_off_main_does_not_come_back` in `tests/coordinator/test_squashed_work.py`.

**Cost.** After a forced push, authors rebase and approve again. The check is made in memory, but for a fork that is over 100,000 commits old.
