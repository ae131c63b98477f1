# A `/cancel` on a top withdrew its good bottom

**Found by** an independent, model-run tester, in the fix for [a twin's lost `/cancel`](new-cancel-lost-with-its-push.md).

**How it showed.** A top was cancelled, reset to its bottom's head, and written anew. At that last push the queued bottom was withdrawn.

**Cause.** The `/cancel` counted for every head that the top had left since, and not only for the first.

**Fix.** It counts for the heads that were left up to the first push which is dated over two seconds after it.

**Test.** `test_a_cancel_from_before_a_top_was_reset_to_its_bottom_does_not_count_for_that`.

**Cost.** None. If the forge hides the reset, as for a private fork, the bottom is still withdrawn.
