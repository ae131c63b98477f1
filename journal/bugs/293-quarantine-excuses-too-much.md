# A quarantine excused a broken teardown, or switched off other tests

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** Three changes landed broken. One broke the teardown of a fixture with parameters, which pytest runs during the next test's set-up. One leaked a connection, and pytest-rerunfailures never ran the teardown that checks that. One broke a test that pytest-dependency had skipped, since it depends on the quarantined one.

**Cause.** The plugin excused every error of a set-up. It also changed the report after other plugins had acted on the failure, and before they had finished: one held teardowns back for a rerun that then never came.

**Fix.** A failure now stays a failure until it is logged, so any plugin that reruns tests works as it does by hand. An error whose traceback passes through the end of a fixture is never excused. Plugins that note results last are shown a pass, so the dependants run. If a test is skipped all the same, with a reason that names an excused test, it fails. The finder's idea was to excuse earlier, where `xfail` acts. That would mend the reruns, but still skip the dependants.

**Test.** `test_nor_that_of_a_fixture_which_ends_as_the_test_is_set_up`, `test_a_plugin_that_reruns_tests_sees_the_same_failure_at_each_step` and `test_an_excused_failure_switches_off_no_other_test`. `large_tools.py` has the same with the real plugins.

**Cost.** A quarantined test is now rerun as often as the job asks. A plugin that skips dependants without naming the failed test is still not noticed.
