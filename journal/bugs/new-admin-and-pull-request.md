# An admin's approval and a pull request's were confused in silence

Found by an independent, model-run tester of the forges.

**How it showed.** An admin approved a queued commit to get past a stuck check, and the change was withdrawn for that check all the same. A `/cancel` of what an admin had queued got no answer.

**Cause.** They share one change, which keeps the first approval's terms.

**Fix.** If the pull request could not land now, the admin's approval is refused with the remedy. The `/cancel` is answered.

**Test.** `test_an_admins_approval_and_a_pull_requests_are_not_confused_in_silence` in `tests/forge/test_spent_requests.py`.

**Cost.** A new 409.
