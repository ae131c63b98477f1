# A tolerated test and one outage failed a good change

**Found by** an independent, model-run tester.

**How it showed.** A good change added a failing test that its job tolerates. One outage then failed its builds, and it was failed by a control that had passed before the outage.

**Cause.** The printed name counted as the first failure, as all twelve rungs and as the second failure.

**Fix.** As for [142](142-silence-convicts.md).

**Test.** `tests/stories/test_one_outage.py` plays one outage at many offsets and lengths against each kind of job. `test_a_printed_name_is_no_first_failure`, `test_rungs_that_only_name_the_test_do_not_count`.

**Cost.** A job that goes on after a failed test now needs three runs for a verdict.
