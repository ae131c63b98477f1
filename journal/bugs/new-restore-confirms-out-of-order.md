# After a restore, a verdict was confirmed on steps that were out of order

**Found by.** An independent, model-run tester, during the work on 0.8.0.

**How it showed.** The backup was taken while the deciding build ran. The proof then cited a last control that had ended before that build began, and the audit reported it.

**Cause.** The restore gave that build its result, but no index for its end. So every control seemed to have ended after it.

**Fix.** It ends at the index of the restore. The tester's case then showed that the audit never saw that build end either, and now it does.

**Test.** `test_a_deciding_build_that_ran_in_the_backup_ends_after_all_that_the_backup_saw`.

**Cost.** The proof needs one more control.
