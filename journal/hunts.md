# One hunt for each failure, in place of blame over the whole queue

`scouted` was rebuilt so that one ordered queue keeps up with 4,000 approvals an hour. The policy before it is in `experiments/whole_queue_blame/`.

## The problem

The old policy ended about 800 changes an hour. Each round made a table of every build against every queued change, chose the best set of causes for all failures at once, and laid out up to 16 futures of the whole queue. The simulator did not finish a `target` day in 90 minutes.

An outside study reached the target in a model with no faults, hangs or nameless failures, which was told the job's traits. It used pooled scouts on main, surveys in place, a wide hunt for each failing test, checks of each suspect in place, and a thin chain with copies ahead of each failing change.

## The design

| Part | What it does | Beside the study's |
| --- | --- | --- |
| The line | One future, laid from a cursor that moves back when an expectation changes. A build that leaves the line goes on while the line may come back, which gives a second future for nothing. | It cancelled at once. |
| Looks | A batch of changes in coded groups, first on main and then where it stands. | It coded surveys only for a fixed order. Coding them always also places a pair that fails to compile, so no stretch has to be left out. |
| Hunts | Each weighs one failure against the builds within 96 places of its possible culprits. Hunts share what they explain. | It had three rules: for groups, for prefixes and for checks. Here one rule covers them, with guesses for pairs, needs, outages and unsteady tests. |
| Probes | More builds wherever a hunt's doubt lies. A check in place is just the probe of a suspect at 94%. | |
| The chain | Copies ahead of each failing change, evenly spaced carriers, and own builds while there is room. | As in the old policy. |

## What went wrong on the way

All of these were found on seeds 1 to 6. Days are chaotic, and the ladder changed during the work, so each figure compares only with its own row.

| Wrong guess | How it showed | What replaced it |
| --- | --- | --- |
| Every failure that a guess explains counts in its favour. | Without names, a flake in one scout took the credit for all the failures behind it. Three of four `field-opaque` days passed 220 minutes. | One more defect behind the anchor could explain them all, so they count for at most that defect's prior. |
| That bound applies to the failures alone. | With shuffled tests, the builds that had not failed yet then refuted true culprits. On `target` a plain break of a smoke test went in and out of the line for over an hour. | It applies to failures and silences together. |
| A hunt may go by what the others explain. | Each failure then counts twice, and two hunts handed a culprit back and forth in every round. | It goes by what they would have foreseen without that failure. That rises slowly and falls at once. Damping it both ways made both hunts drop the culprit. |
| A failure that no hunt claims was a flake. | The learnt rate was 0.2 on one ordinary day, 0.005 in a storm, and 0.4 after a red main. | Flakes are learnt only from builds whose changes all landed. The old policy had learnt the same lesson. |
| Any test may be unsteady everywhere. | Twenty neighbours that broke four tests looked like one unsteady test. `hard` seed 2 took 337 minutes. | Only a test that has flaked may. Where neighbours break one test, each is tested alone, and that test's prior rises there. Together: 118 minutes. |
| A nameless failure in one shard leaves the others as alibis. | When tests also move, that refuted true culprits. A day of the tests took over 13 runs. | Such a build counts as a whole: 4 runs. |
| A change with four located defects explains any other failure. | Breaks of 40 tests each began hundreds of hunts before one was located. | As in the old policy, rare names count as one once breaks are seen to fail many tests. |
| A new policy can skip builds that hold an archived change. | After a push from outside it lost a hang, and accused the 14 changes behind it. | Its memory lists the changes that left. |
| A first look may take five relatives of each change, on a deep base. | They hid late breaks. `peak` went from 1.20 to 1.43 times the floor. | Both are limited by the defects that they are expected to bring: 1.18. |

These were tried and not taken:

| Option | Result |
| --- | --- |
| A new first look as soon as one of a change's two groups is stopped | `peak` 1.17 against 1.18 and `field` 1.29 in both, for 0.03 more runs a change. |
| Cancelling at 96% in place of 90% | `field` 1.22 against 1.29, and `peak` 1.29 against 1.17. That is noise. |
| Surveys that wait for 0.5 masks, not 1.0, with three relatives, not five | `field` 1.25 against 1.16, `peak` 1.29 against 1.20, `real-shuffled` 1.17 against 1.05. |
| Surveys at 2.5 masks | `field-opaque` 1.83 against 1.85. |

Three groups for each change, in place of two, took `field-opaque` from 1.85 to 1.77 for 0.25 more runs. So only a job that names nothing gets them.

## A second defect

Three cases that the old policy solved were expected failures at first. In two, a pair of culprits failed nearly every scout, and passed for an outage or for a change that all those scouts shared. In the third, a change that a later one mends was taken to need another change.

The third needed only a prior of zero: a change can't need another if its build lacks none ahead of it. These were tried for the others, with `benchmarks.tails`' measure of the tail, on single days.

