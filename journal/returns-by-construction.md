# One way into the queue

## The problem

Since 0.7.0 a failed change may return, and a pull request may return after a pending check. With approvals and retries, that made four ways into the queue, each with checks of its own. Testers found nine ways to land work that had been taken back or replaced, and three to leave a good change failed: bugs [258](bugs/258-replaced-revert-returns.md) to [274](bugs/274-returns-one-a-push.md). The storms missed them all, since they run none of the coordinator's code.

## What holds now

| Rule | Where |
| --- | --- |
| Code outside the core asks whether a change may still land, and whether it was taken back. | `State.may_land`, `Change.is_taken_back` and `tests/test_one_question.py` |
| Every approval is recorded by one step, which knows when its request came. | `Requests.admit` and `core/withdrawals.py` |
| One that nobody asked for anew rests on the first request, through any number of returns and retries. | `resting_on`, and `Terms.taking_back` |
| A piece of work gets its name at its approval. | `core/appeals/work.py` |
| A child follows whichever change has its parent's work. | `successor` |

The test of the first rule is strictest in the code for orders and admission. Elsewhere it forbids only `failed` and `withdrawn`, since `queued` and `merged` mean what they always did, and it leaves out the modules that only word an ending.

## A return after a check

| Option | For | Against |
| --- | --- | --- |
| Keep it in the forge's rows, and end a renewed request at a refusal | A few lines | The API still could not tell of it, a restore would lose it, and layers would need their own rules. |
| Copy a flag to the change | `may_return` would be true | A change with no appeal is archived, so the flag could not be cleared. |
| **Give the change an appeal that is won from the start** | Withdrawals, layers, restores and the API need nothing new | It changes the record, the audit and the keys of such returns. |

While I wrote the third, a tester found six more bugs in the first. Five needed no further code. See [the entry](bugs/new-renewed-requests.md).

I got two things wrong. The layer above a change that was out counted as built on something that nobody had asked for, since the old requests were no longer renewed, and was withdrawn for good. That showed once, in a test under load. And these returns at first skipped their class's cap, as those after a verdict do.

A change that is out at the upgrade does not return. Format 7 has no record of whether a draft mark or a failed check came meanwhile, which was bug 261, and its withdrawal may be only in a row of the forge's. To revive it would bring those bugs along, so its pull request is told to ask again.

## Names

An approval by commit id has no name, and an amendment shares no commit with what it replaces. The options were to let all such changes return, as before, to let none return once their author has approved anything else, or to compare files. The first lands old versions. The second would end nearly every return for a busy author or a bot.

Files are compared only if one of the two has no name. Two branches of one author often share a changelog or a lock file, and their names already say that they differ. A child's paths include its parent's, so only its own count, or any two children of one parent would replace each other. I first subtracted the parent's paths, which [hid an amendment](bugs/new-amended-child-returns.md), and [guessed from the commits](bugs/new-parent-or-new-version.md) what a parent is. Both are now facts of the approval.

A queued change that is replaced can't return, so it gets its full proof first, and the whole queue waits for that. My first rule took any shared file. One simulated day showed almost no cost (`field`, seed 3: a p99 of 102.2 minutes against 101.7), and I landed it. On days with outages it cost far more. These are single runs of `tollgate sim real-sick --seed 81101`, where all 2,387 approvals are by commit id:

| A queued change is replaced if the two share | Its full proof comes first | Taken for replaced | p99, in minutes |
| --- | --- | --- | --- |
| Any file | Yes | 58 | 109.2 |
| All the files of either | Yes | 27 | 109.2 |
| Half of their files, or a file and their title | Yes | 5 | 113.2 |
| **The same** | **No** | **8** | **81.0** |
| Never | | 0 | 81.0 |

I expected a narrower guess to be enough. But a single full proof at the front delays more than 1% of a day's changes. On `outages`, seeds 81101 to 81103, the third row gave 99, 116 and 159 minutes, and the fourth 99, 91 and 92.

So a guess keeps a change from returning, and not from failing early. A good change that is wrongly guessed, and wrongly failed, needs a retry, and `show` says so. To keep that rare, any shared file counts only once the earlier change has ended. One that is still queued would have landed but for the outage.

An approval with no `work` is judged by the old rule, so old records replay as they did.

## A withdrawal during the push of a pin

The commit is pinned before it is recorded, and the next leader queues any pin that it finds. So a refusal after the pin could be undone by a failover. A person's approval is therefore recorded and withdrawn in one step. A return is refused, since recovery already knows a stopped return by the failed change's ending.

## The random test

`tests/coordinator/test_random_returns.py` runs real leaders on a real store and git, with a forge in memory. People stack, replace, revert, retry and take back work, around pending verdicts, slow calls, checks, outages of the origin and failovers. Its seeds fix what people do, but not the leader's timing, so its checks hold for any order.

On 0.7.0, 10 of its first 24 seeds fail. They show bugs 258, 259, 262, 264 and 267, and a return after a draft mark. On the new code it found a child that overtook its parent in a retry ([263](bugs/263-retry-lands-a-dismissed-layer.md)). One of 40 seeds then failed by the test's own fault: work that a later approval takes along shares that approval's fate. It later failed now and then in the same way, since it did not count a failed child that is approved again as such an approval.

## Left open

- A change that is amended by commit id after its appeal has closed is not marked, so a retry of its parent [still takes it along](bugs/new-retry-lands-a-replaced-change.md).
- If a parent's commit reaches main by a push from outside, its children do not return.
- A confirmed verdict loses its rounds beyond 10,000 appeals, or after three days with no spare workers. Nothing was tried.
- A late copy of a pause with no key and no date begins again. [Nothing tells it](undated-requests.md) from a new emergency stop.
