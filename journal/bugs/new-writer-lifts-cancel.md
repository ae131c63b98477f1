# A writer who may not merge lifted a `/cancel`

**Found by** an independent, model-run tester.

**How it showed.** Only some writers could merge. While the gate was down, another writer approved a cancelled bottom, which was then squashed by hand. Its top landed the cancelled commits.

**Cause.** For a merged pull request, `Eligibility.is_taken_back` took every writer for one who may merge.

**Fix.** If it was ever stopped, the branch's rule is asked whether its writer may merge.

**Test.** `test_only_one_who_may_merge_lifts_a_cancel_just_before_the_squash`.

**Cost.** Each look at the top of such a bottom reads that bottom and the rule once more.

**Since 0.7.0** [a simpler rule](../returns-after-a-check.md#squashes-by-hand) has replaced this, and its tests have changed with it.
