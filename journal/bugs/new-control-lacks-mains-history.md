# A control lacked main's history, so main was called red

**Found by** an independent, model-run tester.

**How it showed.** The CI ran `git describe`. One broken change made every control fail, and the gate paused though main was green.

**Cause.** [An earlier fix](184-control-selects-no-test.md) put a control up to 200 commits back, so that its diff from the merge base showed the suspect's files.

**Fix.** That part is undone. The made parent stands on the control's base. Retrying a failed control there was weighed and dropped: under a CI that selects by the merge base, that retry would pass in every outage.

**What is left.** A commit that holds main has main as its merge base. So, as in 0.5.0, a CI that selects by that diff runs nothing in a control of main. Those two cases of `test_a_ci_that_selects_by_a_diff_runs_the_suspects_tests_in_a_control` are expected failures.

**Test.** `test_a_control_has_all_of_mains_history`.

**Cost.** Not measured.
