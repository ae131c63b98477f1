# How many passes make up for a failure

    python -m benchmarks.unsteady_changes --days 60 --case "small pool" --case classic --case ladder
    python -m benchmarks.policies table field --seeds 9101-9106 --each-seed

## The problem

An independent, model-run tester landed a change that fails nine runs in ten, on one pass after one failure. [The last fix](bugs/147-lucky-pass-lands.md) had left four ways in:

- The core asked for as many passes as failures, and only from the second failure on.
- Only the default policy wanted a second pass after one failure, and only for the last change of a landing.
- A scout's failure of the very same tree counted for nothing.
- A retry began at zero, so each was a new chance.

## The rule

A failure calls for two passes, or for one if every test that it names is known to flake, or a control has failed alike (`core/verdicts/tally.py`). Passes of trees on top count, and a control's like failure still forgives four failures.
A hang, or a failure that names no test, is never a known flake. Otherwise one unsteady change that landed would excuse all later ones of a job that prints no names.
One pass no longer teaches the gate that its own tree's failure was a flake, or that would halve the price at once. A scout's failure counts. Its pass makes up only for another scout's failure, since it may run fewer tests.

A change that ends unmerged hands the passes that it still lacked to the next approval of its commit, up to seven. A change that fails half of its runs passes seven in a row under once in 100.
A verdict on tests always hands on seven. A draft counted them, and a build that ended during the push then gave the origin's ending another count than the store's.
They are kept on the change, in the retry's pin and in one row of the archive, so no restore needs code for them. A withdrawal hands on only failures on a prefix that had passed, since a change ahead may have caused the others.
An overturned verdict hands on nothing of its own. Timeouts are cleared by a pass that takes longer than they did, or a suite that has only grown slow would have to pass seven times.

## The options

This is arithmetic: the chance of landing after one failure, if the builds never end.

| Passes needed | Fails 90% | Fails 70% | Fails 50% | After one new flake |
| --- | --- | --- | --- | --- |
| As many as failures | 11% | 43% | 100% | 1 pass |
| One more than failures | 1.2% | 18% | 100% | 2 passes |
| Two for each failure (chosen) | 1.0% | 10% | 38% | 2 passes |
| Three for each | 0.1% | 3% | 16% | 3 passes |

The second and third rows cost the same in the common case. The fourth would cost every good change that flakes another run in a small pool, and was not built.

## Measured

Of 60 simulated days, these are the shares on which the change landed after one of its builds had failed, before and then after. About 50, 45 and 25 days of each cell have such a failure, so the last column is good to about 20 points. No control fails on these days.

| Case | Fails 90% | Fails 70% | Fails 50% |
| --- | --- | --- | --- |
| A pool of 8 builds | 0%, 0% | 12%, 2% | 79%, 29% |
| 45 builds, `classic` | 6%, 0% | 19%, 0% | 71%, 4% |
| 45 builds, the default policy | 0%, 0% | 0%, 0% | 62%, 4% |

Over all days it still lands 10%, 30% and 60 to 70% of the time, nearly always because its first build passes. Only running every change twice would help with that.

A good change whose first build flakes in a new test lands after so many runs, in a story in which the flake comes at 0.3 of a run:

| Policy | Pool of one build | Of 8, alone | Of 100, alone | Of 100, with five behind it |
| --- | --- | --- | --- | --- |
| `scouted`, the default | 3.3, 3.3 | 1.8, 1.8 | 1.8, 1.3 | 1.0, 1.0 |
| `wide` | 2.3, 3.3 | 1.3, 2.3 | 1.3, 2.3 | 1.0, 1.0 |
| `classic` | 2.3, 3.3 | 1.3, 2.3 | 1.3, 2.3 | 1.3, 2.3 |

The waits of whole days, in minutes, on seeds that nothing was tuned on. Each is the median over the seeds, with the worst p99 in brackets.

| Workload | Seeds | Median, before and after | p99 before | p99 after |
| --- | --- | --- | --- | --- |
| `field` | 6 | 106, 106 | 140.7 (166.9) | 140.7 (166.9) |
| `field-outage` | 3 | 107, 107 | 151.1 (164.0) | 149.0 (163.8) |
| `field-opaque`, whose job names no tests | 3 | 162, 151 | 222.8 (226.2) | 220.6 (225.3) |
| `small` | 3 | 17, 18 | 45.7 (84.5) | 45.7 (85.4) |

All were played before the fixes below. One seed of `field` lost 1.4 minutes of p99, and five none. The other rows compare one commit with the rule on and off, where off also lacks the old policy's second pass.
The final code gave p99s of 170.8 and 144.6 on two more seeds of `field`, and 170.8 and 144.4 with the rule off.
We expected carried changes to hold up a busy queue while they waited for a second pass. They do not, since the chain above them passes many times within minutes.

## What went wrong on the way

A tree's pass also excuses a row of like failures as an outage's, and a failure that is so excused counts towards no proof. A draft still did that once the tree had passed as often as it had failed, which used to be the moment that it landed.
A change that fails half of its runs then sat between the two rules. The referee found one that had been first for 18 runs, with 340 failures and 376 passes. Now a tree that has failed more than once excuses nothing until it may land.
The same draft started all the lacking passes at once whenever the tree was level. That now stops at the first failure that begins after a pass.

A control's flake excuses such rows too, and always could without end. In the model's world "lost builds: flaky 50%", the higher price made that show. These are 120 good suspects, at tilted odds:

| Rule | Undecided after 250 builds | Wrong verdicts in a million, weighted |
| --- | --- | --- |
| 0.6.0 | 0 | 0.0004 |
| Two passes for each failure | 2 | 0.008 |
| One, once a control has failed alike | 4 | 0.0006 |
| That, and rows excuse at most 24 builds of one tree (chosen) | 0 | 0.0006 |

At first a promotion or a push from outside began the count anew. An independent, model-run tester had a change fail twice on a green main, promoted another, and saw it land on one pass.
Now the first change that has not passed keeps what its voided tree lacked. It is kept by tree, since a first draft counted the failures twice when an equal tree came up again, and asked for 17 passes where 10 were due.
The price, which was not measured on whole days, is up to seven passes for a change that failed only because main was red, if the fix comes before a control has shown that.

## What it costs, and what is left

- A retry of a failed commit takes two runs where the pool has room, and seven in a pool of one build. A new commit starts afresh, and so does a change that failed behind one which had not passed, or behind one that is then withdrawn.
- A change that makes a known flaky test fail most runs still needs only as many passes as failures.
- On eight drawn days of a crowded pool, with 32 builds and a fifth of the changes broken, the mean p99 was 269 minutes against 260, and single days moved by up to 34 either way. On the day that `test_the_slowest_wait_of_a_plain_day` plays, it went from 272 to 306, though only one tree waited for a second pass, far from the front. Two ways to spare that tree's extra build both gave 311, and were dropped. Since small pools give pending verdicts, that day is within its limit of 295 again.
- The referee checks the simplest case, one pass after a failure that nothing else can explain. The audit does not check this rule.
