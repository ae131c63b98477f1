# The operator's expired login failed a good change

**Found by** the project's own notes, as a known limit. An independent, model-run tester then showed it on real processes.

**How it showed.** A listed host refused the login in `git-credentials`, and after ten minutes the change failed.

**Cause.** Only hosts that main needs could cause a pause.

**Fix.** A 401 or 403 from a host that was shown a login is a pause. Since [075](075-borrowed-login.md), that host is one that the operator chose for this.

**Test.** `test_an_expired_login_for_a_listed_host_is_an_outage`.

**Cost.** The queue waits until the login is renewed, or the change is withdrawn. A host that answers a bad login with 404 still fails the change after ten minutes, since a misspelt name looks the same.

**No fix exists for that, or for a new host that is down.** A broken change names a repository that never existed, or a host that has gone for good. The gate gets the same 404 or the same silence, for as long as it waits, and must end that change. So any bound also fails a good change whose outage is longer.
