# A failed change's lower commit landed without the failed test

**Found by** an independent, model-run tester. 0.5.0 has it too.

**How it showed.** With a job that tests only what changed, a change of two commits failed a neighbour's test. Its lower commit then landed without that test, alone or under a top with a new title.

**Cause.** An approval looked up its lower commits, but a failure left its debt only under the top one.

**Fix.** It is left under the newest 50 commits (`core/diffs/versions.py`). The lower ones get a name of another kind, `below`, so that a child's debt does not replace its parent's.

**Test.** `test_a_version_that_shares_only_a_lower_commit_shows_what_failed`.

**Cost.** Up to 49 more rows for a failed change, and up to 50 more keys in an approval's read. Two children of one unlanded parent share a commit, so the later one owes what the earlier one failed.

## Three ways round it

The first two were known limits. Another independent, model-run tester found the third.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Of two failed changes on one lower commit, only the last to end left its debt. | Its row replaced the other's. | A failure adds to a name's row, and only a landing empties it (`storage/owed_rows.py`). |
| An approval that a restore or a failover took from its pin owed nothing to a version with another top commit. | It was not looked up. | It is, as at admission. |
| The first commit of a failed branch of 51 landed alone without the test. | Only the newest 50 were names. | So is the oldest, which two straight branches share if they share any. |

**Tests.** `test_a_lower_commit_owes_what_each_change_on_top_of_it_failed`, `test_a_later_version_that_a_restore_brings_back_shows_what_failed` and `test_the_oldest_commit_of_a_long_branch_owes_what_the_branch_failed`.

**Cost.** Each batch of the archive reads its rows before it writes them. A restore reads the edits of each approval that it brings back, which took about 5 ms at admission. Neither was timed.

**Limits.** A branch of over 50 commits is missed if it shares only commits in its middle, as after a merge of two branches, or once its first commit has landed. An ending on the origin keeps only eight paths, so a failure that a restore brings back is known by a label only with those.
Both are open. `test_a_middle_commit_still_owes_once_the_oldest_has_landed` and `test_a_failure_that_a_restore_brings_back_is_known_by_any_of_its_files` have the expected failures.
