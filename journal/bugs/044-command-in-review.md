# A command in a review's text was ignored

Found by an independent, model-run tester who tried public reports.

**How it showed.** A review that began with `/cancel` got no answer, and the pull request landed.

**Cause.** Only a review's state was read.

**Fix.** On both forges its text counts as a comment that follows it. A `/merge` there is about the commit that was reviewed.

**Test.** `test_a_command_in_a_review_is_about_the_commit_that_was_reviewed`, and the case `in-a-review`, in `tests/forge/test_pull_requests.py`.

**Cost.** None.
