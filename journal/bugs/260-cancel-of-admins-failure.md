# The gate said that `/cancel` prevents a return, and ignored it

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** An admin approved a pull request's head, which failed in an outage. Its author wrote `/cancel`, as the gate's comment advised, and the commit returned and landed.

**Cause.** Only a change with a `pull` heeded the forge, and an admin's has none.

**Fix.** Such a change does not return after a `/cancel`, a close, a request for changes or a push on any pull request that has had its commit as head. The change in its place heeds the first three up to its push. A draft mark does not count, since an admin may approve a draft.

**Test.** `test_a_pull_request_can_call_back_a_failed_change_of_an_admins` and the next, in `tests/coordinator/test_returns.py`.

**Cost.** That return waits while the forge is down. A commit that no pull request has had asks the forge nothing.
