# A power loss, a link or a dead worker's job spoiled a lent cache

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** After a power loss, a cache's empty files failed a good change. A link to itself crashed the weeding, and lost every later build. A killed worker's job wrote its cache while the next job had it.

**Cause.** A lent cache outlasted its job, was never synced, and was locked by the worker and not by the job.

**Fix.** No cache outlasts a job unless the operator lists it. See [job-caches](../job-caches.md). Nothing is lent, and a job's copy of the home is deleted before the worker's next job.

**Test.** `test_nothing_that_a_job_does_to_a_cache_reaches_the_next`, whose first job also leaves such a link.

**Cost.** A job on a machine whose caches nobody has warmed starts cold. [The figures](../job-caches.md#what-it-costs).
