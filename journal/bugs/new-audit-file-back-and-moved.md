# `audit` called a right refusal a breach, after a deleted file came back and was moved

**Found by** an independent, model-run tester of the fixes.

**How it showed.** Under `squash`, a parent deleted a file, one change put it back, and another moved it. The child failed as the manual says, and `audit` exited 1.

**Cause.** It sought a cause only in files that differ between the squashed commit and main. Both lacked that path.

**Fix.** It is also a cause if main, or a merged change, has a commit that adds the deleted file again. The changes count because one landing may carry both steps.

**Test.** `test_a_deleted_file_that_came_back_and_was_moved_is_cause_for_a_refusal`. The tester's script holds.

**Cost.** One pass over the later commits for each such refusal, not timed. A merge of main into an old branch also seems to add the file, so the audit can now excuse a wrong refusal behind one.

**Since 0.5.0.** [Git now decides](../squash-by-git.md), and the audit asks it the same, so it no longer traces files.
