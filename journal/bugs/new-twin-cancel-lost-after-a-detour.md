# A twin's `/cancel` was missed if the twin came back or left the branch

**Found by** an independent, model-run tester.

**How it showed.** With webhooks lost, a twin got a `/cancel` and a push within one sync. It was then forced back to the shared head, or aimed at another branch. The commit landed.

**Cause.** The gate looked for the head that a `/cancel` was about only if the twin had another head now, and still had the gate's branch as its target.

**Fix.** It does so for every `/cancel` that was written while the twin had that target.

**Test.** `test_a_twins_cancel_counts_whatever_follows_its_next_push`.

**Cost.** A reading of the log of pushes at each look at such a twin.
