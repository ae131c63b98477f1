# A commit that had used its return got a second early verdict, and stayed failed

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** It had returned, been withdrawn and been approved again. A second outage gave it a pending verdict, after which it could not return.

**Cause.** Admission looked for an earlier return only if the approval had a pull request.

**Fix.** It always looks, and the audit checks that such a change had its full proof first.

**Test.** `test_a_commit_that_has_returned_gets_its_full_proof_first` in `tests/coordinator/test_returns.py`.

**Cost.** One more key for each approval, in its batch's read of the store.
