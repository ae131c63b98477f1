# Short outages of the test system

    python -m benchmarks.outage_days named --seeds 1-50
    python -m benchmarks.outage_days named --seeds 1-14 --without canaries

## The problem

A short outage failed every build that began in it, and each was started again at once. Every such failure then called for two passes, made suspects of good changes, and could spoil a proof.
Two rounds of failed controls made main red, which threw away every proof that was under way. With an outage every 1.3 runs, two verdicts took over ten runs (K50).

An earlier prototype, which was not ours, found that outages cost 30 to 80 minutes even with free proofs. That was mostly the debts, which are gone: with free proofs and no other change, ten days of `outages` had a median p99 of 1.03 times the floor.
With the short rule the first four days had 2.0, and a fifth did not end in four minutes of simulation. So what an outage spoils today is the verdicts.

## The options

| Option | Verdict |
| --- | --- |
| The policy holds its own builds after four early failures with no change in common, as that prototype did | Not built. The core would go on starting controls into the outage. Two compile errors in one batch also look just so, and at 4,000 approvals an hour one comes every two minutes. |
| Find main red sooner | Not built. A red main replaces the policy, and excuses every running build, so each proof begins again. |
| **The core sends a canary of main, and holds builds only once that has failed** | Chosen. No queued change can fail it, so compile errors hold nobody, with or without names. It serves every policy, and every build of the core's own. It costs one more round of failures before the hold. |

## The rule

`core/verdicts/outages.py` has the rule, and `outage_watch.py` the canaries and the hold.

- Three builds that fail alike in the first 15% of a run start a canary. Alike means the same test, or no name and within a factor of two in time. A control that fails on main serves as well.
- If main fails with them, those builds count as if they had never run. Unlike a red main's, they forgive no other failure, so an outage helps no unsteady change to land.
- Builds are still planned, and wait in the ledger. Four canaries run, evenly spaced, and the first that gets past the failures ends the hold, about 2.5 minutes after the outage.
- A canary outlives its main. On a busy day, main moves before any build of it could end.
- A main that has not passed, or tests that only a suspect selects, show no outage. After half a run, or after six outages under one first change, main is found red as before.
- A struck control still vetoes a quick verdict if it failed like one of the suspect's own failures. So does an outage during which all but two of those failures first showed.

Later failures get no canary, since it would arrive after most outages have ended. Five days whose outages struck at 0.3 of a run had 1.00 to 1.20 times the floor with free proofs, by the older rule that excuses a row of like failures.

## Measured

Each of these days has 110 minutes at 350 approvals an hour, a quarter of whose breaks are compile errors, and three outages of 1 to 10 minutes. Nothing was tuned on them. None of the 100 days with canaries broke a promise, or gave a good change a failing verdict.

| Job | Days | p99 over the floor: median, worst | Median wait | Runs per change |
| --- | --- | --- | --- | --- |
| Parallel, and names its tests | 50 | 1.12, 1.86 | 58.5 | 2.59 |
| The first 14 of those | 14 | 1.11, 1.78 | 58.7 | 2.54 |
| The same, without canaries | 14 | 2.02, 2.57 | 97.2 | 2.50 |
| Names no tests | 50 | 1.91, 3.83 | 79.1 | 3.06 |
| The first 13 of those | 13 | 1.63, 3.33 | 79.8 | 3.13 |
| The same, without outages | 13 | 1.65, 3.08 | 72.8 | 3.20 |

Every day ended. Without names, 19 days of 50 are over twice their floor, but such days are about as slow with no outage at all. That is the known cost of blame and of vetoes without names.

Each step was measured on seeds 1 to 5 of `outages`, on which we tuned. The figures are p99s in minutes, and the floors are 69, 76, 75, 78 and 84.

| Step | p99 | Median over the floor |
| --- | --- | --- |
| The short rule as it first was, with canaries | 120, no end, 234, 172, 116 | 2.0 |
| Its builds [start by a forecast](large-days.md), and a flake of a control no longer vetoes a hang | 136, 121, 95, 94, 137 | 1.58 |
| A struck control vetoes only a suspect that failed like it | 87, 117, 90, 93, 97 | 1.20 |

What is left is mostly hangs. A hang shows after 20 to 28 minutes, and its eight builds then take an hour, where the ideal gate has been running one since the approval.

## An outage that ends before it shows

