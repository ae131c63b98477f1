# An outage of the CI's cache failed every good change

**Found by** an independent, model-run tester.

**How it showed.** As the manual asks, controls ran without the cache and all other builds with it. The cache's server went down, and each queued change failed for its tests while main showed green.

**Cause.** Every control was on `tollgate-ci/main/**`, so no build ran the suspect's prefix in the suspect's way.

**Fix.** A control that has passed is pushed again as a new commit under `tollgate-ci/chain/**`, and passes only with that run too (`ci_losses.must_repeat`). So is a build of bare main, once the CI has run a queued change to no verdict.

Two other designs were dropped on paper. Pushing both runs at once would exceed `max_builds`. Letting controls take the two names in turn would leave the proof free to cite only those that pass.

**Test.** `test_an_outage_that_spares_the_controls_branches_fails_nobody` and `test_a_new_leader_tells_a_controls_two_runs_apart`.

**Cost.** A control that passes takes two runs of the CI, one after the other.
