# A broken change landed on what another job had left for ccache, pip, Cargo or Bun

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** Ccache missed a new header, pip reused a wheel that was built with other settings, Cargo kept a crate that an earlier job had patched, and Bun installed an earlier tree's tarball.

**Cause.** The worker kept the parts of each cache that it took to go by content. Each of those had an input that the tree controls and the key leaves out.

**Fix.** No cache outlasts a job unless the operator lists it. See [job-caches](../job-caches.md).

**Test.** `test_nothing_that_a_job_does_to_a_cache_reaches_the_next`, and `test_a_version_that_a_job_has_served_to_itself_reaches_no_later_job` for pip, which was an expected failure.

**Cost.** A job on a machine whose caches nobody has warmed starts cold. [The figures](../job-caches.md#what-it-costs).
