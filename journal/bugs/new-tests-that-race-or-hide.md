# Four smaller faults of the tests

**Found by** independent, model-run testers of release 0.7.0, and the last by a developer's run on busy cores.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `test_what_was_forced_off_main_is_not_built_again` timed out in one run of five. | It noted the next build's id only after main had moved, and waited for a later rebuild. If the gate had planned one already, the appeal closed and no other came. | It waits for the appeal's end, which stays true. It then checks every rebuild that the record has after the move, and that the verdict still stands. |
| `test_real_suite` always timed out in a clone under `/tmp`. | The job's Python lies in the clone, and a sealed job has its own `/tmp`. | The benchmark lists that folder in `TOLLGATE_SHOW`. |
| An expected failure passed on a set-up that was stuck. | Two harnesses reported a timeout as an `AssertionError`, which those marks accept. | They raise `TimeoutError`, as the other two harnesses did. |
| `test_a_stopped_job_may_clear_up_as_another_account_and_over_the_network` once got no datagram. | The signal came just before the shell forked `sleep`, so its trap waited behind that. Outside the gate, on a loaded machine, that happened in 47 of 600 runs. | The job says that it has started from within the command that waits. That form failed in none of 600. |

None of these changed the gate.
