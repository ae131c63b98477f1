# Two kinds of undone squash go unnoticed

**This is open.** It is what is left of the bug in which a branch that landed again after its revert was reported merged without its content.

**Found by** reading the limits that the fix of that bug had put in the manual. It was shown on real leaders in one process with real git, and not yet on separate processes.

**How it shows.** A feature is squashed, and main then undoes it. A branch that is built on the feature's commit merges, and the feature is not on main. Either the undoing conflicts with the squashed lines in every file and lacks the message of
`git revert`, or it undoes only a part and is still queued when the branch is approved.

**Cause.** Whether main has undone a squash is judged by merging it again (`git/merge/undone.py`). An undoing that conflicts can't be told from a later edit in that way. At assembly only a whole undoing counts, so that an ordinary
change ahead does not fail a stack.

**Attempts.** Three rounds of fixes narrowed it, and independent, model-run testers broke the first two. The last of them also showed, on real processes, that a revert by hand is missed if its message names the approved commit or a short id.
Nobody has tried to break the third round.

**Test.** `test_a_branch_is_not_merged_without_work_that_main_has_undone` is expected to fail.
