# A `/cancel` in a review that was deleted at once was missed

**Found by** an independent, model-run tester.

**How it showed.** On Gitea, such a review withdrew nothing, though its webhook arrived. Nor did a request for changes that was deleted as quickly.

**Cause.** The connector read only a webhook's `comment`, and a review comes under `review`.

**Fix.** Both are noted from the webhook. It has no id and no time, so the note lies between the pull request's last change and the webhook's arrival. While the timeline still shows that person's objection, the timeline's time counts. So a late webhook does not take back an approval that followed the review.

**Test.** `test_a_review_counts_though_it_is_deleted_before_the_gate_looks` and `test_a_late_webhook_of_a_review_that_still_shows_takes_back_no_later_request`.

**Cost.** If the review is deleted and its webhook is late or sent again, a request in between must be repeated.
