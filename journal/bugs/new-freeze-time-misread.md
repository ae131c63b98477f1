# `pause` misread some times

**Found by** an independent, model-run tester.

**How it showed.** `--until 2037-12-24T18.5Z` ended 30 minutes early, and a date's zone was read as a time.

**Cause.** `fromisoformat` takes any separator, and any fraction for one of a second.

**Fix.** Forms that it would misread are refused. `T24:00` is still refused too.

**Test.** `test_a_time_that_would_be_misread_is_refused`.

**Cost.** None.
