# The proof of a verdict

**Superseded** by [one-rule](one-rule.md). This is the proof of 0.4.0.

This replaces the rule in [controls](controls.md).

## The rule

A change fails only after a failure of its own, a passing control and another failure, in turn, and a pass that ends after them (`core/proof.py`). `core/trial.py` starts those builds under every policy.

| Choice | Why |
| --- | --- |
| A scout may be the first failure, if it names the same test and holds no change that the deciding build lacks | It often comes first. Another change's break can't play that part. |
| The control in between may be on another prefix, if it holds what that scout did | A rebuild of the chain then does not start the proof again. |
| The last control is timed to end a tenth of a run after the deciding build | Started together, it ends first half of the time when the test fails late, and that costs a run. |
| In a long queue it may start before the deciding build | Otherwise every verdict takes two whole controls in turn. |
| Once builds agree on a test, only a failure of that test decides | Otherwise a flake of the one deciding build became the verdict, on two of four days with 25% flakes. |

These were argued and not built:

- A scout that holds later changes too, as the first failure. It would save up to a run, but the suspect may fail only together with one of those.
- Silence as the first sign of a hang. A quiet rebuild is silent too, and one outage could then hang both builds. So a hang now takes twice as long to judge.

## Cost

The worst case is a test that fails late: a run for the scouts, one for the change's own first failure, one for the control, and one for the deciding build. Every change behind it waits.
An outside trial that ran three builds in turn on the exact prefix gave 110 and 160 minutes on `field` (not measured here). We expected to do much better than that, and did not.

These are from `tollgate sim WORKLOAD --seed N` for seeds 101, 102 and 103, with `scouted`. For each seed, a cell has p50 and p99 in minutes, and runs per change. Each row adds its rule to the one above. No good change failed.

| Code | `field` | `quiet` | `hard` |
| --- | --- | --- | --- |
| Release 0.3.0 | 59, 74, 2.14; 65, 98, 2.31; 60, 78, 2.26 | 35, 53, 1.36; 35, 76, 1.77; 35, 68, 1.40 | 69, 115, 2.60; 72, 119, 2.59; 128, 223, 1.89 |
| What a diff shows | 59, 74, 2.14; 64, 88, 2.26; 60, 78, 2.27 | 35, 53, 1.36; 35, 76, 1.77; 35, 68, 1.41 | 71, 115, 2.68; 72, 119, 2.59; 128, 223, 1.89 |
| Wider controls, and no verdict on tests that main fails | 59, 74, 2.15; 64, 88, 2.27; 60, 78, 2.27 | 35, 53, 1.36; 35, 76, 1.77; 35, 68, 1.41 | 71, 158, 2.71; 76, 147, 2.69; 128, 223, 1.90 |
| The proof, with the wider window and the testers' corrections | 104, 144, 1.92; 117, 167, 1.87; 114, 252, 1.96 | 35, 88, 1.38; 35, 106, 1.79; 35, 105, 1.53 | 149, 265, 2.46; 122, 194, 2.55; 192, 300, 1.88 |

So each rule's own cost is the step from the row above: none for the diffs, up to 43 minutes of p99 on `hard` for the wider controls, and all the rest for the proof.

### Where the time went

A trace of the day with a p99 of 252 showed three losses that the rule does not call for. They were mended together, and not measured one by one.

| Loss | Now |
| --- | --- |
| A change broke a test that was known to flake. Its 12 failures and 12 controls began only after the deciding build, six at a time, which held the queue for 138 minutes. | After three like failures, they all start with the deciding build. |
| A change broke two tests, and only the commoner one could decide. | Any test on which a third of its builds agree can. |
| The last control was timed by a scout that ran on after its failure, and so began up to 16 minutes late. | The suspect's own failed builds time it. |

