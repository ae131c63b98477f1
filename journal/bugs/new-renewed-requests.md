# Six more ways in which a return after a check went wrong

**Found by.** An independent, model-run tester, while 0.8.0 was being made.

**How it showed.** A return dropped its `after`. A top returned after its bottom was cancelled and asked for again. A review that a withdrawal had ended was renewed by the next check. A review from while the change was out survived its withdrawal. A cancelled wait went on promising its return. A restart forgot a token's return.

**Cause.** The forge renewed requests, and knew neither the change's terms nor its parents.

**Fix.** That code is gone. See [the one way in](../returns-by-construction.md). A withdrawal also ends the requests that came while its change was out.

**Test.** `tests/coordinator/test_returns_after_checks.py`. The testers' own scripts cover the rest.

**Cost.** A pull request that is out for a check at the upgrade needs a `/merge`.
