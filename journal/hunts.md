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
