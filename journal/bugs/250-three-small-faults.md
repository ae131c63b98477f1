# Three small faults

**Found by** independent, model-run testers.

**A failed change read as queued after the one behind it had merged.** Its ending went along in that landing's push, whose reply was lost, and the leader then counted only the landing's own endings as saved. After each move of the fence, the leader now reads which endings the origin has, as a restore already did. The test is `test_an_earlier_failure_that_it_took_along_is_shown_no_later_than_its_landing`.

**In a pause, an urgent change's parent landed, and the change then failed.** Such a parent now waits until a named change that needs it has passed on top of it, and is not held by the forge. A rough version of this rule let a stack deeper than the window wait for ever, so the window now begins behind it. The tests are the last three of `tests/stories/test_pauses.py`.

**Gitea pages a run's jobs in no order.** A job that ended between two pages could hide another. The gate now counts distinct ids against the list's total, and reads it again up to five times. By an outside study, 9 of 25 readings of 60 jobs on PostgreSQL missed some while one ended. `tests/forge/test_gitea_job_pages.py` imitates that shift, and does not run PostgreSQL.
