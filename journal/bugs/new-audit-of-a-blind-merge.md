# The audit called a right refusal a breach

**Found by** the author of [that refusal](new-merge-of-main-undoes-parent.md), with the random test of an independent, model-run tester of the core. It showed for 2 of 7 such failures.

**How it showed.** A queued top fails because its merge of main undid its parent. `audit` reports that it "was failed for bringing other work than was approved, but would not have".

**Cause.** The audit has its own list of the reasons for such a failure, which lacked the new one.

**Fix.** It now also accepts the failure of a branch with a merge of its own whose real bases differ from those with squashes counted.

**Test.** `test_the_audit_accepts_the_failure_of_such_a_top`.

**Cost.** The audit does not check that such a merge really lost an edit, so it can miss a wrong refusal of such a branch.
