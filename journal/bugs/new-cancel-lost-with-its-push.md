# A twin lost a `/cancel` if the log lacked the push that followed it

**Found by** the project's own CI, where one test failed by chance.

**How it showed.** Two pull requests shared a head. One got a `/cancel` and then a push, both before the gate could read it. The change stayed queued for the other.

**Cause.** The cancel counted only if the forge's log showed a push away from that head after it. The log can be late or hidden. On GitHub the gate also leaves out pushes from the second in which the pull request was opened. The test met that only if a second ended between the branch's first push and the opening, and the rest of the story fitted into the next second.

**Wrong guesses.** About 130 repeats under load passed, since load made the story last longer than a second. A stopped clock did not show it either, because the stand-in waits for the second after a push. Stopping the clock one second after the first push showed it every time, with the same status as in CI.

**Fix.** The burden of proof is turned round in `forge/eligibility.py`. A cancel on a former twin counts unless the log or the timeline shows that it had another head then.

**A regression.** An independent, model-run tester cancelled a former twin at a later head, and then amended it. Gitea erased the earlier pushes, so the cancel came to count for the other pull request. The heads that later pushes replaced now count as such proof too (`test_nor_does_it_once_a_forced_push_has_erased_how_that_head_came`).

**Cost.** If the forge hides the pushes of a former twin, as for a private fork, a later `/cancel` there withdraws the other pull request too. The note says where the cancel was made, and `/merge` queues it again.

**Tests.** `test_so_it_does_if_that_push_falls_in_the_second_of_the_opening` in `tests/forge/test_spent_requests.py` and `test_so_it_does_if_the_log_of_pushes_lacks_that_push` in `tests/forge/test_requests.py` fail without the fix.
