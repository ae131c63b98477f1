# One 401 erased the account's stored password

**Found by** an independent, model-run tester of public reports.

**How it showed.** Gitea refused the gate's password for four seconds. Git's `store` helper was left empty, and the gate stayed paused.

**Cause.** After a 401, git tells every credential helper to erase the login. It has no setting against that.

**Fix.** Every git that the gate or `audit` sends to a host gets one helper in place of the account's. It passes `get` and `store` to `git credential`, which sees the account's own settings, and drops `erase`.
Reading the account's helpers and wrapping each was rejected: it would repeat git's matching of URLs, and miss `insteadOf` and redirects.

**Test.** `test_a_refused_login_stays_in_the_accounts_store` in `tests/git/test_over_http.py`.

**Cost.** Two more short processes for a command that uses a helper. A revoked token stays in git's `cache` helper until that times out.
