# Confirming the failure of a deep stack's bottom felled one leader after another

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** With 950 layers and 500 changes on top, each leader spun on the confirmation and was replaced before it had stored it.

**Cause.** `upheld` visited each child once for each of its parents, and scanned its parents each time.

**Fix.** It goes through the dependents once, in order of id, with one set of the parents that are still unconfirmed. Old records replay to the same state.

**Test.** The plays `a_verdict_is_confirmed` and `a_verdict_on_pull_requests_is_confirmed` in `tests/limits/test_growth.py`. With the old code, the steps of `Upheld` for each link rose from 122 to 318 between depths of 25 and 100.

**Cost.** None.
