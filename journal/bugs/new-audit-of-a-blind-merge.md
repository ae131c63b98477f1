# The audit called a right refusal a breach

**Found by** the author of [that refusal](new-merge-of-main-undoes-parent.md), with the random test of an independent, model-run tester of the core. It showed for 2 of 7 such failures.

**How it showed.** A queued top fails because its merge of main undid its parent. `audit` reports that it "was failed for bringing other work than was approved, but would not have".

**Cause.** The audit has its own list of the reasons for such a failure, which lacked the new one.

**Fix.** None yet.

**Test.** `test_the_audit_accepts_the_failure_of_such_a_top` is expected to fail.
