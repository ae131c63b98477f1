# The report laid a pause's wait at rebuilds

**Found by** an independent, model-run tester.

**How it showed.** After a promotion in a long pause, nearly all the wait was called rebuilding.

**Cause.** All the time since a replaced build began was counted as that build's.

**Fix.** Only its run is. The time after its pass goes to the pause, if that still holds, or else to waiting for its turn.

**Test.** `test_a_wait_in_a_pause_is_not_laid_at_the_rebuild_that_follows_it`.

**Cost.** None.
