# A top landed unasked after an outage had hidden a `/cancel` on its squashed bottom

**Found by** an independent, model-run tester.

**How it showed.** The bottom had been squashed by hand, and its top was queued. In an outage the bottom got a `/cancel`, which was deleted. The top landed the bottom's commits.

**Cause.** Only a queued pull request and its twins were checked for unseen changes.

**Fix.** If such a bottom has changed unseen since its top was asked for, the top must be asked for again.

**Test.** `test_a_cancel_that_an_outage_may_hide_after_the_squash_takes_a_new_request`.

**That fix withdrew good tops.** The next tester showed that a "Thanks" on the bottom during a restart was enough. A queued top now keeps its place and is asked at its landing, as for a change of its own.
The test is `test_a_top_keeps_its_place_and_is_asked_if_its_squashed_bottom_changes_unseen`.

**Cost.** After any comment on that bottom during an outage, the top holds the landing until someone answers, for up to `hold_seconds`.
