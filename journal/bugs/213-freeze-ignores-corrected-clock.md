# A change landed in a freeze after the leader's clock was corrected

**Found by** an independent, model-run tester.

**How it showed.** A leader started with its clock an hour slow, and the clock was then set right. A planned freeze did not begin.

**Cause.** A term's clock reads the time of day once, and is steady from then on. People's times were compared with it.

**Fix.** Those times are compared with the time of day: in the request, in each step and in a catch-up. All else keeps the steady clock, since a jump would upset the gaps between a ladder's builds.

**Test.** `test_times_go_by_the_clock_even_if_it_was_set_during_the_term`.

**Cost.** While a pause has times, the leader plans at least once a second. The `at` of events still follows the term's clock.
