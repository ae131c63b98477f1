# After a take-over, no build could start

**Found by** an independent, model-run tester. Release 0.5.0 has it too.

**How it showed.** A queued change was merged by hand while its gate was gone, or the new gate held its withdrawal. After `take-over`, the leader could make no base for the changes behind it, nor for their retries.

**Cause.** That change left the queue before the new gate had read main. The others then owed its tests by a span from an empty commit id, which went to git.

**Fix.** Such a span stands for every path, like any other that can no longer be told. That also mends a store which has one already. To measure it from the present main would show nothing of a change that main holds.

**Test.** `test_a_change_that_was_merged_by_hand_before_a_take_over_holds_up_no_other`.

**Cost.** With a job that tests only what changed, the changes that were queued behind it run every test.