Four of ten days of `outages` [had become twice as slow as their floor](timing-of-proofs.md#a-later-check-found-outages-worse). We listed the builds of the suspect that held each queue, and all four told one story:

1. An outage lasted under 2.2 minutes, and its jobs took 1.6 to fail. The canary that they set off came too late, so the outage was never certain.
2. It had struck one control of a suspect. That failure named no test, so it was a veto, and the full proof had to come first.
3. Each later outage began that proof's counts anew, as it has since b753a2a2. That rule keeps a flapping service from confirming a wrong verdict, and it is what had made these days slower.
4. After each outage, the planner still counted on live builds from before it, and began the six new controls only as those ended.

| Option | Result |
| --- | --- |
| Let only an outage that looks like the suspect's failures begin the counts anew | Not built. It weakens a promise, and an outage may strike running jobs in another way. |
| Take a row of like failures for an outage, and drop the control | Not built. A broken change makes such a row too. |
| Count no live build from before the last outage | Kept. In four small plays, the verdict came 0.26 to 0.49 runs sooner. On whole days it was measured only with the next two. |
| A canary beside each control, for eight runs after a certain outage | It leaves other days as they were, but misses a day's first outage. |
| **A canary beside each control, always** | Chosen. It changes no rule, and only gives the old one its evidence in time. |

These are seeds 41001 to 41048 of `outages`, by which we chose between the last two.

| | Median p99 ÷ floor | Mean | Worst | Days over 2 |
| --- | --- | --- | --- | --- |
| 47b17c51, before counts began anew | 1.25 | 1.36 | 3.37 | 2 |
| 0cbc2abb | 1.24 | 1.47 | 4.16 | 6 |
| With canaries after an outage | 1.24 | 1.37 | 3.10 | 4 |
| With canaries always | 1.21 | 1.29 | 2.18 | 1 |

So the median day had never become worse, and the ten days had been unlucky. The bad days had.

One canary serves all controls that begin within 0.015 runs, and it is cancelled after 0.15. A control of main itself needs none.
With canaries in a full pool, the backlog of `test_backlogs.py` took 1.41 runs a change, and its limit is 1.4. They are now spares, which start only while a tenth of the pool is free, as those of a full proof do. That backlog then took 1.39, against 1.40 with none, so chance has a large part in all three.

The final design was then judged on seeds 42001 to 42064, which nothing was chosen by. Both commits differ only in these two changes and in names.

| | 2bdea480 | 75f0fe5f |
| --- | --- | --- |
| `outages`: median and mean of p99 ÷ floor | 1.32, 1.58 | 1.20, 1.30 |
| Days over twice the floor, and the worst | 12 or more, 3.40 | 3, 3.46 |
| Median wait ÷ floor, and runs per change | 1.18, 3.04 | 1.14, 3.04 |
| Runs per change on ten days of `field`, `peak` and `field-opaque` | 2.21, 2.48, 2.95 | 2.25, 2.50, 2.99 |
| Failing first verdicts of 8,000 good suspects, in a pool of 300 | 3 | 3 |

That run printed only the twelve worst days. The three that are left were not traced. The canaries cost an ordinary day 0.02 to 0.04 runs a change.

## What went wrong on the way

- A story with a selective job never found main red. Its controls failed, the canary ran no tests and got past, and each round was a new outage. That gave the last two limits above.
- A nameless flake beside five failures of a suspect is taken for an outage, and the suspect's proof must repeat them. We left that. A good change whose builds meet a short outage gives the very same results, so any stricter rule would trade wrong verdicts for speed. Such an excuse helps nobody land, and a tree gets 24 at most.
- We first let any nameless failure of a control veto. Each outage then sent every suspect in the queue to the full proof, which took 108 minutes in one trace.
- The veto for failures inside an outage first asked for all of them. But the failure that made the suspect is nearly always earlier, so it never applied.
- On a real cluster with 20,000 workers, the hold began about three minutes into an outage. But the outage did not reach all machines at one instant, and the excuses stopped at the last build that got past. One control that began just before that kept its failure, and sent a suspect to the full proof for 44 minutes. They now reach back by the length of a failure.
- We blamed outages for a day that took 362 minutes with its names removed. Its job was shuffled, moved its tests and failed only at its end, and we did not separate those causes. On a plainer nameless day, one of three seeds was slower without its outages than with them.
