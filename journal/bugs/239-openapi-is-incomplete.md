# `/openapi.json` lacked several requests

**Found by** an independent, model-run tester.

**How it showed.** It had no `/v1/me`, `/v1/gates`, sign-in, forge's webhook or revert's 201.

**Cause.** It was made from the requests that the leader answers, and no others.

**Fix.** It describes the others too.

**Test.** `tests/coordinator/test_openapi.py` holds it against the router.

**Cost.** None.
