# A push failed a change by builds that its own landing excused

**Found by** the simulation of a slow origin (seed 10, `classic`), once an unrelated trial had shifted its schedule. It was not shown on real processes.

**How it showed.** One push held a landing and a verdict. Replayed one by one, the landing excused the deciding build as an outage's, so the verdict would not have stood by itself.

**Cause.** `_may_be_excused` left out a failure that was already counted as a flake. But a landing looks at that failure again, and the row of like failures may have grown into an outage since.

**Fix.** It now looks at those too. Such a verdict waits for the landing, and its change is then tried again.

**Test.** `test_it_waits_too_if_the_outage_went_on_after_its_first_failure_was_taken_for_a_flake` in `tests/stories/test_shared_pushes.py` failed without the fix.

**Cost.** Such a change is built again before its verdict. That was not timed.
