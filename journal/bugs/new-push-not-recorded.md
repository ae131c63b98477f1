# On Gitea a plain `/merge` was refused for good after a close, a push and a reopening

Found by an independent, model-run tester of the forges.

**How it showed.** The answer said that the request was not of the head. A label that was set at opening got the same.

**Cause.** A request counts only after the head's recorded push. Gitea records none for a closed pull request, and records the opening's after its labels.

**Fix.** The gate stores when it first saw an unrecorded head, and counts the requests after that. The opening's push goes before the opening's labels.

**Test.** `test_a_request_counts_where_gitea_records_no_push_before_it` in `tests/forge/test_gitea_ways.py`.

**Cost.** None.
