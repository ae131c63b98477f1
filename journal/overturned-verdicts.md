# A wrong verdict undoes itself

## The problem

Release 0.6.0 listed ten ways in which a good change could fail for good, and each had an expected failure: a new test that alone needs a
service, a cache of results that is down or that replays controls, a CI that selects by the diff from main or cancels runs, a service that
flaps, a silent want of disk, a new host of LFS content. They have one cause. For as long as the trouble lasts, a good change and a broken one
give the same results, so no control and no number of runs can make the first verdict right. Only time tells them apart.

An outside study proposed to build a failed tree again after 1, 4 and 24 hours, and to overturn after three passes in a row. It had not tried that.

## The rule

Spare workers build the same tree about 2, 8 and 32 runs after the verdict, and after a day. A round begins with an **opening build**, which runs
just as the verdict's did. If that fails, the round is over, so a broken change costs four builds. If it passes, the tree at first had three **tries**
to pass 11 times in a row, with caches of results off. [One score](#one-score-in-place-of-passes-in-a-row) has replaced those tries.

### How many passes

A change that fails half its runs must get through under once in 100, and a later proof that follows the verdict needs part of that.
These figures are reasoned. The last column is for a good tree whose builds flake 10% of the time, and one round.

| Rule | Gets through at 50% | A good tree is cleared |
| --- | --- | --- |
| 3 in a row, 4 rounds | 41% | 73% |
| 10 in a row, one try a round | 0.39% | 35% |
| An opening build, then 11 in a row, three tries a round | 0.29%, or 0.59% if a cache replays the opening build | 61% |

The second row was the first draft. It wastes a round on each flake, and if the trouble ended late, the last round is the only one.
More tries cost one more pass each time that they double, so they are the cheap way to buy tolerance. The third row leaves 0.41% for that proof.

Measured on the gate's own core, with every build of the tree failing at random after the verdict (`tests.stories`, one shard, 12 workers):

| Each build fails | Overturned | Rebuilds per verdict |
| --- | --- | --- |
| 2% | 200 of 200 | 15 |
| 10% | 195 of 200 | 33 |
| 20% | 108 of 200 | 60 |
| 50% | 2 of 1,500 | 40 |

So in a suite that flakes one build in five, half of the wrong verdicts stand. No rule of passes in a row can separate 20% from 50% cheaply.
A rule on the share of passes could, and came later.

A try starts three builds, and three more for each that passes. All eleven at once would take one run and not two, but would meet a test
that depends on the time of day only once, and would waste ten builds on each failure.

A build that is cancelled or lost can't simply be ignored. A hang lasts longer than a pass, so it is the more likely to be stopped, and a tree
that hangs half its runs would show only its passes. So a stopped build counts as a failure if it had named a failed test, gone silent,
been aborted, or run for longer than the shortest pass of its try, whichever of the two ended first.

The first rule allowed twice the longest pass. A tester's change that hung in half its runs was overturned at once: on three busy workers, twelve hangs
were stopped within that margin, between its eleven passes. Any margin is a span in which a build can pass and can't fail. Discarding the passes without
using up a try would not do either, since tries would then have no limit. The price is that a good tree with uneven runs loses tries in a busy pool. A seeded storm then showed that price: a sound tree lost the last try of its last round to a stop, and stayed failed.

So up to eight spoilt tries are given back, and each makes all later ones a pass longer. Their chances then halve, and sum to under two tries' worth. By calculation the bound goes from 0.59% to 0.69%, which leaves 0.31% for a proof that follows the verdict. How often a busy pool still leaves a good tree failed was not measured.

### One score in place of passes in a row

A [pending verdict](verdict-first.md) needs an overturn too, and the 0.31% that was left would have bought it three more tries. That would have left a good tree failed
whenever the suite flaked a lot, where a proof that comes first lets it land. So both now share one rule. A pass adds 1 to a score, a failure takes 2 away, and 11 overturns the verdict.

Let φ be the golden ratio. For a tree that fails half its runs, φ to the power of the score is a fair bet, since (φ + φ⁻²) / 2 = 1. So the score ever reaches 11 with a chance of φ⁻¹¹, which is 0.50%.
That holds for any number of builds, rounds and pauses, so there is no budget to share out. A round ends only to save workers, and the next goes on from the same score.
No more builds run than the score lacks. So it is complete only once all of them have ended, and a slow hang can't be left out.

A stopped build that may have hung now simply counts as a failure, which costs two passes. That deleted the tries, and the tries that were given back.
At first such a stop also brought its round's end closer. A seeded storm then ended a sound tree's last round, when one quick pass turned a dozen earlier stops into failures.

| Each build fails | Overturned, 11 in a row | Overturned, one score | Rebuilds per verdict, before and after |
| --- | --- | --- | --- |
| 2% | 200 of 200 | 60 of 60 | 15, 13 |
| 10% | 195 of 200 | 100 of 100 | 33, 17 |
| 20% | 108 of 200 | 200 of 200 | 60, 30 |
| 30% | Not measured | 68 of 100 | 80 |
| 50% | 2 of 1,500 | 1 of 400 | 40, 54 |

### Why the first build differs

Jobs turn their own caches off when `TOLLGATE_KIND` is `main`, so the passes that count must run as that kind. Otherwise one lucky pass is
replayed eleven times. But that kind is exactly what missed the trouble in two of the ten cases: a cache of results that is down, and a CI that
treats the controls' branches otherwise. With only such builds, the verdict is overturned in the middle of the outage, the change returns,
fails again, and has used its one return. A job that runs less as `main` would clear every broken change. The opening build closes both
holes, and costs nothing for a broken change. It does not count among the eleven.

## What returns

The change stays failed, since its approval has ended once. The gate approves the commit anew, and only for a pull request that still stands,
since nobody withdraws work that has failed.

- **One record.** The return is an ordinary `approved` record that names the failed change and the passes. A record of its own kind would have
  been tidier, but every reader of the record, the gate's and others', knows that a change begins with `approved`.
- **Only once** follows from the key, `overturned-COMMIT`. A key names one change for good, through the archive and restores, so nothing else is kept.
- **The old request.** The new change keeps the failed one's key and time of asking, so the forge judges it by the request that the failure had
  ended. A `/cancel`, a deleted `/merge` or a dismissed review then stops it by the rules that exist.
- **Withdrawals** rewrite the ending on the origin before they are acknowledged. A restore reads that, and calls off any return that it can't
  vouch for. That includes one whose last round was due, since a client may have been told that there was nothing to withdraw.
- **Newer approvals** are found by an index of commits, pull requests and refs. Branches of two forks often share a name, so a ref does not
  count between two pull requests. The index holds queued changes too, since an amended commit may be approved before the first one has failed. A child that is queued on the same branch does not count, and neither does a return.

## What is kept

The failed change stays in the state, and its builds go to the archive as before. Keeping the builds would hold every main of the last day in the
tree of candidates. Archiving the change too would make archived rows change, which the index of the history and every reader take for final.

With 10,000 open appeals, the most that are kept, a step of an idle gate took 39 µs, against 40 µs with one. Each adds 0.9 kB to a snapshot,
without its paths. Choosing a batch for the archive, which is no event, took 2 ms.

The tree is merged again from the verdict's main and the commit, and counts only if its hash is the verdict's. Three ways to keep the commit were weighed:

| Way | Why not |
| --- | --- |
| Keep its pin for a day | A pin without an ending means "queued" to a restore, and thousands more would slow each push. |
| A ref of its own, or a parent of the fence | Each new holder costs the host a walk of the tree. It would keep a leaked secret on the origin against its author's purge. |
| A pack in the store | It does not bound well at thousands of failures a day. |

At first none was built, on the argument that a pull request keeps its commit, and that nothing else could return. That was wrong twice. An author without a pull
request was never told of a wrong verdict once the branch was pruned, and a verdict that is not yet confirmed must return however it was approved.

So the second way was built, with both of its costs cut down. The push that drops a failed change's pin adds `@failed/COMMIT`, which needs no holder, and is
one more ref in a push that was due anyway. Holders are made only at the sweep of pins, every two minutes, once 48 such refs have gathered. A ref is never
made later, so a person can delete it for good. A withdrawal lets the commit go too.

For the same worry about secrets, a tree whose main was forced off is not built again, and nor is a purged commit pushed to a CI.

## What it costs

In the simulator, with and without appeals. No verdict was overturned in these runs.

| Workload | Wait, median and p99 in minutes | Runs per change |
| --- | --- | --- |
| `field`, seed 1 | 111.0, 143.4, both ways | 2.24 → 2.28 |
| `field`, seed 2 | 95.3, 147.7 → 95.1, 147.7 | 2.30 → 2.32 |
| `small`, mean of seeds 1 to 10 | 22.6, 59.3 → 22.4, 59.6 | 2.06 → 2.16 |

In `small`, about half of the rebuilds were cancelled for the queue. The simulator frees their workers at once, and a real worker pays a checkout for each.
So after giving way, rebuilds now rest for a quarter of a run. The figures above are from before that.
A CI may not stop a cancelled run at all, so there rebuilds leave half of the room free.

## What went wrong

- Free workers are not always of use to the queue, as in a gate's share of a pool or on a CI that takes one build at a time. So rebuilds also give way to any build that has had no workers for 10 s.
- The seeded simulation found that an appeal never ended if a new leader inherited its round under other jobs.
- The new change first inherited the very failures that had been overturned, since admission reads them before the overturn is recorded.
- A retry of a parent brought back a child that had been withdrawn after it failed.
- A pull request that had changed in a blind spell returned, and then held the whole queue while the gate asked about it. It is now declined at the return.
  On Gitea the gate's own comment on a child moves the parent's date, which looked like such a change.

## Left open

After an edit of the jobs, the verdict's jobs are gone, so its tree is not built again. Passes under other jobs would show nothing about that verdict.
The appeal ends at once, and the pull request is told. So it does after a forced push that drops the verdict's main. A verdict that is still pending lapses instead, and its change returns.
