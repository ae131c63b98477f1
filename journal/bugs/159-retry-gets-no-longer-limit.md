# A retry after a timeout did not get the longer limit

**Found by** an independent, model-run tester.

**How it showed.** A job that printed for 2.5 hours was stopped after two, and so was its retry.

**Cause.** The worker applied a retry's factor only to the limit on silence.

**Fix.** It applies to the fixed limit too, unless the job has `timeout_seconds`. Builds of main keep the plain fixed limit, and the manual now says so. If a control could run longer than its suspect, an outage that slows every tree would fail a good change.

**Test.** `test_a_retry_after_a_timeout_may_print_four_times_as_long`.

**Cost.** A retried change that prints for ever holds its workers four times as long.

## What that fix broke

Another independent, model-run tester let such a retry land. Main and every later change were then stopped after two hours, and the gate called main red.

The fixed limit now follows a shard's recent passes, for controls and suspects alike: one pass beyond two hours raises it to 1.2 times that length. The test is `test_once_a_retry_has_passed_beyond_the_fixed_limit_every_build_may_run_as_long`. A hang in that shard then takes as long to stop.

At first the gate forgot that pass after 100 shorter ones, so tests that are seldom selected could still turn main red. It now keeps it until the jobs are edited. The test is `test_so_it_may_if_the_job_only_seldom_selects_those_slow_tests`.
