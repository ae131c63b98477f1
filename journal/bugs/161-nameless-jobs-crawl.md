# The queue crawls if the job names no tests, or a change hangs only sometimes

**Found by** the project's own records, which an independent, model-run tester listed. It is open.

**How it shows.** A small pool ends fewer changes than `no_crawl` asks, and a pool of 50 builds has longer waits than under 0.4.0.

**Cause.** `no_crawl` allows eight builds for each change. A verdict takes at least 14, and up to 48 if the test has also flaked. Failures with no name all count as one test.
So a pool of eight builds can't keep both rules once several neighbours are broken, and the rule of safety stays. Fewer builds are what [failed good changes](146-small-pools-weak-proof.md). A change that hangs only sometimes needs up to 24 timeouts for the same reason.

**Attempts.** [More scouts, a shorter memory and ladders](new-proofs-slow-a-small-pool.md) did not end it. An outside review gave the front a quarter of the pool, and measured longer waits.
[Cancelling builds behind the first change](new-first-change-waits-for-workers.md), and [spare builds](new-outages-restart-proofs.md), left all three expected failures as they were. Each first change's wait is now bounded, and the referee checks that.

**Tests.** Two expected failures are in `tests/policy/test_scouted.py`, and one is in `tests/policy/test_drawn_days.py`. They are strict, and don't depend on chance. So is the case "it may pass" of `test_a_change_that_hangs_ends_within_twelve_timeouts`: if every third build passes, a pool of one build takes the length of 40 timeouts, against 10.
A change that always hangs has `test_a_change_that_always_hangs_ends_within_three_hangs_in_a_pool_of_one_build`.
The selective live trial still ends as an expected failure whenever it happens to crawl or pause. Dropping those marks only hid the breach, so they are back.

Of the sweep's seeds 71001 to 71200, one crawls: on seed 71013 a change waits 1,420 minutes, of 1,270 allowed. It has [a cause of its own](new-flakes-prolong-a-hang.md).
