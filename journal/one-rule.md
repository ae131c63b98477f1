# One rule for every verdict

**Partly superseded** by [verdict-first](verdict-first.md), [three-hangs](three-hangs.md) and [two-clocks](two-clocks.md). The four steps and the plain proof still hold. Ladders are gone, a verdict may come before its proof, and the rules for hangs and clocks have changed.

## The problem

Release 0.5.0 had four proofs of a verdict: runs in turn, ladders, ladders with witnesses, and short ladders. The quick ones took a printed name, a silence or another tree's pass for a result.
Independent, model-run testers made one outage fail a good change under each of them (bugs [141 to 145](bugs/141-hints-convict.md)). They also made one broken change hold the queue for 60 runs and more, since a proof waited for one named test ([151 to 157](bugs/151-proofs-without-end.md)).

## The decision

`core/verdicts/order.py` holds one rule: a whole build of the exact tree fails, a whole control passes, the tree fails again, and a control passes after that. Each begins after the one before has ended, except the last.
What shows that the failures are beyond chance comes on top: a ladder in a large pool, and otherwise the *plain proof*. Both count only results, whatever test they name.
Short ladders, witnesses, shared sentries and stand-ins are deleted. Their records still replay, and the audit judges them by the rules of their release.

| Question | Choice | Why |
| --- | --- | --- |
| May a scout, or a build on another prefix, be the first failure? | No | It may have failed for another change, or for want of one. One outage that begins later then explains all the rest. This is the dearest part: a proof begins only once the prefix is settled and the tree has failed on it. |
| When has the last control passed "after" the failure? | If it began after it, or its job ran for longer than the time from its planning to the failure | The order of records is not enough, since a pass can be reported late. Always starting it after the failure would cost one more run. After a failover the two times may come from different clocks, so a new control runs. |
| How strong is the plain proof? | 8 failures or 6 timeouts, and 6 passes | A test that begins to fail half of all runs has no history, so only counts help. A failure is cheaper than a pass, so there are more of those. |
| When do its builds start? | In rounds about 0.15 of a run apart, with uneven gaps, once a control has passed | Builds that start together meet the same bad spell of a flapping service. Waiting for one control keeps wrong suspects from filling a small pool. |
| Ladders in every pool instead? | No | An outside review measured waits two to three times as long in a pool of four builds, and one day that did not finish. |
| What follows a void ladder? | The plain proof, with 12 of each | It has a bound, and keeps the control that has passed. A second ladder [was slower](bugs/new-outages-restart-proofs.md). |
| Which failure is cited? | One that names the tree's usual test, if one of four does | Without that, a flake that stopped the deciding build early was shown to the author. |

The independent check demands the same order, by the jobs' own reports. It takes no witness for a control, no rung for the deciding build, and no pass that merely reached the gate after the failure.

## What went wrong on the way

- The head's next controls waited for every live build of main, those of other suspects included. In a long outage main was then never found red. They now wait only for the head's own.
- With no replacement of silent builds, a change that either hangs or fails took 126 and 171 minutes on two small days. It takes 78 and 88 now that a few are replaced, against under 45 in 0.5.0.
- Rounds that took a share of what was lacking ended in a trickle of single builds. A change that fails half of its runs held the queue for nine runs. Rounds now have one size.
- Hostile seed 35 of the large pool did not drain in the simulation's calm of 10,000 s. Its storm had taught a limit of 1,800 s. One hang's proof took 4,770 s, and the next change timed out three times in turn on borrowed files. We first gave each ending its own bound, which only hid that, and put the old bound back. The seed now drains in 6,060 s, but only because other edits changed its storm. A hang's proof is no quicker. None of 267 further seeds failed.

## Measured

These are wrong verdicts in a million good suspects of a small pool, from `python -m benchmarks.wrong_verdicts --rule small`, with the upper bound at 95% in brackets. Each has 800 to 4,400 suspects.
They were taken before the bound on passed controls rose from 12 to 24, which removed the likeliest path that was left.

| Trouble | 0.5.0, busy queue | Now | 0.5.0, quiet queue | Now | Now, quiet, if jobs hang |
| --- | --- | --- | --- | --- | --- |
| A flapping service | 1,400 | 0 (1,070) | 24,000 | 278 (1,318) | 526 (2,497) |
| The same, if the change gets to it 10 minutes sooner | 28,000 | 1,364 (2,691) | Up to 86,000 | 2,973 (4,921) | 3,636 (8,321) |
| A test that fails half of all runs | 1,800 | 248 (384) | 40,000 | 1,063 (2,418) | 1,819 (2,205) |
| One sick machine of three | 3,500 | 349 (484) | 52,000 | 159 (191) | 1,141 (1,348) |

With hangs, 0.5.0 gave 22,000 to 35,000. The model stops after twelve hours, when up to 3% of the failing suspects and a quarter of the hanging ones were undecided. One outage failed none of 67,700 suspects.

| Wait, in minutes | 0.5.0 | Now |
| --- | --- | --- |
| p99 of `tollgate sim field --undeclared`, seeds 7001 to 7003 | About 110, or 81 with short runs, on other seeds | 167, 119 and 170 |
| p99 of `real-going`, seed 7001, on an early draft | 103, by an outside trial | 155 |
| p99 of a day in a pool of four builds whose job names no tests | Under 130 | 208 |
| A job that names a failure and then hangs | Under 83 | 140 |

An outside trial that only dropped short ladders measured 110 for `real-going`. It kept a printed name in any tree as the first failure, which the rule does not allow.
