# Go's shared build cache landed a broken header, or made a good main red

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** A change broke a C header that a Go package includes from another folder, and passed on the object that an earlier job had compiled. When the broken header was compiled first, the control linked that object, and merging paused.

**Cause.** All jobs wrote one build cache, and Go's key for a package has only the files of that package's folder.

**Fix.** No cache outlasts a job unless the operator lists it. See [job-caches](../job-caches.md). A cache that was warmed by hand can still miss such a header, as it would in a clone on that machine.

**Test.** `test_go_compiles_again_after_an_edit_of_a_c_header_in_another_folder`, which was an expected failure, and `test_nothing_that_a_job_does_to_a_cache_reaches_the_next`.

**Cost.** A job on a machine whose caches nobody has warmed starts cold. [The figures](../job-caches.md#what-it-costs).
