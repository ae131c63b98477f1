# A failing try reads as `lost` on a tight disk (open)

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** With under 256 MiB free, a try that simply failed was run three times, and had no result.

**Cause.** The worker asks for a run alone. But the pool learns no precaution from a side build, and passes none to one.

**Fix.** None was tried. Passing the precaution on would let a try take a whole machine from the queue, so it needs a rule for when it may.

**Test.** `test_a_try_that_asked_for_all_the_room_gets_it_the_next_time` is an expected failure.

**Cost.** None.
