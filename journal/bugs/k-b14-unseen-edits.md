# On Gitea, two kinds of edit in an outage caused no question

**Found by** a reading of [the design's own record](../blind-spells.md).

**How it showed.** An old comment could be a `/cancel` for part of an outage, and the pull request could land unasked. It took a comment that the gate had never read, or one more edit before its next reading.

**Cause.** Only stored comments were compared, and a webhook refreshed a comment's time before the comparison.

**Fix.** An unknown comment that was edited before the outage ended counts as an unseen change. A webhook refreshes nothing until the comments have been compared.

**Test.** `test_an_unseen_edit_counts_though_the_gate_had_never_read_that_comment`. `test_an_unseen_edit_counts_from_its_own_time_and_a_deletion_from_the_end_of_the_outage` had pinned the webhook's excuse, and now demands the question.

**Cost.** If the first event on a queued pull request after an outage is an edit or a deletion of an old comment, the gate asks again.
