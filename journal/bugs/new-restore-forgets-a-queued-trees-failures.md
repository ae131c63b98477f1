# A restore forgot the failures of a queued tree

**Found by.** An independent, model-run tester, during the work on 0.8.0.

**How it showed.** There were three finds. A tree with three failures landed on one pass. Under `[ci]` with `selects_tests`, a failed tree lost its base and landed on a narrower pass. And the first fix of N5, which showed every file to every queued change, stopped a gate whose main had a red package that nobody touched.

**Cause.** The origin knew nothing of failures that had decided nothing yet, so a restore had to assume either none or all.

**Fix.** The fence lists each queued change whose tree has failed, with the passes that it owes (`core/landing/debts.py`). A restore gives it that debt, and only those changes lose their base. The same goes for an edit of the server's file, and every other record that voids a tree now keeps its base. The other option was to make every queued change owe seven passes after a restore. That needs no push, but costs a small pool seven runs in a row, and leaves the bases.

**Test.** `test_a_restore_is_no_new_lottery_for_a_tree_that_has_failed`, `test_a_restore_widens_nothing_for_a_change_that_has_not_failed` and `test_a_tree_that_failed_before_a_landing_is_shown_every_file_after_a_restore`.

**Cost.** A debt that grows gets a push within a poll, so up to seven for a broken change, and none under `pushes_per_minute`. The search takes 9 ms with 50,000 queued.
