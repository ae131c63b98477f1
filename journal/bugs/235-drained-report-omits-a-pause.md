# Once the queue had drained, the report laid no wait at a pause

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** After a pause of a minute, the report showed a median wait of 61 s with no cause.

**Cause.** Causes were worked out only for the changes that were still queued.

**Fix.** The report gives `paused_share`, the share of the ended changes' waits that fell within the last 50 pauses. The catalog has each wait's start and end, so nothing new is stored. It includes time in which a build ran during the pause.

**Test.** `test_the_report_lays_the_wait_of_ended_changes_at_a_pause_that_has_ended`, and `test_the_report_names_a_pause_after_the_queue_has_drained` in Chromium.

**Cost.** With 50 pauses of an hour in 90 days, it adds under 1 ms of processor time to 6 ms for 1,000 endings, and 72 ms to 181 ms for 300,000. Each was timed once, on a synthetic catalog in memory.
