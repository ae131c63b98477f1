# A drain just after a failover was told that its machine did not exist

**Found by** an independent, model-run tester of the core, who saw it twice under faults and left it as a lead.

**Cause.** A new leader knows only the machines whose workers have reached it. Until then a drain got a final 404, so an operator's script could go on to stop a machine that still took builds.

**Fix.** For one worker lease after it begins to lead, and while it reaches no cell, the leader answers 503 for a name that it does not know.

**Test.** `test_a_new_leader_denies_no_machine_that_has_yet_to_reach_it`.

**Cost.** A mistyped name gets its 404 up to 10 s later, just after a failover or a start.

An independent, model-run tester of this fix found the same mistake in `machines`: for a few seconds it listed a busy machine as drained, since none of its workers had reported yet.
That list now gets 503 in the same window, if a drained machine is still silent (`test_a_new_leader_calls_no_drained_machine_idle_before_it_has_reported`).

That 503 had a bug of its own, which an independent, model-run tester of the operator's tools found: it blanked the dashboard's whole front page while the leader had no cell, and for good on a backup that was only looked at.
The pool's card now shows the reason by itself, and a backup lists what it holds. The same tester saw the page say "drained" of a machine that still ran a job, where `machines` says "draining". It now says the same.
The tests are `test_a_drained_machine_is_not_called_idle_and_hides_no_queue` and `test_up_does_not_wait_for_the_workers_of_a_backup_that_is_only_looked_at`. Neither fix costs anything.
