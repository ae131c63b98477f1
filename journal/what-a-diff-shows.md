# What a job's diff shows

**Superseded** by [three-kinds-of-job](three-kinds-of-job.md). Release 0.7.0 deleted all of this.

This replaces the rules for void failures and slow repeats in [selective jobs](selective-jobs.md).

## The rules

1. A diff shows every path that a change in the build touches.
2. A change *owes* what its failed builds showed, and only a pass that shows it lands the change. An older base repays the landings since (`core/bases.py`). The rest are spans in the build's `also` (`core/debts.py`).
3. Files of work that the tree lacks are *borrowed*. A failure blames a change only if its diff borrows nothing, or shows every file.
4. A change that passes on its own diff, and fails with borrowed files, gets a wider diff: the last landings, and then every file, once main has passed that.

No failure is forgotten, since a debt only grows, and `State.can_land` checks it at each landing. No change fails for another's files, since `proof` reads only the failures of rule 3.
And the queue moves: the change passes a wide diff and lands, or fails the widest while main passes it, or main fails it and the gate pauses.

The leader makes a base that shows all this (`git/merge/selection.py`). An outside review's trial had rule 1 and the older base.

There is no exception. [A withdrawal used to make one](bugs/new-withdrawal-in-outage.md).

## Designs that lost

**Companions.** A build showed every change that it left out, from the start. Such files could fail a job by themselves, so checks found those and dropped them. Two testers in a row [broke that](bugs/new-companion-holds-good-change.md), in both directions:
what was kept failed good changes, and what was dropped landed broken ones. Widening the diff in place of dropping had been rejected, since a change that lacks a news file would then land. Trying its own diff first ends that. The code is at 53d508d.

**Borrowing in advance.** A failure in one future bars the passes in another, unless those showed its changes too. The figures are the longest wait in runs, on two simulated days of `tests/policy/test_backlogs.py`: a bad codemod, and nameless failures that move.

| A chain build shows | Codemod | Nameless, seeds 1 to 3 |
| --- | --- | --- |
| Only what its change owes | 9.7 | 10.3, 19.4, 6.4 |
| Also what it leaves out of a running build of its change | 3.9 | 6.0, 11.3, 5.6 |
| The same, but only suspects | 3.9 | 6.0, 18.3, 5.6 |
| What its change owes, and what those that it may carry owe | 3.9 | 4.7, 4.7, 4.7 |
| That, and the suspects of the third row | 3.9 | 4.7, 4.7, 4.7 |

So the long waits that had called for companions came from carriers that could land nothing. The fourth row passed debts from one failed carrier to the next, so today's code is the first, with a policy that [gives such a change its own build](bugs/new-carrier-shows-too-little.md). The second row also paused a real gate: a hedge borrowed a file that only the other change mends, failed, and owed it for good.

Sharing a base for the sake of a possible failure must not apply to a slow base. One storm cancelled such a build as needlessly slow, and started it again, without end.

## Cost

A broken change that failed behind another takes one more build, on its own diff. A good one whose job fails for borrowed files took up to five runs, of which two may be the whole suite. Since [those failures count against its passes](bugs/new-borrowed-failures-not-counted.md), it takes up to nine.
These are p50 and p99 in minutes and runs per change on `field`, for seeds 301 to 303. The second row also has that day's repairs to the policy.

| Code | 301 | 302 | 303 |
| --- | --- | --- | --- |
| Companions, 53d508d | 108, 142, 2.09 | 109, 168, 2.10 | 103, 139, 2.07 |
| These rules, fdd2a57 | 108, 155, 1.98 | 112, 174, 2.00 | 98, 158, 2.11 |

The simulator does not charge for a larger diff. In one trace of `field`, a build's base was nearly 500 landings old, so a selective job runs more tests than its changes need.
