# A listing counted a change twice if it ended meanwhile

**Found by** an independent, model-run tester of the clients.

**How it showed.** Under load, `GET /v1/changes?state=all` sometimes gave a `total` that was too high. The page was right.

**Cause.** The queue is counted first, and the endings afterwards. A change that ended in between was dropped from the page, but not from the count.

**Fix.** The search of the endings leaves out every change that was counted as queued.

**Test.** `test_a_change_that_ends_during_a_listing_is_counted_once`.

**Cost.** With `state=all`, the ids of the queue are passed to the index. I did not time that.

**Failed attempts.** None. Subtracting the page's duplicates would miss a change that is on another page.
