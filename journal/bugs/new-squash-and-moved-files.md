# Moved files misled the check for undone work in three ways

**Found by** an independent, model-run tester of the clients and connectors.

**How it showed.** All three are under `squash`.

1. A parent added a file, and a line of it was reverted. A child that moved the file was merged without the line that its comparison showed.
2. A parent deleted a file and was reverted, and someone then renamed the folder. The child was merged, and the file stayed.
3. A file was moved on main before a parent that edited it landed. Every child was refused as undone, though nothing was.

**Cause.** In the first two, [the check](../undone-work.md) compared entries at one path, and took one absent file for another: the child's for the state before the parent, and main's for the parent's deletion.
In the third it wanted the work to be whole in the commit that moved the file, which was older than the work's landing.

**Fix.** A child has taken work back only if it has not moved the file. A deleted file counts as back if a commit has added it again, and its moves since then lead to a file.
A moved file must have had the work whole at its present path at some time, and no longer at each move.

**Tests.** `test_a_child_that_moves_a_file_has_not_taken_its_work_back`, `test_a_deleted_file_that_is_put_back_and_moved_is_no_look_alike` and `test_a_file_may_be_moved_before_the_parent_lands`. Each failed before the fix.

**Cost.** A child whose parent deleted a file costs one more search for renames and one look at each commit since its fork, which were not timed. A child that both moves a file and takes its work back must now merge main.

**A failed attempt.** The first fix looked for a deleted file among the renames between the fork and main's tip. An independent, model-run tester of that fix broke it both ways. A file that was put back, moved and then grew was no longer like itself, so the child landed.
And any new `.gitkeep` was paired with an empty file that the parents had moved and filled, so a good child was refused (`test_the_parents_own_move_does_not_bring_a_file_back`). Whether a commit added the path again needs no likeness.

**Dropped unbuilt.** Refusing for any look-alike of a deleted file would be simpler, but every new empty `__init__.py` is one.

**Left as it is.** A child must merge main if its parent deleted a function and someone then put a like one in exactly that gap. That refused 3 of 80 good children in an earlier tester's trial, and it is in the manual's table: the same bytes come from an undoing and an edit.

**From a second such tester.** A file that a merge commit kept was not seen to be added again, since git shows no diff for a merge unless asked (`test_a_deleted_file_may_come_back_in_a_merge`). That is fixed.
A child must also merge main if the deleted path was used again and that file was then moved, or deleted beside a new file that git takes for it. That is left: it is the safe side, and the manual's table says so. `test_a_new_file_at_a_deleted_files_path_may_be_moved` was expected to fail. Excusing a file that is unlike the deleted one would also excuse one that was put back and rewritten in a single commit.

**Since 0.5.0.** [Git now decides](../squash-by-git.md), with its own search for renames. A new file at a deleted file's path may be moved, and its test passes.
