# An idle leader's /healthz was 200 after the store had died

**Found by** an independent, model-run tester of the cluster under faults.

**How it showed.** 30 s after all three members were killed, the first `/healthz` still answered 200.

**Cause.** Health looked only at failed appends, and an idle leader appends nothing. A probe started a write, but only the next probe saw its result. Failed renewals of the lease were ignored.

**Fix.** A leader that has renewed no lease for two leases' length says that the store does not answer, in `/healthz` and in its metrics. The write at each probe is gone.

**Test.** `test_an_idle_leader_that_renews_no_lease_says_that_the_store_is_gone`. A first test on real processes passed on 0.3.0 too, since its leader was not quite idle, so it was dropped.

**Cost.** None.
