# A test that failed half the time failed a good change

**Found by** the project's own simulations, and shown on a running gate by an independent, model-run tester.

**How it showed.** Four failures against one passing control made a verdict.

**Cause.** Only the default policy counted failures, and nothing counted controls.

**Fix.** A test is unsteady if it has failed one of the suspect's controls, or 5% of the last runs of good trees. The core then asks for so many failures that chance would give them once in 100,000 times, up to 12, and as many passing controls (`proof.lacking`).

A tester of the fix diluted that share with builds that skipped the test, so one known flake of a named test is now enough.

**Tests.** `test_a_test_that_has_failed_a_control_needs_more_failures_and_as_many_passes`, and `test_so_does_one_that_has_often_failed_good_trees`.

**Cost.** A job that names no tests can't tell one flake from another, so a flaked control costs its verdict about one more run. That was not measured by itself.
