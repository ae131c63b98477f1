# Docker was hidden without a word, so its tests were skipped and a break landed

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** A suite skipped its integration test when `/run/docker.sock` did not answer. A change that broke that test failed by hand, and merged.

**Cause.** The sandbox hid the engine's socket, which to the suite looked like a machine without one.

**Fix.** The job finds a decoy socket there. A call to it ends the job as failed, with a line that says what to list. An operator who wants jobs to go without the engine puts its socket in `hide_from_jobs`. A warning from `up` was not enough, since nobody reads it on the day that a change adds such a test. Showing the engine by default would give every job the gate's tokens.

**Test.** `test_a_job_that_calls_a_hidden_engine_fails_and_says_what_to_list`. The engine is a stand-in socket, and no real Docker was run.

**Cost.** One socket and one mount for each engine. A job that only probes for an engine now fails until the operator has chosen.
