# The verdict comes first, and its proof follows

## The problem

On `field`, the median change passed its tests and then waited 43 minutes for the proof of someone else's failure. A proof takes two
times to failure and one whole pass, in turn. Under that rule even an ideal gate has a p99 of 136 minutes, against 73 with no proofs.
So tuning could not close the gap. An outside study tried two ways round it. Setting the suspect aside, with no verdict, breaks promise 2's order.
Failing it on two failures was as quick, and wrongly failed up to 8,400 changes in a million.

## The decision

Keep the proof, and let it finish after the verdict. [The promises](../docs/promises.md#the-verdict-can-come-first) state the rules.

| Part | Where | Why |
| --- | --- | --- |
| A large pool fails a suspect on eight failures among two passed controls, with vetoes. | `core/verdicts/short.py` | It is that study's rule R, which its model put at 17 wrong first verdicts in a million. It ends about when the pass behind it does. |
| A small pool keeps the four steps first, with four failures. | `core/verdicts/steps_first.py` | Eight builds would take it longer than the four steps. Two failures must follow a control's pass, or an outage and one flake would do, about 400 times in a million by our estimate. |
| The full proof then goes on, with the same code. | `core/appeals/proofs.py` | `Order` and `Trial` take lists of builds, so there is no second rule to keep right. |
| Running builds are kept, and new ones are probes. | `Build.is_kept` | A probe is merged anew from the verdict's main, as a rebuild is. So it works after a landing, a push from outside, a failover or a restore. |
| The tree's first pass opens a round of rebuilds. | `core/appeals/model.py` | [One score](overturned-verdicts.md#one-score-in-place-of-passes-in-a-row) serves the proof and the later rounds, so they need not share out a budget. |
| A proof that can't be completed lapses, and the change returns. | `Lapsed` | Every pending verdict must end, and none may stand without its proof. The change still owes seven passes. [Failing controls alone](#failing-controls-and-the-day) never cause that. |

Only a change that could return by itself fails early. So one that has returned before, or has been replaced by a newer approval, gets its proof first.
A team's own CI counts as one machine, and may not stop a cancelled run, so it has no early verdicts. That was not tried.

## What each change gained

The figures are the median and p99 wait in minutes, and runs per change, with undeclared jobs. Each is a mean over the seeds. These seeds were also used for tuning.

| Change | `field`, seeds 1 and 2 | `real-going`, seeds 1 and 2 | `quiet`, seeds 1 to 10 | `small`, seeds 1 to 10 |
| --- | --- | --- | --- | --- |
| The proof first, by ladders | 103, 146, 2.30 | 125, 154, 2.35 | 35, 108, 1.95 | 22, 59, 2.16 |
| The short rule, with its late failure timed from the first | 75, 129, 2.57 | 71, 126, 2.66 | | |
| Late builds also start before any has failed | 60, 87, 2.55 | 60, 88, 2.75 | 35, 74, 2.01 | 22, 59, 2.16 |
| Four steps first in a small pool | | | | 18, 54, 2.23 |

On ten new seeds, with the policy's later tuning, `python -m benchmarks.policies table field real-going --seeds 8101-8110` gave these medians over the seeds. The worst p99 is in brackets, and no good change was failed.

| Workload | Median wait | p99 | The aim | Runs per change |
| --- | --- | --- | --- | --- |
| `field` | 61 | 84 (89) | 62, 88 | 2.26 |
| `real-going` | 58 | 92 (105) | 64, 95 | 2.38 |

The short rule needs a failure that ends after a control's pass. We first timed that build from the suspect's first failure, to save workers.
But a test that fails at 0.7 of a run shows that only after the late build should have started, so one verdict in five still waited for the full proof.

On `field`, a verdict was confirmed a median of 25 minutes after it was given, and at most 83. On `real-going` that took 60 and 130, and on one day of `small` 141 and 289.
New builds after the verdict cost only 0.02 runs a change on `field`. The controls that guard the short rule already make up most of the proof's six passes.

On a real cluster of four workers, with a job that fails at its end, one broken change put off the next good one by 2.2 runs. An outside tester had measured 4 to 5.

## Ladders and sentries are gone

A ladder ran single shards of a suspect again and again, beside controls that need not end. It took a planner, a budget, four records and its own referee.
The short rule's builds are whole, and count towards the full proof, so a large pool now starts those in either order. What was left of the ladder's strength is one rule: three failures must begin after a control has passed, and none counts while an earlier build may yet pass.

Under the default settings a ladder would only have served a suspect with a veto, or with nobody behind it. Under `confirm_first` the full proof is dearer than a ladder:

| `confirm_first` | With ladders | Without |
| --- | --- | --- |
| `field`, seeds 1 to 5 | 98, 142, 2.28 | 99, 147, 2.46 |
| `real-going`, seeds 1 and 2 | 125, 154, 2.35 | 128, 165, 2.59 |
| `quiet`, seeds 1 to 10 | 35, 108, 1.95 | 35, 103, 2.21 |

The aim was to stay within 5 minutes of p99, with no more wrong verdicts. `field` and `quiet` do that, and `real-going` missed by 6 minutes on its two seeds. These are confirmed wrong verdicts in a million good suspects, from `python -m benchmarks.wrong_verdicts --group failures`, with what was seen in brackets.
The later column also has the outage canary, which came at the same time.

| Trouble | Large pool, ladders | Now | Small pool, proof first | Now |
| --- | --- | --- | --- | --- |
| A flapping service | 0 (0 of 1,200) | 0 (0 of 1,000) | 0 (0 of 1,600) | 0 (0 of 1,100) |
| The same, if the change gets to it 10 minutes later | 0 (0 of 900) | 3,300 (2 of 600) | 0 (0 of 1,900) | 1,400 (1 of 700) |
| The same, 10 minutes sooner | 1,000 (1 of 1,000) | 2,700 (3 of 1,100) | 480 (1 of 2,100) | 2,300 (3 of 1,300) |
| A test that fails half of all runs, at tilted odds | Under 1 | 2 | 27 | 70 |
| One sick machine of three, at tilted odds | 5 | 7 | 22 | 29 |

The counts are small, but together they suggest that a service which flaps all day now fails more good changes. So that aim was not shown to be met.
We read three of those cases. In one, failed canaries did not count as doubts, as failed controls would have. In another, close rounds put nine failures into one bad spell, so rounds now stay close only up to one doubt. The table is from before that, and before the last change to the restart below.

A test then found at least 6 wrong verdicts in the first 3,000 suspects of the second row, in a small pool, where there had been none. Reading them showed five causes:

| Cause | Remedy | Left of 3,000 |
| --- | --- | --- |
| Canaries failed in place of the controls that used to turn main red, so nothing began the proof anew. | An outage that a canary has met begins the counts anew. | |
| A tree was confirmed though it had passed several times, among controls that failed. | Once it has passed, one failed control for every six passes begins the counts anew. | 2 |
| The four steps ran one control where the policy asked for copies, so main was not found red. | A small pool keeps the copies. After the verdict, a tree that earlier trouble had struck also takes 12 of each. | 2 others |
| Failed rebuilds confirmed a tree that mostly passed its usual runs. | Only the usual runs count while that is so. | 1 |
| A control that an outage had struck no longer made the tree's lone failure a known one, so its first pass did not land it. | It does again, though it forgives nothing. | 0 |

These remedies broke another test: a small pool failed 1 good change in 3,000 under two outages. Two of its builds had begun before the first outage was seen, so it owed four passes, and the second outage came before it had them. Such failures now cost one pass each.

The table's seeds are those that the remedies were found on. The next 3,000 gave 1. Some suspects that were failed are now only undecided after the model's twelve hours. The other rows, and the waits, were not measured again.

### The proof chose its own bad moments

That last case was no bad luck. The service had a period of half a run, and was down 70% of the time. Rounds went on while controls passed, stopped when one failed, and began again when a control ended, which was two periods after its start.
So nearly all began in the good spell, and the tree, which got to the service ten minutes later, failed 24 times in 24. Two controls in three passed, which is just what the restart allows.

No count of results is worth much while the results choose the moments. So once two of a pending proof's controls have failed alike, the two trees take turns at uneven times that wait for no result. Each then fails about as often as the service is down.

`python -m experiments.flapping_in_step 0 1800` draws only such services, never lets them recover, and plays 26 hours. Before, 14 of its 1,800 good suspects had their verdicts confirmed, and now none has. It took 4% more builds.
Nothing lands in that model after the verdict, so 662 then stayed pending, where 654 had lapsed after a day. That is the price of [the next section](#failing-controls-and-the-day).

The six earlier remedies stay, and each now has a story and a mutation. Showing that one is no longer needed takes tens of thousands of seeds. A proof that comes first still times its rounds by results, since the queue waits for it, and so does a pending one until its second failed control.

## Failing controls and the day

A proof first lapsed after a day, whatever its controls did. So a long outage overturned a right verdict, and used up the change's one return.

| Option | Outcome |
| --- | --- |
| Confirm it after the day | It would leave a good change failed. |
| Never lapse while controls fail | A certificate that expires in the verdict's main would keep a good change pending for ever, though a newer main had been mended. |
| **Each failed control begins the day anew, unless it began after a landing that followed the first day** | Chosen. What ends such a proof is a newer main's pass, between failures of the old one. |

An idle gate can thus keep a verdict pending for as long as its controls fail, as a proof that comes first would keep it paused. Its builds are then at least 0.5% of the verdict's age apart, so their number grows only with the logarithm of the time.

## What went wrong on the way

- **False doubts were the whole tail.** With about eight controls for each suspect, one of them often flakes, and each veto costs one or two hours. Three kinds of "alike" were too wide: a known flaky test that the suspect failed beside a steady one, any named flake beside a hang, and any named flake beside a defect that goes by several names. So was the pass of a single shard. A job that names no tests still has this cost.
- **A day on real machines found another.** A short outage failed one control, with no name, 22 minutes after ten builds had all failed one named test. That veto held 7,000 changes for 44 minutes. We briefly exempted such a control once a later build had failed that test again, and took that back, since any doubt must go to the full proof. The outage's excuses now reach back far enough to cover it.
- **One was too narrow.** A control that had since been excused did not veto, though it had failed while the eight builds ran.
- **The archive took vetoes away.** It kept neither an excused control nor a failed one of an earlier main, though both count. It still takes those of suspects that have left the queue.
- **A flapping service got verdicts confirmed.** In the queue, failing controls turn main red, which begins a proof anew. Nothing did that after the verdict, and a small pool confirmed 7 wrong verdicts in 600. A failed control now begins the counts anew, which left 1 in 700. Doing so for every failed control kept a suite with 10% flakes from ever confirming. Doing so once the tree had passed held a half-failing change for about 50 runs, as an independent, model-run tester found. So it now takes over one failed control for every two that passed, or for every six once the tree has passed.
- **Three flakes after an outage beat the late failures**, since they ended before two earlier builds could pass.
- A proof's builds that stayed in a crowded pool made the gate wake at once, over and over.
- A child's ending on the origin was not pending with its parent's.
- The same tester found that a child did not return if its parent's author had approved the same commit again. It also landed a withdrawn commit, inside an older change that then returned. A withdrawal now bars each earlier change that holds its commit.

## What is left

- A suspect costs about 12 builds and 7 controls, all whole. That added 0.25 runs a change to `field`, before a thinner chain took as much away. A single shard would do for the counts, but then a result is no longer a whole build's.
- A hang costs a small pool two limits, since the four steps need two failures in turn. A change that hangs only sometimes gets no early verdict at all.
- A change that returns goes to the back, and may then conflict with one that has landed in its place.
