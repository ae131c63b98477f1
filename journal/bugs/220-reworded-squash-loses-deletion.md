# The child of a reworded squash merged without its deletion

**Found by** an independent, model-run tester.

**How it showed.** An admin reworded a squash, which dropped its trailers. A child that deleted one of its parent's files read as merged, and the file stayed.

**Cause.** A [rewritten squash](new-rewritten-squash.md) was known only by its trailers.

**Fix.** The record already lists the merged changes that main has lost. A change that holds commits of one is merged twice: directly, and right after that parent. Unless both give the same tree, it is refused, or fails as a conflict (`coordinator/merging/lost_squashes.py`). Refusing every such child would have blocked the documented way to land lost work again.

**Test.** `test_a_child_that_undoes_part_of_a_squash_with_no_trailers_is_refused`, and the test after it.

**Cost.** Three more merges each time that such a change is checked.

**No fix exists** for a deleted line that someone later adds elsewhere in the file. An undoing and an unrelated edit give the same commits, and the child lands [as git would merge it](../squash-by-git.md).
