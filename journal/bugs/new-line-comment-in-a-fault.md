# A comment on a line of the diff withdrew a change while its timeline could not be read

Found by an independent, model-run tester of the forges.

**How it showed.** The comment began with `/cancel`, and Gitea answered 502 for the timeline for five seconds.

**Cause.** Gitea's log shows such a comment like any other. The gate told them apart by the timeline, and took any error there for a true `/cancel`.

**Fix.** It then asks the list of plain comments. If all of Gitea is down, it reads the log again later. A doubt still counts as a `/cancel`: if the comment has been edited, or if both lists fail while Gitea answers. Asking for the one comment would have been cheaper, but was not shown to tell the kinds apart.

**Test.** `test_while_a_timeline_cannot_be_read_only_a_true_cancel_is_kept` in `tests/forge/test_newer_gitea.py`.

**Cost.** One more call, in that fault only. A `/cancel` in the text of a review was lost if it was edited away with no webhook before that fault ended.

**Replaced in 0.5.0.** The gate no longer tells them apart in a fault. It asks again, as after a [blind spell](../blind-spells.md), so neither is withdrawn at once and neither lands unasked. The test is now `test_while_a_timeline_cannot_be_read_what_may_be_a_cancel_lands_nothing_unasked`.
