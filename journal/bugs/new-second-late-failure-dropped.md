# A second late failure left no trace

**Found by** an independent, model-run tester.

**How it showed.** A harmless rerun had paused the gate. Another build's late failure then got 200, and was in no status or event. The admin ended the pause, and the broken change landed.

**Cause.** `PoolReports.pause` dropped the reason while any pause by the CI was in force, or when the limit on pauses was reached.

**Fix.** Voiding a doubted pass had already stopped the landing, but told nobody, even of a build that had landed. Each different report now has its own pause and event. From the tenth on, a new pause replaces the last under a new id, so they leave room for an admin's.

**Test.** `test_ending_the_pause_over_one_late_report_hides_no_other`.

**Cost.** After several late reports, an admin needs each id, or `resume --all`.
