# One slow pass gave a hanging change 1,024 times the limit

**Found by** an independent, model-run tester.

**How it showed.** A control passed slowly during the proof of a hang. The change then had no verdict after 40 limits, and there was no pause.

**Cause.** The limit grew fourfold for each timeout that the pass excused, though they had all run under one limit.

**Fix.** It grows once for each limit that has proved too short. Timeouts that came about as soon count as one.

**Test.** `test_a_slow_pass_raises_a_hangs_limit_once_however_many_timeouts_it_excuses`.

**Cost.** None.
