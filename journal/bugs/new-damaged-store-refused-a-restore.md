# A damaged store asked for a restore, and refused it

**Found by** an independent, model-run tester.

**How it showed.** Two members had differently damaged copies of one record. `store restore --replace` failed with the advice to restore a backup.

**Cause.** A restore had just stopped replacing a store that gives no answer, and members that disagree raised the same error as silent ones.

**Fix.** They raise `StoreUnreadable`.

**Test.** `test_members_that_all_differ_count_as_a_damaged_store_which_a_restore_may_replace`.

**Cost.** None.
