# A failed change's lower commit landed without the failed test

**Found by** an independent, model-run tester. 0.5.0 has it too.

**How it showed.** With a job that tests only what changed, a change of two commits failed a neighbour's test. Its lower commit then landed without that test, alone or under a top with a new title.

**Cause.** An approval looked up its lower commits, but a failure left its debt only under the top one.

**Fix.** It is left under the newest 50 commits (`core/diffs/versions.py`). The lower ones get a name of another kind, `below`, so that a child's debt does not replace its parent's.

**Test.** `test_a_version_that_shares_only_a_lower_commit_shows_what_failed`.

**Cost.** Up to 49 more rows for a failed change, and up to 50 more keys in an approval's read. Two children of one unlanded parent share a commit, so the later one owes what the earlier one failed.

**Limits.** If two failed changes share a lower commit, its name keeps the debt of the last to end. An approval that a restore brings back is not looked up.
