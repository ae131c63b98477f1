# A paused gate kept the idle pool from the others

**Found by** an independent, model-run tester.

**How it showed.** A gate needed three plain workers and one with a GPU. With three workers left it paused, and another gate got none of them.

**Cause.** `Fairness.waits` checked each group of shards alone, so it claimed workers for a build that could never start.

**Fix.** It checks the groups together, with `share_out`. A gate whose most urgent build would not fit an idle pool claims only what it holds.

**Test.** `test_a_gate_whose_jobs_fit_only_one_at_a_time_keeps_no_worker_idle`.

**Cost.** None is known.
