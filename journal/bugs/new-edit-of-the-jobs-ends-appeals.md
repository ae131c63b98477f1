# An edit of the server's jobs left a wrong verdict standing

**Found by.** The project's own records listed it as a limit.

**How it showed.** Editing the job is a natural answer to an outage, and it ended the rebuilds of every confirmed verdict (N12).

**Cause.** The verdict's jobs are not stored, since their commands may hold secrets. Passes under other jobs were thought to show nothing.

**Fix.** Today's jobs rebuild the tree. They are what the change must pass to land, so their passes are the evidence that matters. A forced push that drops the verdict's main still ends the rebuilds, since that tree may hold a secret.

**Test.** `test_under_other_jobs_those_judge_the_tree` in `tests/stories/test_appeals.py`, and `test_it_returns_though_the_jobs_are_edited`.

**Cost.** If the edit removes the test that rightly failed a change, its verdict counts as overturned too.
