# A rebased change landed without the test that it had failed

**Found by** an independent, model-run tester.

**How it showed.** With a job that tests only what changed, a change failed a neighbour's test. After a rebase, or a retry that followed 200 other failures, it passed without that test and broke main.

**Cause.** What a failure's diff had shown was kept by commit id, for the last 200 commits.

**Fix.** The archive keeps it for good, under the change's commit, pull request, ref, and author and title (`core/diffs/versions.py`). An approval inherits what any of those names owes, and a landing repays it. A larger table in the state would only have moved the limit. A patch id would miss an amended change.

**Test.** `test_a_later_version_shows_what_failed_until_one_lands`.

**Cost.** One more read of the store for each batch of approvals, and up to four small rows for a failed change. A copy with a new commit, title and ref is not recognised. Nor is a rebased one whose approval a restore brings back.
