# An older comment that was edited into a /cancel was ignored

**Found by** an independent, model-run tester of the clients.

**How it showed.** An author commented `/merge`, a review queued the pull request, and she edited her comment to `/cancel`. It landed, and the gate said nothing.

**Cause.** A `/cancel` was dated by its comment's creation, which was before the review.

**Fix, in part.** The webhook of an edit has both texts and the time of the edit. If the edit made the `/cancel`, the gate keeps it under that time.

**Still open.** If Gitea's webhook is lost, the gate has only the timeline. That does not say what the comment was before, so dating by the last edit would let a corrected typo in an old `/cancel` withdraw a later request.
I did not build that, though it errs on the safe side. An independent, model-run tester of the fix showed that it also misses the text of a review on GitHub, whose webhook the gate does not read for commands (`test_so_does_an_older_review_on_github`, expected to fail).

**Test.** `test_an_older_comment_that_is_edited_into_a_cancel_withdraws`. Its case with no webhook is expected to fail.

**Cost.** None.

**Failed attempts.** None.

**Two more finds of a second such tester.** The edit counts as the writer's and not the editor's, so a reader's comment can't be made into a `/cancel` (`test_so_does_a_readers_comment_that_the_author_edits`, expected to fail).
And under load, a `/merge` two seconds after a `/cancel` was neither queued nor answered in 2 of 19 cases, against 0 of 32 before this fix. One of the two had a plain `/cancel`.
By the code, such a `/merge` is spent if it comes before the last look has withdrawn the change. Nobody forced that order, so it has no test.
