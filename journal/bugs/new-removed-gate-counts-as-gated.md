# A removed gate's branch counted as gated for good

**Found by** an independent, model-run tester.

**How it showed.** A pull request for main landed the unreviewed commit of one that was open for that branch. When the gate was added again, it landed a review from the time when the branch had none.

**Cause.** The gates of a repository are those that its webhooks name, and `connect` never dropped a name.

**Fix.** On Gitea, `connect` drops each branch that a webhook at its own address names and the configuration lacks.

**Test.** `test_a_branch_whose_gate_was_removed_counts_as_one_with_none`.

**Cost.** Two separate gates of one repository need different addresses, or connecting one disconnects the other.

**What stays.** On GitHub the mark is a label, which does not say whose it is, so `connect` could delete that of another installation's gate. The operator must delete it, and the test is an expected failure there. Putting the gate's address in the label's description has not been tried.
