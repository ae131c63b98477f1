# A class showed 499,890 hours of worker time, and a link to a control showed another build

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** The hours came after a withdrawal had cancelled builds that were waiting for workers. The link was under "Confirmed by".

**Cause.** `worker_seconds` counted from 1970 for a build that never started. The link chose a build on the change's page, which lacks the controls that ran before the verdict.

**Fix.** Such a build took no time, for every caller. The link leads to the build's own page.

**Test.** `test_a_build_that_never_started_took_no_worker_time`, and `test_a_pending_verdict_says_so_until_it_is_confirmed` in Chromium.

**Cost.** None.
