# A broken change landed on what another job had left for uv, Maven or npm

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** Uv installed an earlier job's wheel from `dist`, what `mvn install` wrote outlived its job, and `npm ci` found an old tarball by its checksum.

**Cause.** The weeding of each lent cache misjudged where an entry had come from. Each was first mended by one more rule.

**Fix.** No cache outlasts a job unless the operator lists it. See [job-caches](../job-caches.md). The weeding is gone.

**Test.** `test_nothing_that_a_job_does_to_a_cache_reaches_the_next`, `test_uv_installs_the_wheel_that_this_job_has_in_a_folder` and `test_npm_reads_the_trees_own_tarball_though_the_lock_names_an_earlier_one`.

**Cost.** A job on a machine whose caches nobody has warmed starts cold. [The figures](../job-caches.md#what-it-costs).
