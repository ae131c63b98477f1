# With Gitea, a restore landed a cancelled pull request

**Found by.** An independent, model-run tester, during the work on 0.8.0.

**How it showed.** An outage hid a deleted `/cancel`, and the gate asked for a new `/merge`. After a restore it landed with none. Likewise a `/merge` that a deleted review had ended counted again.

**Cause.** The gate takes its own later comment as proof that it saw everything before. It had, but the restore lost the rows that held what it saw.

**Fix.** The question itself, which is on the forge, now counts as an unseen change. And no request from before a restore queues anything new, where `/merge` had been exempt. Distrusting all of the gate's own comments would have been simpler, but would ask again about every queued pull request.

**Test.** `test_a_restore_does_not_forget_that_the_gate_has_asked_again` and `test_a_command_that_was_waiting_must_be_given_again_after_a_restore`.

**Cost.** A `/merge` that was still waiting for a check or a place must be given again after a restore.
