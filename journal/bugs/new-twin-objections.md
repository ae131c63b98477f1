# A `/cancel` on a closed twin, or a dismissed request for changes on a twin, did not count

Found by an independent, model-run tester of the forges.

**How it showed.** A reviewer wrote `/cancel` and closed the pull request, and the commit landed through its approved twin. So did one whose twin had a request for changes that was then dismissed.

**Cause.** Only the cancels of open twins were passed on, by a mechanism of their own.

**Fix.** That mechanism is gone. The objections on every pull request with that head are stored and put into each open one's timeline, as [an erased `/cancel`](new-cancel-erased-unseen.md) is.

**Test.** `test_a_cancel_counts_for_a_twin_though_its_own_pull_request_leaves_at_once` in `tests/forge/test_requests.py`, and `test_a_request_for_changes_on_a_twin_spends_the_approval_though_it_is_dismissed` in `tests/forge/test_spent_requests.py`.

**Cost.** Closed twins are read too. On GitHub, a request in the same second as a twin's objection may have to be repeated.

A second tester showed the same with a push in place of the close. The log of pushes now tells whether a `/cancel` came while that twin had the head. `test_a_cancel_counts_for_a_twin_though_its_own_pull_request_is_pushed_to_at_once` shows it.
