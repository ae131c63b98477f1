# Under squash, a fast-forward of main failed as a conflict

Found by an independent, model-run tester who worked as a new user, and by one who tried public reports.

**How it showed.** A branch landed, another change edited the same line, and the author merged main and went on. The next approval failed as a conflict, though it contained main.

**Cause.** Git saw two merge bases, main's tip and the squashed commit. They conflicted with each other, so the merged base matched neither side.

**Fix.** A base that another holds as a squash is dropped. See [merging across squashes](../merging-across-squashes.md).

**Test.** `test_a_branch_that_contains_main_lands_as_it_is` in `tests/coordinator/test_squashed_work.py`.

**Cost.** A few more runs of git for such a branch. Not measured by itself.
