# Running `connect` again dropped the approvals that were waiting

Found by an independent, model-run tester of the clients, and by an independent, model-run tester who tried public reports.

**How it showed.** After the webhook's secret was rotated, a `/merge` that waited for a check was never queued.

**Cause.** Gitea can't change a secret, so the webhook is replaced, and its age said when the gate had been connected.

**Fix.** The new webhook has the first one's age in its address.

**Test.** `test_connecting_again_forgets_no_request_that_waits` in `tests/forge/test_gitea_ways.py`.

**Cost.** None.
