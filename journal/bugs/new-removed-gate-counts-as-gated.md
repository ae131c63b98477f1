# A removed gate's branch counted as gated for good

**Found by** an independent, model-run tester.

**How it showed.** A pull request for main landed the unreviewed commit of one that was open for that branch. When the gate was added again, it landed a review from the time when the branch had none.

**Cause.** The gates of a repository are those that its webhooks name, and `connect` never dropped a name.

**Fix.** On Gitea, `connect` drops each branch that a webhook at its own address names and the configuration lacks.
On GitHub the mark is a label, which did not say whose it was. `connect` now puts a hash of the gate's address in its description, and deletes each label with that hash whose branch the configuration lacks. The App's id would not do, since two installations may share an App.
It also names any other branch that counts as gated, such as one whose gate was removed before the upgrade or at another address.

**Test.** `test_a_branch_whose_gate_was_removed_counts_as_one_with_none` on both forges, and `test_connect_deletes_only_the_labels_of_its_own_removed_gates`.

**Cost.** Two separate gates of one repository need different addresses, or connecting one disconnects the other.
