# A second approver could not withdraw the change

**Found by** an independent, model-run tester.

**How it showed.** Two people approved one commit. The second got 403 for a withdrawal, and the change landed. So did the only approver once somebody else had retried it.

**Cause.** `Owners` read only the first approver of that one change.

**Fix.** A change keeps its further approvers in `also_by`, and the approvers of earlier changes of the same commit count too. The pin of a further key names them too, so they outlast a restore. The first attempt read the history before it was indexed.

**Test.** `tests/coordinator/test_owners.py`.

**Cost.** While a leader indexes its history, someone who is not on the change's record gets 503 in place of 403.
