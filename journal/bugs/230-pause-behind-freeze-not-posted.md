# Webhooks hid the gate's own pause behind an admin's

**Found by** an independent, model-run tester.

**How it showed.** An outage in a freeze was never posted, and the freeze's end said `still_paused: false`. A restore's pause was posted under an id that `resume` did not know.

**Cause.** `PauseChanged` named only the most pressing pause, and not its id.

**Fix.** The record lists one pause of each kind, with its id. New kinds are recorded one at a time, since a pause without an id takes its event's index.

**Test.** `test_pauses_of_the_gates_own_are_told_behind_an_admins` and `test_a_restores_pause_is_told_under_the_id_that_ends_it`.

**Cost.** One more record when a hidden pause begins or ends.

**The outside case** resumes while the origin is away, which is [no longer confirmed](216-restore-loses-pause-or-failure.md). A model-run reviewer, who did not write the fix, made a copy that accepts that answer, and checks the same two webhooks. It shows the bug on 0.5.0, and holds on 0.6.0, in one run each.
