# A long comment hid that a deleted line was back

**Found by** the [teller's stories](../undone-work.md#options), at seed 70,866: one of 444 undone ones.

**How it showed.** Under `squash`, a parent deleted a line, and someone put it back with a comment. The child landed, and the line stayed. This was shown on real git, but not on a running gate.

**Cause.** A line in the old place counts as back if it is like the deleted one, and a long comment made it unlike.

**Fix.** The lines are compared a second time, without their trailing comments.

**Test.** Four stories with a remark in `test_what_became_of_a_files_lines`. The two undone ones failed before the fix.

**Cost.** A second comparison of those lines. On 7,331 pairs of edits in this project's history, no answer changed.

**A failed attempt.** Stripping only the new line refused a good child whose neighbouring line had its comment edited.

**Left open in 0.4.0.** A line that is put back and then rewritten beyond recognition passes for someone's own, since only its last form is compared. Finding it means tracing each commit for every deletion
that has new lines in its place, and refusing once that takes too many steps. That was not tried. `test_a_deleted_line_that_was_put_back_and_then_written_over_is_undone` was expected to fail.

**What a tester of this fix found.** An independent, model-run tester showed that a line which had a long comment when it was deleted, and comes back without it, is still missed. The fix also refuses 4 of that tester's 13 good children, such as one beside a new `import re  # noqa` where `import os` was.
Dropping the deleted line's comment too would refuse more, so both are left, as `test_a_deleted_line_that_is_back_without_its_long_comment_is_undone` and `test_another_import_with_a_comment_may_take_the_place_of_a_deleted_one`, which were expected to fail. The fix stays, since a refusal that says what to do is less harmful than a wrong landing.

**Since 0.5.0.** [Git now decides](../squash-by-git.md), so any line in the place of a deleted one is a conflict, and the child is refused. That ends both silent losses. The good child beside a new import is still refused, by the rule.
