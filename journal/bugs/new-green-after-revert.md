# A reverted squash kept its green status when it was proposed again

Found by an independent, model-run tester of the forges.

**How it showed.** A new pull request of that commit showed `Merged as`, and Gitea's scheduled merge landed it untested. On GitHub a reopened one was closed again at once.

**Cause.** A status belongs to the commit, and a merged change was taken as final for it.

**Fix.** If an open pull request's head has merged, and merging it again would change main, the gate shows it as not queued.

**Test.** `test_a_squash_that_was_reverted_is_not_shown_as_merged_when_it_is_proposed_again` in `tests/forge/test_spent_requests.py`.

**Cost.** The first pull request then shows that status too.
