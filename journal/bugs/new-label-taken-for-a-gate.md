# On GitHub, a label that begins with tollgate/ counted as another gate

**Found by** an independent, model-run tester of the clients.

**How it showed.** With `label = "tollgate/land"`, the check run was named `tollgate/main`, so the required check `tollgate` was never reported. A `/merge` for a branch with no gate got no answer. Landing worked.

**Cause.** Gates find each other by the prefix of the labels that `connect` makes.

**Fix, in part.** The configured merge label is left out.

**Still open.** Any other label with that prefix counts. Going by the label's description would fix that, but someone who reworded a description would then let two gates share one status, which is worse.

**Test.** `test_a_label_of_the_teams_own_is_no_other_gate`. Its case for another label is expected to fail.

**Cost.** A team with such a merge label that had made `tollgate/main` a required check must require `tollgate`. Status says so.

**Failed attempts.** None.
