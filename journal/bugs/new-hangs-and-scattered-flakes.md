# Flaky hangs, and flakes of many tests, failed good changes

**Found by** two independent, model-run testers of the core, and by simulated days.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A test hung in 35% of runs, and 5 of 53 good changes failed. | Only failed tests could be unsteady. | Timeouts count as one test. |
| 40% of runs failed, each in another test, and 3 of 45 good changes failed. | Only the deciding test's own share counted. | Unless that test has failed twice, every flake counts. |
| The same, if some failures named no test. | The first fix took those for repeats. | Only the name is a repeat. |
| With 10% of such flakes, a change failed by three tests before the share was learnt. | The share was still under 5%. | Failures of different tests are themselves taken as unsteady. |

**Tests.** `test_so_does_a_job_that_hangs_now_and_then`, `test_so_do_flakes_that_strike_another_test_each_time` and `test_they_do_though_no_control_has_flaked_yet`.

**Cost.** Such verdicts take 4 to 12 failures and as many controls. After a few flaky hangs, so does each real one. It was not measured by itself.
