# A whole run replayed a short run's pass

**Found by** an independent, model-run tester.

**How it showed.** The job was `turbo run test --cache=local:rw`. A chain build replayed the pass of one test, and a broken change landed.

**Cause.** The option beats `TURBO_CACHE`, which was all that kept a short run from being stored.

**Fix.** A short run also gets `TURBO_REMOTE_CACHE_READ_ONLY`. We expected such older variables to beat the option. Real Turborepo refuses the pair and runs nothing, which serves as well: the run confirms no test and blames nobody.

That variable is deprecated, and there are other caches. So the pytest plugin also marks a short run's output. A whole run that prints the mark is lost, and the next runs with its caches off.

**Test.** `test_turborepo_keeps_no_short_pass_for_a_whole_run_to_replay` and `test_a_whole_run_that_replays_a_short_one_has_not_passed`.

**Cost.** A job with that option gains nothing from short runs.
