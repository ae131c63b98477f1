# A CI that selects tests ran none in a control

**Found by** earlier testers, and listed as a known issue.

**How it showed.** An outage failed a good change, since its controls passed without running the tests that the outage struck.

**Cause.** A control's commit had main as its parent, so its diff was empty.

**Fix.** The parent is now made as a control's base is for a worker, and differs in the suspect's paths (`ci/control_parents.py`). At first it stood on an earlier commit of main, so that the diff from the merge base showed them too. That was [undone](new-control-lacks-mains-history.md).

The first version gave such a parent to a build of main after any loss of the first change. If the host had refused that change for a secret, it refused the parent too, and the change never got its verdict. `test_a_tree_that_the_host_refuses_waits_until_it_is_withdrawn` now looks at every pushed commit.

**What is left.** A control has main's own tree, so no parent helps a CI that compares with main's tip. Nor does one help with the merge base, or with a CI that replays results under both names.
No fix is possible, since the gate chooses only the commit, and nothing in a commit can force a CI to run a test. Every tree without the change passes and every tree with it fails, which are a broken change's reports: `test_an_outage_that_controls_hide_by_replaying_results_fails_no_good_change` is an expected failure. And between a change's lost builds, a pass of any tree still counts, whatever it selected.

**Test.** `test_a_ci_that_selects_by_a_diff_runs_the_suspects_tests_in_a_control`.

**Cost.** A lint of that diff may fail, and merging then pauses.
