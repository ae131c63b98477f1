# A change was archived twice, which ended the leader's term

**Found by.** The comparison of a restored gate with the live one, on seed 19, before the fixes of restores.

**How it showed.** `KeyError` in the replay of `Archived`.

**Cause.** A batch leaves the state only in a step that plans. If none did, as during a catch-up, the next batch chose the same changes.

**Fix.** No batch is chosen while one is waiting, or before the gate may plan.

**Test.** `test_no_change_is_in_two_batches_for_the_archive`.

**Cost.** None.
