# A roll-back lost the only pause in force

**Found by** an independent, model-run tester.

**How it showed.** After a timed pause had begun or run out, 0.4.0 caught up with the wrong pause, or with none.

**Cause.** That release reads one pause from the fence. What the clock does is no order, so the fence was not written again.

**Fix.** The orders are also pushed whenever the oldest pause in force is another.

**Test.** `test_the_one_pause_that_release_0_4_reads_is_the_oldest_in_force`.

**Cost.** One push at each start and end of a freeze.
