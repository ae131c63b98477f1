# On Gitea, an outage that ended just after a 404 withdrew a pull request

**Found by** a model-run developer, who replayed `test_switching_pull_requests_off_for_a_while_withdraws_none` while [looking for another race](../races-in-ci.md).

**How it showed.** Pull requests were switched off and on again, and in 1 of 60 rounds the queued change was withdrawn.

**Cause.** After a 404 for a pull request, the gate asked for the repository and the list, to tell a deletion from an outage. If the outage had ended in between, both answered, and the 404 counted.
The lookups of rights, teams and code owners had the same gap. I did not read that round's record, so the match rests on forcing this order, which gives a closed pull request every time.

**Fix.** The thing must be refused again after that answer. Only two outages, each ending within one call, can now pass for a deletion.

**Test.** `test_an_outage_that_ends_just_after_its_404_deletes_no_pull_request`.

**Cost.** Looking up something that does not exist takes twice the calls: four, or six for a pull request. Such things are a deleted pull request, a team that someone is not in, and a place with no `CODEOWNERS`.

**Failed attempts.** The first fix left out the paged lists. An independent, model-run tester of it timed an outage on the list of dependencies, and a blocked pull request landed, twice in two tries.
That list is now asked for again too (`test_such_an_outage_hides_no_dependency`). The lists of a fork's activity and of a reopened pull request's commits still ask once, and nobody has tried to break those.
