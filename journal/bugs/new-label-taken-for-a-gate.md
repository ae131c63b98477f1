# On GitHub, a label that begins with tollgate/ counted as another gate

**Found by** an independent, model-run tester of the clients.

**How it showed.** With `label = "tollgate/land"`, the check run was named `tollgate/main`, so the required check `tollgate` was never reported. A `/merge` for a branch with no gate got no answer. Landing worked.

**Cause.** Gates find each other by the prefix of the labels that `connect` makes.

**Fix.** A label stands for a gate only if it names a branch that exists, and is not the configured merge label. The branches come from `git/matching-refs`, whose
unchanged reply costs no quota. That also gives the whole name of a branch whose label was cut at 50 characters.

**Test.** `test_a_label_of_the_teams_own_is_no_other_gate` and `test_a_label_stands_for_a_gate_only_if_it_names_a_branch`, in `tests/forge/github/`.

**Cost.** A team that had such a label, and had made `tollgate/main` a required check, must require `tollgate`. Status says so. A team's label that does name a branch still counts, which errs on the safe side.

**Failed attempts.** The first fix left out only the merge label. Going by the label's description was rejected: someone who reworded one would let two gates share a status.
