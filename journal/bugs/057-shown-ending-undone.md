# A change that was shown as withdrawn landed after a restore

**Found by** an independent, model-run tester who reproduced the project's own known limits, and an independent, model-run tester of the cluster under faults.

**How it showed.** With the origin down, a withdrawal got 503, but a read showed it. A restore queued the change again, and it landed. So did one that was withdrawn in a
dry run.

**Cause.** A read waited 5 s for the origin, and then showed the ending anyway. After a restore, a plain `resume` also released changes that the origin had no trace of.

**Fix.** The record now says which endings the origin has taken (`endings_saved`). Until then a change reads as queued, on any leader, and a page of events stops short of
the ending. After a restore, changes with no trace hold the pause until an admin names each in `resume --confirm`. So does the whole queue if the refs are older than the backup or than main.

A dry run may write nothing to the origin, so each coordinator keeps its withdrawals in its own directory, and a restore reads them. The leader writes one before it answers,
and standbys within a second. A change that is still pinned from when the gate was live is another matter: a restore would trust that pin. Its withdrawal is in force, but is
neither confirmed nor shown until the gate is live again. The testers' own scripts hold.

**Test.** `test_an_ending_is_not_shown_while_the_origin_lacks_it`, `test_a_change_that_the_origin_has_no_trace_of_lands_only_once_it_is_confirmed` and
`test_pins_that_are_older_than_the_lost_records_are_no_trace`. For dry runs, `tests/coordinator/test_dry_runs.py`.

**Cost.** One more record for each push of endings. While the origin takes no push, a reader of events waits at the first ending. In a dry run, a withdrawal takes one more sync of a file, and each standby holds the state in memory. The sync is [hard to see](../restores.md#measured), and the memory was not measured.

**What did not work.** The first fix trusted any pin. Then an independent, model-run tester of the first fix showed pins from before a dry run, and refs that were set
back, and a build's note that gave the ending away.

**What no fix can do.** Suppose that a dry run loses its store and the new leader's directory. A history with a withdrawal and one without then leave the same backup and the same
origin, so the gate must treat them alike. Withdrawing the change would drop approvals that were never taken back, and landing it would break a withdrawal. So it reads as
queued, `status` says that it may have been withdrawn, and it lands only if an admin names it.
