# A far-dated edit of a workflow kept every build on Gitea Actions from passing

**Found by** an independent, model-run tester.

**How it showed.** The gate could not read any build's results.

**Cause.** It listed workflows by `contents`, whose reply has the dates of each file's last commit.

**Fix.** It lists them by `git/trees`.

**Test.** `test_a_workflow_is_read_though_its_last_edit_has_a_far_date`.

**Cost.** The last 500 listings are kept in memory.
