# After a take-over or a restore, a review that had not counted landed its pull request

**Found by** an independent, model-run tester.

**How it showed.** One review was given under `queue_on = "command"`, and another by someone who got the right to merge only later. The gate rightly left both alone, and its successor landed them.

**Cause.** Only the store knew that they did not count.

**Fix.** The state keeps the time of the last restore or take-over. A review or a label from before it queues nothing new, and the status asks for `/merge`. A command still counts, since the gate's refusal of it is on the forge.

**Test.** `test_a_review_that_did_not_count_does_not_come_to_count_by_a_take_over`.

**Cost.** A pull request that was approved but not yet queued at the restore must be asked for again.