| Option | The two cases | On days |
| --- | --- | --- |
| An outage gets no credit for what one more change explains, beside the best culprit | One passes. In the other the best culprit is the bystander. | `outages` seed 2 stayed at 1.47 times the floor. |
| That, and a doubtful outage claims its failures by the square of its chance | Both pass, one by luck | That day took 3.13 times the floor. |
| Every guess is weighed beside the best broken change outside the anchor, and loses the failures that the two share. Only scouts on main count. | Both pass, at 0.9 or more | The mean tail of four `field-opaque` days fell from 2.51 to 2.08. |
| **That, and builds in place may clear the second change** | The same | 2.27 on those days. We kept it since a change that has passed in place explains nothing. The difference is within the noise. |

On those four days it also made more bystanders suspect, 30 a day against 26, and the tail of `outages` seed 2 rose from 1.58 to 1.96. With later work on the policy, three other `field-opaque` days gave 1.52 against 1.59, and three `outages` days 1.10 against 1.08. So it mends the cases, and its gain on whole days is not shown. It costs under 1% of a `target` day's processor time.

We had expected it to find the plain breaks that `field-opaque` misses. In all eight that were traced, on seeds 8 and 12, the change's looks also held another change with a defect, mostly in their base. No weighing can see past that.

## Results

These are medians over seeds 9401 to 9406, which nothing was tuned on, with the worst day in brackets. The job declares `runs_all_tests`, and can't run named tests. The command is `python -m benchmarks.policies table DAY --seeds 9401-9406 --limit 900`.
The old figures are from [the ladder's entry](ladder.md#results), on other seeds and before later work on the ladder and on lost shards. So the gains on `spot` and `outages` are not the policy's alone.

| Day | p50, p99 in minutes | p99 ÷ floor | Before | Aim | Runs per change |
| --- | --- | --- | --- | --- | --- |
| `field` | 63, 97 | 1.26 (1.39) | 1.13, and 1.18 (1.40) on these seeds | 1.12 | 2.27 |
| `peak` | 66, 87 | 1.27 (1.83) | 1.24 | 1.12 | 2.42 |
| `real` | 62, 93 | 1.23 (1.37) | 1.32 | 1.12 | 2.25 |
| `real-going` | 60, 86 | 1.14 (1.19) | 1.12 | 1.12 | 2.14 |
| `quiet` | 35, 104 | 1.63 (1.97) | 1.52 | 1.1 | 1.94 |
| `small` | 10, 31 | 1.73 (2.11) | 30 minutes | | 1.42 |
| `spot` | 61, 106 | 1.07 (1.73) | 1.17 | 1.4 | 2.58 |
| `outages` | 64, 108 | 1.40 (2.01) | 2.07 | 1.4 | 2.54 |
| `field-opaque` | 102, 142 | 1.73 (2.38) | 2.20 | 1.4 | 2.75 |
| `hard` | 112, 180 | 1.15 (1.37) | 1.52 | 1.3 | 1.97 |
| `agents` | 94, 136 | 1.14 (1.62) | | 1.3 at 2.1 runs | 2.27 |
| `agents-fixed` | 79, 121 | 1.62 (1.92) | | 1.4 at 2.1 runs | 1.76 |
| `target` | 142, 172 | 1.44 (1.81), and 1.54 for the p50 | Unfinished | 1.3 at 1.9 runs | 2.24 |

The last three rows were played before a few small later fixes. `field` was played twice, and its worst day was 1.81 before a fault that seed 1 had shown was mended.
The row for `field` is from before that work ended. The days are the same: those six give 97 minutes at b28499ce, 90 at e0374de8, and 83, or 1.15 (1.33), at a286db2b. Ten seeds then give 81.
No good change was failed on any of these days. With 10,000 queued on 20,000 workers and a change of leader, the longest step took 92 ms (`python -m benchmarks.policies passes --workers 20000`).

| Backlog, by `python -m benchmarks.backlog` | Seeds | Verdicts an hour |
| --- | --- | --- |
| 10,000 on 20,000 workers, parallel job | 2 | 3,240, where the aim is 5,000 |
| 3,000 on 3,000 workers, parallel job and fixed order | 1 | 840 and 997 |
| The first of those under `squash` | 1 | 578. It was 345 until the copies were shared out over the whole queue, a fix made after seeing this seed. |

## What it costs, and what is left

- **It is shorter, but has as many numbers.** It has 2,650 lines against 3,600. `Tuning` has 21 fields against 120, but about 100 more constants sit beside the code that uses them.
- **`field` was a little slower,** for late pairs and changes that only needed another. The same pairs showed late on `agents-fixed`. [Late doubts](late-doubts.md) has the causes, and what mended them.
- **On `target`, each late event restarts thousands of changes.** A withdrawal may come 90 minutes after its approval, and once waits pass that, such withdrawals keep them above 125 minutes. Each also restarts the hour that a hang behind it must run. That was traced on seeds 1 to 4. Ladders with their controls and deciding builds cost 0.56 runs a change there, and probes 0.38.
- **The backlog's rate** counts from its arrival to its last verdict, so it includes the first run, in which nothing can end. Its miss, and `target`'s, were [traced later](deep-queues.md).
- **Hunts are weighed one at a time,** each beside [one second defect](#a-second-defect). Three culprits whose failures look alike may still pass for a bystander.
