# A job that chose its own cache had its controls replayed

**Found by** an independent, model-run tester of the fixes, on a running gate.

**How it showed.** A job set `GOCACHE` or `GRADLE_USER_HOME`. In an outage its controls passed from the cache, and a good change failed. For Go that took a `GOFLAGS` on the worker, `--no-isolation`, or a `job_user` with no home.

**Cause.** The [fix for controls](114-control-is-another-job.md) moved the switches into files, and such a job reads other files.

**Fix.** A job whose command or scripts move a cache also gets a variable. [The design](../same-job.md#a-job-that-moves-its-cache) has the options. With real Go 1.26 and Gradle 9.3, the change then stayed queued in all four set-ups.

**Tests.** `test_or_that_any_job_names_in_its_own_words`, and `test_a_job_that_moves_a_cache_gets_a_variable_unless_it_has_a_default`. A script outside the tree is [caught by the tool's output](../same-job.md#a-cache-that-no-script-in-the-tree-names), and that section says what is left.
