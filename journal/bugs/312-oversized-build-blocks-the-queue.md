# A canary or a proof that the pool could never hold blocked every build behind it

**Found by** an independent, model-run tester.

**How it showed.** In a pool smaller than all the jobs, an outage of seconds stopped all merging, with idle workers and no pause. After an edit had lowered the shards and the pool had shrunk, an old proof planned and cancelled 25 builds a second, and then held each change up for a minute.

**Cause.** The scheduler kept free workers for its most urgent build, without asking whether the whole pool would be enough. The proof counted its room in main's shards, and gave way by its own.

**Fix.** The scheduler [sets such builds aside](../oversized-builds.md). The core sends no build of every job to a pool that can't run one, and an appeal counts its room in its verdict's shards.

**Test.** `test_a_build_of_every_job_holds_nothing_up_in_a_pool_that_can_not_run_it`, `test_a_proof_that_no_longer_fits_plans_few_builds_and_holds_nothing_up`, `test_an_edit_that_is_too_wide_keeps_no_workers_from_the_change_ahead`.

**Cost.** Such a pool has no canaries, so only its controls show an outage.

**The same mistake elsewhere.** Hosts on which jobs run alone had seats only for main's shards, so an edit with more shards was never placed. They now get the seats for any build that waits: `test_an_edit_that_adds_shards_gets_its_seats_on_a_host_where_jobs_run_alone`.
