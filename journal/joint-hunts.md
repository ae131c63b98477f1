# One hunt for all the tests of a defect

## The problem

On `real-many`, 3.6% of changes are broken and 2.4% fail only with a stranger ahead. Each defect fails a median of four tests, and the job shuffles them and stops a shard at its first failure.
Even with proofs made free, the p99 wait was 2.5 times the floor. The median pair first showed 44 minutes after its approval, and left the line after 85.

Two measurements with free proofs split the cause. Figures are minutes from approval until the median pair left the line, and the worst.

| Play | Pairs | p99 ÷ floor |
| --- | --- | --- |
| As it was, seeds 1 to 5 | 85, 144 | 2.51 |
| The simulator gives each defect one name in each shard, seed 1 | 41, 91 | 1.74 |
| That, and surveys don't wait for the breaks ahead, seeds 1 and 2 | 33, 82 | 1.50 |
| Surveys don't wait, and the names are real | Unfinished after 5 minutes of processor time | |

So the names were the trouble. Each had a hunt of its own, with two or three failures to go by, and each hunt sent its own probes.

## The limit

A defect's first test shows slowly at first. With one test in a shard, 5% of builds show it after 0.3 of a run and 15% after half. So a round of probes takes 12 to 20 minutes, and two rounds are all that the aim allows.
But a stopped shard wastes no worker time. So hidden breaks are no reason to hold a survey back, and the task is to read many failures well.

## The design

| Part | What it does |
| --- | --- |
| `clues.py` | For each failed test and each change, the chance of that test's failures if the change is to blame. The test's rate is unknown, so it is integrated out. |
| `defects.py` | Keeps a list of defects. Each in turn is weighed against all clues, beside what the others explain. Each becomes one hunt. |
| `sieves.py` | A hunt's probes hold random halves of the changes in doubt, so each failure gives one bit. Failed prefixes give only the logarithm of their number. |
| `Round.settles_late` | The chain is thin, and starts at a chance of 0.5. A proof costs about 20 runs, and most were begun twice. |

A queue of over 1,200 goes back to single hunts, since the tables have a cell for each build and change. So does a job whose defects prove to have one name each: `real-shuffled` is at its floor without this.

## What each step gained

These are seeds 1 to 4, unless a row says otherwise. Other work landed between rows, and a day's p99 is chaotic, so the pairs' times are the steadier figure.

| Step | Pairs: median, worst | p99 ÷ floor | Runs per change |
| --- | --- | --- | --- |
| Joint weighing and sieves, with free proofs | 35, 60 | 2.05 | 3.49 |
| A clue may have failures of another cause | 34, 65 | 1.90 | 3.20 |
| With real proofs, and a partner taken for the culprit is put right | 37, 58 | 1.86 | 4.12 |
| A wary, thin chain, and [no veto](verdict-first.md) for a control's flake in another test | 42, 64 | 1.55 | 3.46 |
| 80 sieves a hunt in place of 48, and halves over 160 places in place of 64. Only the latter was kept. | 38, 59 | 1.54 | 3.56 |
| Fewer late builds of a suspect, and surveys gathered no longer than usual, seeds 1 to 5 | 38, 67 | 1.51 | 3.33 |

## Wrong guesses

| Guess | How it showed | What replaced it |
| --- | --- | --- |
| Defects can pass each other whole distributions, as in belief propagation. | Each became the same blur of all culprits, and none passed 20%. | Each sees only the others' best guesses. |
| A change may have several defects. | A defect of 113 tests drew 40 copies of itself, each with its own probes. | One for each change, whose breadth is fitted. |
| A clue's cause is in all of its builds. | Where three defects shared a name, a bystander that was in all their builds got 100%. | A failure may have another cause, more readily beside a known defect. Wrong suspects fell from 27 a day to 16. |
| A pass that holds nearly all changes ahead clears a pair. | A near partner is missing from half of the sieves, so those cleared the culprit. | Only a pass that lacks nothing does. A day of 13 close pairs ended in 5 runs, not 7. |
| The culprit has the fewest silent builds. | Its partner was blamed and left out. Every later build then spoke for the culprit, and one day stood still for hours. | Each likely culprit is also tried as the partner of a later change. |

## A job that goes on

`real-suite` goes on after a failure, and a defect fails a median of 13 tests. Blame took all rare names of a build for one symptom, so its pairs hid behind each other. Joint hunts now read the first two failures of each shard.

| Seeds 1 and 2 | Pairs: median, worst | p99 ÷ floor | Median ÷ floor | Runs per change |
| --- | --- | --- | --- | --- |
| One symptom for all rare names | 30, 84 | 1.54 | 1.45 | 2.84 |
| Joint hunts, with a wary and thin chain | 16, 39 | 1.13 | 1.24 | 1.93 |
| **Joint hunts, with the usual chain** | 14, 38 | 1.09 | 1.19 | 2.55 |

We kept the last, since it is quicker and gives more changes a commit of their own.

## Results

Nothing was tuned on these seeds. Figures are medians, with the worst day in brackets, and runs are means. No good change failed. `python -m benchmarks.policies table DAY --seeds SEEDS` plays them.

| Day | Seeds | p99 ÷ floor | Aim | Median ÷ floor | Runs per change |
| --- | --- | --- | --- | --- | --- |
| `real-many` | 101-105 | 1.46 (1.69) | 1.6 | 1.41 | 2.85 |
| `real-suite` | 101-107 | 1.32 (2.35) | 1.25 | 1.31 | 2.60 |
| `real` | 101-103 | 1.06 (1.08) | 1.25 | 1.16 | 2.26 |
| `real-going` | 101-103 | 1.04 (1.32) | 1.25 | 1.18 | 2.39 |
| `field` | 101-103 | 1.19 (1.20) | 1.15 | 1.14 | 2.31 |

The last three have no joint hunts, since their tests keep their order.

## What is left

- **`real-suite` misses both aims for its waits.** Seeds 1 and 2 had flattered it. On its worst day, one change failed only with two others just ahead. Four neighbours were suspected in turn, so most builds lacked a partner, and the culprit was found after 139 minutes. No guess has two partners. The other days were not traced.
- **A defect of many tests is often vetoed.** No name recurs among its failures, so a control's flake looks like them, and the [full proof](nameless-failures.md) must come first.
- **Joint hunts accuse 20 to 50 good changes a day** for some minutes. Each restarts the builds behind it.
- **A queue of over 1,200** has no joint hunts. They could be weighed in overlapping stretches of it.