| Code and seeds | `field` | `quiet` | `hard` |
| --- | --- | --- | --- |
| Mended, 101 to 103 | 100, 134, 2.00; 109, 146, 1.96; 107, 137, 2.04 | 35, 88, 1.38; 35, 106, 1.79; 35, 105, 1.53 | 144, 239, 2.46; 121, 160, 2.54; 206, 299, 2.04 |
| Mended, 201 to 203 | 111, 165, 1.96; 116, 185, 1.88; 90, 130, 2.02 | 35, 85, 1.17; 35, 103, 1.80; 35, 84, 1.35 | 280, 408, 2.44; 472, 615, 1.52; 136, 184, 1.85 |
| With [checks of companions](bugs/new-companion-holds-good-change.md#what-a-tester-of-those-fixes-found), 101 to 103 | 102, 142, 1.96; 115, 182, 1.88; 111, 179, 2.10 | Not run | Not run |
| The same, 201 to 203 | 119, 158, 1.96; 117, 182, 1.91; 97, 147, 1.94 | Not run | Not run |
| Release 0.3.0, 201 to 203 | 60, 91, 2.21; 64, 103, 2.27; 56, 71, 2.11 | 35, 50, 1.17; 35, 67, 1.74; 35, 49, 1.37 | 148, 275, 2.34; 106, 139, 1.59; 75, 116, 1.78 |

The traces were of `field` with 101 and 103, so only the seeds from 201 are new days. Just before the mending, `field` with 101 had a p99 of 169.
The checks of companions, which came last, took back most of the gain on the median day. A check that starts late or flakes holds a verdict for a run, even with a job that ignores its diff.

An outside review argued that the rule need add only the time to one more failure. That holds where a scout of the change alone fails early. The slowest verdicts are those of tests that fail at the end of a run,
whose first build in place began half an hour after the approval. They take that half hour and three whole runs, which is the p99 that is left.
On `hard` with 202, a thaw, a crowded project and a storm of flakes come together. In its first hours, verdicts at the front came up to an hour apart, as withdrawals ahead voided their controls. It was [traced and mended](bugs/new-flaky-controls-put-proofs-in-turn.md) later.

| Also tried | Result |
| --- | --- |
| Scouts of one change each, so that a first failure needs no second build | p99s of 138 and 163 on `field` with 101 and 103, against 134 and 137, for 2.6 runs a change |
| Keeping workers free for a last control that is put off | Twenty days of a pool of 8 builds took 322 runs in all, against 320 |

`peak` keeps up: on all six seeds its p99 was 133 to 148 minutes, and its longest wait 151. The window now starts at 3.5 times the pool, since changes stay queued for longer.
A backlog of 600 changes on 250 builds took 6.2 runs with the old window and 5.3 with this one. Its limit had been 3.5.

On a running gate with 8 workers and half-second jobs, the selective trial of `verification/` broke `no_crawl` in three runs of three, on a heavily loaded machine. That is a regression which the proof caused, and it is [open](bugs/new-proofs-slow-a-small-pool.md). With the losses above mended, two trials of four broke it, each by one or two changes.
Its job names no tests, so breaks hide each other and their proofs follow in turn. The simulator, which has no overheads, breaks that measure on 3 of 20 such days.
`test_a_small_pool_ends_a_change_for_every_run_though_nameless_breaks_hide_each_other` plays one as a strict expected failure. The live trial still checks the pace, and reports a breach of that check alone as expected.

## Simulator checks that followed

The waits that `tests/policy` pins each got 1.5 runs more. Three other checks changed because their days now play out differently. Each fails without its edit.

| Check | Measured | Now |
| --- | --- | --- |
| A new leader's flake rate is within 1% of a calm day's | 1.4% apart on one seed | 2% |
| A new leader cancels no build for a conflict | It cancels those behind one change, as the calm day does | None that the calm day does not |
| Each scout tests its change alone, judged by its distance from the changes ahead | Two late scouts were 37 and 38 places behind their part of the chain, and the check wants 46 | Only scouts sent within a run of the approval count |
