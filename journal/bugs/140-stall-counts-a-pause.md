# A stall counted the time of a pause

**Found by** an independent, model-run tester.

**How it showed.** Just after a long pause, `status` said that the queue was stalled, and had been for the length of the pause.

**Cause.** A stall was timed from when the first change became first.

**Fix.** The end of a pause puts that moment off by the pause's length. Starting again from zero would let repeated failovers hide a stall. The first fix kept a sum of paused seconds, and a seeded simulation showed that one pause under a wrong clock then hid stalls for a day. A moment is pulled back when the clock goes back, and a sum is not.

**Test.** `test_a_pause_that_has_ended_is_no_stall` and `test_a_pause_that_was_timed_by_a_wrong_clock_hides_no_stall`.

**Cost.** One more field in the state.
