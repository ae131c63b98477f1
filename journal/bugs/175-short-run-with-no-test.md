# A short run of Go passed with no test

**Found by** an independent, model-run tester.

**How it showed.** A goroutine's panic named only a package. The short run selected no test, and passed. Under Bazel 7, a skipped target with `shard_count` failed every short run.

**Cause.** A package's name was taken to mean that it does not compile. Bazel's wrapper did not write `TEST_SHARD_STATUS_FILE`.

**Fix.** If a package is asked for, Go runs every test. The wrapper writes that file.

**Test.** `test_go_runs_only_those_tests` and `test_bazels_wrapper_skips_a_sharded_target_as_bazel_demands`. Real Bazel was not run.

**Cost.** Such a run of Go is as long as a whole one.
