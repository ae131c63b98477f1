# A retry after a timeout did not get the longer limit

**Found by** an independent, model-run tester.

**How it showed.** A job that printed for 2.5 hours was stopped after two, and so was its retry.

**Cause.** The worker applied a retry's factor only to the limit on silence.

**Fix.** It applies to the fixed limit too, unless the job has `timeout_seconds`. Builds of main keep the plain fixed limit, and the manual now says so. If a control could run longer than its suspect, an outage that slows every tree would fail a good change.

**Test.** `test_a_retry_after_a_timeout_may_print_four_times_as_long`.

**Cost.** A retried change that prints for ever holds its workers four times as long.
