# A change that was shown as withdrawn landed after a restore

**Found by** an independent, model-run tester who reproduced the project's own known limits, and an independent, model-run tester of the cluster under faults.

**How it showed.** With the origin down, a withdrawal got 503, but a read showed it. A restore queued the change again, and it landed. So did one that was withdrawn in a
dry run.

**Cause.** A read waited 5 s for the origin, and then showed the ending anyway. After a restore, a plain `resume` also released changes that the origin had no trace of.

**Fix.** The record now says which endings the origin has taken (`endings_saved`). Until then a change reads as queued, on any leader, and a page of events stops short of
the ending. After a restore, changes with no trace hold the pause until `resume --confirm`. So does the whole queue if the refs are older than the backup or than main.
The tester's script for the dry run was adapted to that, and its copy still fails on 0.3.0.

**Test.** `test_an_ending_is_not_shown_while_the_origin_lacks_it`, `test_a_change_that_the_origin_has_no_trace_of_lands_only_once_it_is_confirmed` and
`test_pins_that_are_older_than_the_lost_records_are_no_trace`.

**Cost.** One more record for each push of endings. While the origin takes no push, a reader of events waits at the first ending. The counts in `report` and `trends`
still include hidden endings. If a gate goes from live to a dry run after its last backup, nothing tells a restore of that dry run.

**What did not work.** The first fix trusted any pin. Then an independent, model-run tester of the first fix showed pins from before a dry run, and refs that were set
back, and a build's note that gave the ending away.

**Still open.** A withdrawal in a dry run has no second copy, so a restore queues the change again. The adapted script allows that if the change is held, so it is weaker than the original, which
still fails. `test_a_dry_runs_withdrawal_outlasts_a_restore` is expected to fail. Withdrawing every change with no trace would pass the original, but would drop approvals that were never taken back.
