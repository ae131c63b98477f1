# `check` passed an origin that hides the gate's refs

**Found by** an independent, model-run tester of the manual's claims.

**How it showed.** With `uploadpack.hideRefs = refs/tollgate`, `check` passed and the gate then took no approval.

**Cause.** It pushed and deleted a ref, and never read it.

**Fix.** It fetches the ref in between, as the gate fetches its fence.

**Test.** `test_the_check_finds_a_host_that_hides_the_gates_refs`.

**Cost.** One more fetch in `check` and in a first `up`.
