# A pull request was held as built on one that never had its commit

Found by an independent, model-run tester of the forges.

**How it showed.** A bottom waited for its own top, which had been opened right after a push. And a pull request waited for an old one from the same branch, on which someone had just commented.

**Cause.** Gitea logs a push late, so one from before the opening seemed to have replaced a head. And its list gives a closed pull request the present head of its branch.

**Fix.** The log is not used while the timeline still has every push, and on GitHub not for the second of the opening. A closed pull request's head is taken only from its own ref.

**Test.** `test_a_push_just_before_the_opening_gives_a_top_no_claim_on_its_bottom` and `test_a_closed_pull_request_has_no_claim_on_what_is_later_pushed_to_its_branch` in `tests/forge/test_stacks.py`.

**Cost.** None. If such a top is also amended before the gate has read it, the first doubt remains, and the bottom waits.

Taking heads from webhooks brought a third way, which the next tester found. A bottom that was opened just after its top seemed to have had its head first, and the top the commit beneath.
Only readings now decide who was first (`test_a_head_from_a_webhook_is_held_but_not_as_the_first` in `tests/forge/test_claims.py`).
