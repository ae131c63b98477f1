# The report, the plot and a pause's text misled

**Found by** an independent, model-run tester of the dashboard.

**How it showed.** The report blamed a window of 37 for a queue of 3. The plot had 68% of worker time as useful, and the report 47%. The reason "ticket change 4711" became a link.

**Cause.** Any wait before a first build counted as the window's. The plot can't know whether a build will decide a change, and called every finished build useful. Links were made in all of a sentence.

**Fix.** The window is blamed only if the queue is longer, and there is a cause `turn` for the rest. The plot says "other builds", so only the report has a useful share. An admin's words are left as text.

**Test.** `test_a_window_that_is_longer_than_the_queue_is_not_blamed`, and `tests/dashboard/test_browser.py`.

**Cost.** None.
