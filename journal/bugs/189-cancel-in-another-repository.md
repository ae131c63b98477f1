# A `/cancel` in one repository withdrew another's pull request

**Found by** an independent, model-run tester.

**How it showed.** One installation gated two repositories on Gitea, and one gate was stopped or removed. A `/cancel` on its pull request 1 withdrew the other repository's pull request 1.

**Cause.** The front sent a webhook that matched no running gate to all of them. They share one secret, and the Gitea connector never looked at the repository.

**Fix.** The connector ignores a webhook unless its repository has the id and the time of creation of its own, so a renamed one still counts and a namesake on another Gitea does not. Until it has read those, it goes by the name. The front answers 503 for a stopped gate's repository.

**Test.** `test_a_cancel_in_another_repository_withdraws_nothing` and `test_a_stopped_gates_webhook_goes_to_no_other_repository`.

**Cost.** None.
