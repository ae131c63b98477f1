# A restore garbled waits, projects and trends

**Found by** an independent, model-run tester of the runbook.

| how it showed | cause | fix |
| --- | --- | --- |
| A queued change had "waited 3s" after 42. | It came back with the restore's time. | A pin has the time. |
| Changes since the backup were in the project "(not known)". | An ending had no paths. | It has the eight that the archive keeps. |
| Periods came twice and out of order, and 100 recovered changes pushed a day out of the plots. | Each count went into the last period, or a new one after it. | It goes into the period of its time. |
| The plot had a queue of 1 where there had been 150. | Each recovered change was queued and ended at once. | At first those periods said nothing of the queue, so the plot kept the backup's length. Their lengths are now worked back from the restored queue and the counts. |

**Test.** `tests/coordinator/test_restored_figures.py`.

**Cost.** A pin has one more number, and an ending up to eight paths. Not timed. Pins and endings of earlier releases have neither.

**The exact time.** An independent check of the record saw an approval's time come back 78 ms early, since the pin is pushed before the approval is recorded. The record now takes the pin's time (`Approved.pinned_at`, `test_a_change_that_comes_back_has_the_very_time_of_its_approval`). So each wait that the gate shows includes that push.
This was first left unbuilt, because the forge's reporter then puts a close or a `/cancel` that came during the push after the approval. Those three comparisons only choose a comment. What may land goes by `asked_at`.

An independent, model-run tester of the worked-back lengths found that the backup's own period kept its old length. It now follows the counts too (`test_the_backups_own_period_follows_what_came_back_in_it`).
