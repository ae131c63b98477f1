# An older comment that was edited into a /cancel was ignored

**Found by** an independent, model-run tester of the clients.

**How it showed.** An author commented `/merge`, a review queued the pull request, and she edited her comment to `/cancel`. It landed, and the gate said nothing.

**Cause.** A `/cancel` was dated by its comment's creation, which was before the review.

**Fix.** An edited `/cancel` counts from its last edit, in a comment or in a review's text. It counts as its writer's, and as its editor's too where the forge names one.
GitHub's timeline does, and so do both forges' webhooks. One function, `with_cancels_as_edited`, serves both forges.

**Test.** `test_an_older_comment_that_is_edited_into_a_cancel_withdraws` and the two after it, in `tests/forge/test_spent_requests.py`.

**Cost.** Mending a typo in an old `/cancel` withdraws a later request, since no timeline says what a comment was before. Gitea's timeline names no editor, so if the
webhook is lost there, a reader's comment that a writer has edited into a `/cancel` counts as the reader's, and stops nothing. Counting every edited one would let any reader cancel.

**Failed attempts.** The first fix read only the webhook of a comment's edit, which has both texts. A second such tester showed that it missed a lost webhook, a review's text on GitHub, and the editor.
Crediting only the editor would let a writer who may not merge take back another's `/cancel` by editing it, so both count.
