# An outage of the forge paused the gate for a change that had ended

**Found by** CI, as an [unsteady test](../races-in-ci.md#a-verdict-that-never-came-in-an-outage).

**How it showed.** The forge's API was down, and a change that conflicted with main got no verdict until it was back. An admin's change, which needs no forge, did not land either. Nothing landed wrongly.

**Cause.** The gate asks the forge again about each change that its last look has stopped. It asked even if all of them had ended, and paused when that call failed. So a pause outlasted the withdrawal of
the change that it was for. And an outage that began up to 10 s after such a change had ended began a pause.

**Fix.** With no stopped change left in the queue, the gate asks nothing and ends the pause. The next landing of a pull request asks for itself, as it always did.

**Test.** `test_an_outage_pauses_nothing_for_a_change_that_has_ended`.

**Cost.** In an outage, `tollgate status` may show no pause between the ending of one stopped change and the pass of the next pull request.

**Failed attempts.** None.
