# In a small pool, proofs hold the queue for longer than is promised

**Found by** the selective trial of `verification/`, once verdicts needed a proof. It is open.

**How it shows.** In six runs, a pool of 8 builds should end six changes. One of three trials on a loaded machine ended as few as three. The simulator shows two ways to that.

**A test that is known to flake.** Its verdict needs up to [12 failures and 12 passing controls](009-unsteady-test.md), and failures with no name count as one test. Those 24 runs alone take a pool of four builds six runs.
So no policy can keep both rules, and the one of safety stays. With a test that fails a fifth of the time, a change stayed first for 10, 16 and 25 runs in pools of 8, 4 and 2.
The rest of that time went to controls that flaked, each of which makes the failures around it look like an outage.

**Many breaks with no name, at the end of the run.** Each hides those behind it. `scouted` expects 4% of changes to be broken until it has seen about a hundred, so it sends a few carriers and no scouts, and finds one break in two runs.

**Attempts.** `python -m experiments.small_pools` plays ten such days for each column, and counts those that break `no_crawl`. The first four rows are of commit d9b4a3a and the few before it, and the others of 5490219.

| Policy | 8 builds, 15% broken | 8 builds, 27% | 16 builds, 27% |
| --- | --- | --- | --- |
| `scouted` | 3 | 8 | 10 |
| `wide` | 2 | 7 | 10 |
| More scouts | 3 | 8 | 10 |
| The share of breaks learnt from the last 32 changes, and shorter carries (`short-memory.patch`) | 3 | 3 | 3 |
| That short memory alone | 2 | 5 | 4 |
| The queued changes weigh more against the past | 3 | 7 | 8 |
| Told from the start that 27% are broken | 1 | 4 | 0 |

Even the true share does not end it, since breaks come in clusters by chance. The short memory helps only where a quarter of all changes are broken, and would have to depend on the pool's size, so it was not kept.

**Tests.** `test_a_change_that_breaks_a_flaky_test_holds_a_small_pool_for_six_runs_at_most` and `test_a_small_pool_ends_a_change_for_every_run_though_nameless_breaks_hide_each_other` are expected to fail.

**Cost.** Nothing was changed for it.

**A later attempt.** [Ladders](../cost-of-a-proof.md) in these pools were worse. The day of nameless breaks took 51 runs against 27, and the flaky test held its queue for 13 against 12. In turn, that day's builds already fill its eight workers from start to end, so no better timing can help it.
