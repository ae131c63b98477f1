# Telling an author why they wait

## Problem

An outside trial found three faults. A change behind a suspect said only that it waited for the change ahead, and was given an earlier time than the suspect. The report's causes flipped within seconds, and never named a suspect. A backlog that took 3.6 minutes was said to need 51.

## The suspect ahead

`HoldUps` finds the first suspect among the first 200 changes that still has a live build or control. `show` and the change's page name it, with those builds and its expected time. No change behind it is expected sooner. The sentence is a field of its own, since `approve --wait` prints `waiting_for` whenever that changes.

## Causes that stay put

All of a change's unbuilt time used to go to whatever held it up at the moment of asking. The leader now notes what holds the queue up as time passes: a suspect at its head, a full pool, or the window. Each stretch of a wait is divided by those notes. They are kept in memory, so after a failover the earlier time goes to the general causes. Storing them would have put a record in the log for a report alone.

## The clearing time

The pace was taken over two runs, in which a suspect may let nothing end. It is now taken over the first change's whole wait, up to 30 runs, with a first guess that counts for two.

`python -m experiments.clearing` gives the share of minutes in which the time was within a factor of two. Both rows used the policy of 0.4.0.

| | 110 changes, 2 workers | 330, 16 workers | 1,000, 100 workers |
| --- | --- | --- | --- |
| Over two runs, seeds 1 to 6 | 48%, and no time at all in half of the minutes | 52% | 52% |
| Over the whole wait, seeds 9401 to 9406 | 43%, with a time in 97% | 85% | 78% |

The aim was 90%, and this misses it. Eighteen weights for the first guess were tried on seeds 1 to 6, under a draft of the newer policy. None reached 90% in more than one column: a guess of 2.5 changes a build gave 91% on 16 workers and 38% on 100. A small pool's pace depends on how many of a handful of changes are broken, and on how many changes a pass carries. A count of the suspects that the policy already knows of was not tried.

## Weighing failures

The pace now counts a failure as 20 good changes, and expects failures at the share seen so far, with 100 good changes added. It also applies while a suspect is being decided, even if the last change already has its build. These are seeds 9501 to 9510, with both estimates made in the same runs of the newer policy, and the worst day in brackets.

| | 110 changes, 2 workers | 330, 16 workers | 1,000, 100 workers |
| --- | --- | --- | --- |
| Every ending counts the same | 65% (17%) | 85% (67%) | 79% (48%) |
| A failure counts as 20 | 77% (24%) | 90% (69%) | 86% (64%) |

That still misses the aim in two columns. Some thousands of settings were scored against recorded runs of nine kinds of backlog, on seeds 1 to 40:

| Tried | The same three columns | Why not |
| --- | --- | --- |
| The one chosen | 70%, 86%, 91% | |
| The best straight line for each column, fitted with hindsight | 84%, 94%, 98% | It needs the answer. On 2 workers even this misses: one kind of backlog took from 9 to 45 runs. |
| A larger first guess, which grows more slowly than the pool | 67%, 91%, 91% | `classic` on 2 workers fell from 96% to 76%. |
| Until the first suspect, a first guess from how deep the live builds reach | 69%, 86%, 91% | `classic` on 2 workers fell to 69%. |

The chosen one costs `classic` on 2 workers four points, and 330 changes on 160 workers with four shards five (70% to 65%). A backlog with no broken change is still said to take far too long, since passes carry many changes and it is gone before its pace is learnt: 33% on 2 workers and 15% on 16. The last row raised those to 92% and 36%. A first guess that the policy itself gives was not tried.
