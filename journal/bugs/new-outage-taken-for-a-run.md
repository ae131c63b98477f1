# After an outage in a new gate's first run, the policy slept for hours

**Found by** the project's seeded simulation, with seed 5000050, in which a clock jumped.

**How it showed.** Over 32 changes were queued, no build was running, and none was started.

**Cause.** Until a build has passed, `scouted` takes the oldest running one to be half done, and in a long queue it plans 45 times in a run. After a long outage or a jump of the clock, a run seemed to take days.

**Fix.** It plans at least every two minutes. That is its usual pace in the longest queues, with runs of 35 minutes.

**Test.** `test_a_long_outage_during_the_first_run_is_not_taken_for_the_length_of_a_run`.

**Cost.** With runs of over 36 minutes, a long queue is planned more often. That was not measured.
