# Short runs of the failed test prove a verdict

**Superseded** by [one-rule](one-rule.md) and [short-runs-as-hints](short-runs-as-hints.md). A short run has proved nothing since 0.6.0, and is now only a hint for the policy.

Where a job can run one named test, a *short ladder* (`core/verdicts/short_ladder.py`) takes the place of whole controls, in a pool of any size.

## The problem

The [ladder](ladder.md) is quick only with witnesses. A job that declares nothing still waited 1.5 times the floor, and so did a quiet day. Small pools had gained nothing.
An outside study had tried the three runs in turn with 3-minute reruns. It found them no safer than whole ones, and worse with a sick machine.

## The rule

The test must pass without the suspect, fail with it, pass and fail again, each run begun after the last has ended. With the first failure, that takes three outages, whenever each tree reaches the test system.
A large pool asks for 12 failures on three machines and 12 confirmed passes. A small one asks for 5, or 6 if the first failure was another tree's, or 9 if the test has flaked. Each flake of a sentry adds one.
The test must also [fail in its usual place](#failures-in-place), twice in whole chain builds, and a sentry must pass after the deciding one. Main must be green, since short runs say nothing of its other tests.

It is a form of ladder, so the records, the failover and the policies needed little that was new. Whatever goes wrong, the proof with whole runs follows. That covers a new test, one that needs those before it, and a job that ignores the request.
Short runs that take over 0.35 of a whole one are given up, and rest for 8 runs and then 64.

Only a scout may name tests, even to run them first. A chain build in another order could hide a test that spoils a later one, and land it.

## Waits

    python -m benchmarks.policies table quiet small peak real --short 3 --seeds 9401-9410

These are medians of ten days at commit 4274c491, with the worst in brackets. A short run takes 3 minutes. Waits were tuned on seeds 1 to 6. These seeds were played again after two fixes for safety, and the small days' first column is from before those.

| Day | p99 with whole runs | With short runs | Aim | Runs per change |
| --- | --- | --- | --- | --- |
| `field`, undeclared, ÷ floor | 1.50 (1.68) | 1.18 (1.50) | 1.15 | 2.33, 2.17 |
| `quiet`, ÷ floor | 1.55 (1.94) | 1.08 (1.29) | 1.1 | 1.89, 1.51 |
| `peak`, ÷ floor | 1.24 (1.42), other seeds | 1.17 (1.55) | 1.12 | 2.46, 2.23 |
| `real`, ÷ floor | 1.32 (1.47), other seeds | 1.11 (1.40) | 1.12 | 2.31, 2.11 |
| `small`, minutes | 31 (40) | 28 (30) | 30 | 1.36, 1.39 |
| `small`, with 1-minute short runs | | 19 (31) | | 1.29 |
| `tiny`, minutes | 101 (257) | 71 (114) | | 1.01, 1.00 |

`field` and `peak` miss their aims. On the slowest `field` day of tuning, only two verdicts held the queue up, by 12 and 3 minutes. So the rest seems to be the time that blame takes. The reported days were not traced.

On real processes, an hour of `field` (seed 9401, undeclared, 30 times as fast) gave a p99 of 74 minutes with short runs and 96 without, against a floor of 68. That is one run of each on a busy machine, before the last two fixes for safety.

## Wrong verdicts

    python -m benchmarks.wrong_verdicts --named --method gate --rule in-turn --rule short-small --rule short-large

These are rates in a million suspects, in a busy queue of [the model](wrong-verdicts.md). `--method short` plays only the short ladder, for 20,000 to 150,000 suspects. `gate` plays it with the proof that follows, for 300 to 4,900.

| World | In turn | Small pool: `gate` | `short` | Large pool: `gate` | `short` |
| --- | --- | --- | --- | --- | --- |
| 31 worlds of one or two outages | 0 to 3,300 | | 0 | | 0 |
| flapping | 3,500 | 530 | 153 | 0 | 0 |
| flapping, 10 min slower | 33,000 | 17,000 | 12 | 0 | 0 |
| flapping, 10 min quicker | 31,000 | 13,000 | 1,900 | 0 | 7 |
| flaky 5% | 20 | 22 | 0 | 0 | 0 |
| flaky 25% | 1,200 | 1,100 | 235 | 0 | 0 |
| flaky 50% | 2,300 | 860 | 984 | 0 | 0 |
| flaky 50%, known | 0 | 3 | | 0 | |
| one sick machine of three | 3,700 | 2,900 | 546 | 0 | 0 |
| needs a change ahead, flaky 50% | 780 | 580 | | | |

No estimate misses the bar. For the flakes and the sick machine in a small pool, the bounds are too wide to prove that. The rule grew stricter between runs, and only the `gate` cells for flakes of 25% and 50% and the sick machine are of its last form.

## What failed

- **Four runs a side in a small pool.** The short ladder's rate adds to that of the proof which follows it. A flake of 25% gave 2,450 against 1,290, and a sick machine 6,200 against 4,400. So it takes five, and a test that has both passed and failed alone then counts as unsteady.
- **Rounds at even times.** A flapping service kept step with them: 2,300 in a million for a slower tree, even with 12 runs. Uneven times gave none in 79,000.
- **Four more runs for each flake**, as in the whole ladder. A change that broke a flaky test held a small pool for 119 minutes. The worst `small` day fell from 139 to 50 with one more, and the uneven times.
- **Whole runs after any two flakes in a row.** `peak` stood at 1.41 times the floor, and at 1.13 once a large pool tried again.
- **Whole runs after three failures of an outage.** `outages` was slower with short runs than without, at 124 minutes against 106. It is level since they wait the outage out, and leave hung trees alone.
- **One whole failure.** An independent, model-run tester had a good change make a test need an earlier one. A single flake of that test then failed the change. [Two were not enough either](#failures-in-place).
- **Short runs for every job with `test_output`.** Turborepo kept a short pass under the key of a whole run, which replayed it and passed a broken tree. Any script may have such a cache.
  A forced failing status would not stop one that reads a report, and would hide which failures a job tolerates. So by default only a plain call of the tool is asked, or a job that declares `runs_all_tests`.

## Failures in place

A good change may make a test [need the ones before it](bugs/new-test-needs-others.md). Then only runs of the test's whole shard can clear it. The model now has that world. These are its rates in a million for a small pool, and mean p99s in minutes over seeds 1 to 10, with short runs of 3 minutes.

| Rule | Flaky 5% | Flaky 25% | Flapping | `small` | `tiny` |
| --- | --- | --- | --- | --- | --- |
| Runs in turn, with no short runs | 23 | 1,100 | 1,300 | 37 | 112 |
| Two whole failures | | | | 34 | 72 |
| Three | 1,500 | 12,000 | 20,000 | | |
| Five of any build of that shard, begun together beside two sentries | 5 | 830 | 1,400 | 41 | 106 |
| Five, each begun with a round of short runs | | | 7,200 | 38 | 77 |
| The same, with one sentry. This was chosen. | 4 | | 2,000 | 38 | 83 |

The flapping rates rest on 1 to 27 verdicts each. A large pool takes seven failures, begun together beside two sentries. That cost no time on `field` or `quiet`, and 0.04 and 0.06 runs a change.

So `small` no longer gains from short runs that take 0.3 of a whole one, and misses its aim of 30 minutes. Ten of them and the builds in place are more work than runs in turn, and its eight workers are busy. Three short runs a side did not help: 43 minutes against 44.

If the short runs go against the first failure, the runs in turn that follow now take five failures and five controls. That took plain flapping from 1,500 to 990. It slows the verdict on a change that breaks a test only in company.

## The tools

Pytest 9.2 with xdist, pytest-cov and pytest-split, Go 1.26, Gradle 9.3 with JUnit 4, and Bazel 6 were run.

- Pytest chooses after the job's own filters, since what a step leaves out may need another step's set-up. So a test that moves to another shard is not found. The lab's job does find it.
- Go gets `-test.run`, since `go generate` has a `-run` too. A namesake in another package can confirm a test, but a whole control would know no better.
- Bazel's file could not take targets off the command line: `-//...` changed nothing. So the other targets run under a wrapper that ends at once.
