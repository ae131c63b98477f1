# A cancelled pull request's commits landed after a squash by hand

**Found by** an independent, model-run tester.

**How it showed.** A reviewer cancelled a queued pull request whose first commit had a key, and an admin squashed it by hand. The gate then merged the original commits, which put the key into main's history.

**Cause.** `Eligibility.weigh` let a change through as soon as its pull request was merged and it added nothing to main's tree. It looked at no objection.

**Fix.** The pull request is judged as if it were still open. So a `/cancel` on it or a twin, a request for changes, a dismissal, a push or an earlier close withdraws the change. So does a change that the gate could not see, since nobody can ask again for a merged pull request.

**Test.** `test_a_squash_by_hand_overrides_no_objection` and the two tests after it, and `test_a_cancel_keeps_the_commits_of_a_squash_by_hand_out_of_mains_history`.

**Cost.** A queued pull request that is squashed by hand during an outage is withdrawn, and those above it must be asked for again.
