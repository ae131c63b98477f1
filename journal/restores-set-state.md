# A restore sets what the origin has, and decides nothing

## The problem

Every release since 0.2.0 has had new bugs in restores. In 0.7.0 a restore overturned a confirmed verdict, withdrew changes, dropped a queued one, and ended appeals. Each feature had added state, and nothing compared a restored gate with the live one.

## The comparison

`tests/coordinator/test_restored_like_live.py` plays a seeded history on real leaders, with SQLite and git. It has stacks, outages, retries, quarantines, edits of the jobs file, failovers and a host that refuses pushes. It restores a random backup or takes over with none, up to six days later, and at times with a coordinator silent. Every change must then read the same, field by field. At the end it plays the live gate out, puts the origin back, restores, and plays that out too. Both must give each commit the same endings, and the audit must pass.

On the code of 0.7.0, as reorganised in 1e6dfb28, it failed on 10 of the first 24 seeds. Those showed bugs 296, 299 and 300, a lost bar, a closed appeal that opened again, and a crash of the leader. With the fixes, 14 of seeds 1000 to 1059 failed, and then one. Each that I traced was a fault of the test, as below. In its final form it passed on 96 new seeds from 2000 on, where I stopped it. The aim was 500. A seed takes about 20 s of one core, and its history also depends on timing.

My wrong guesses about the test:

- At first one outage came and went for all changes. A pending verdict whose outage had just ended was then confirmed by the live gate, which had its failures, and overturned by the restored one, which had lost them. Both are right. So an outage now belongs to a commit, and ends only once.
- A restore that comes days later makes the last round due. If the outage is still on, that round rightly fails, where the live gate's comes later and passes. So the last restore now comes late only if no appeal's outage is on.
- The test learnt of returns from the state, and missed those that were archived first. It also gave the audit the store's indexes, where pauses go by those that clients see.
- I expected `covers` to be the same, but a restore leaves out the commits that have landed since.
- I expected `ended_at` to be the same. The origin has the time at which the push began, and the store the time at which it ended. That is now in the list of losses.

The test does not cover tries, classes, waivers, advice, `[ci]`, etcd or a real forge. `test_what_comes_back.py` makes each field of `State`, `Change` and `Appeal` say how it comes back, and holds the list of losses to the manual's.

## How the origin learns of an appeal's news

| Option | For | Against |
| --- | --- | --- |
| A list of the records that revise an ending, as in 0.7.0 | It costs nothing. | It missed the end of an appeal, every bar that an approval sets, and all that an ending does to children. It was in memory. |
| Each transition marks what it touches | Constant time | Some fifteen assignments must each remember to, and an answer still needs the older state. |
| Compare with what the origin last took | Nothing can be forgotten, a new leader needs no guess, and the older state is at hand. | It goes through all open appeals. |

I chose the comparison, and did not build the second. These are the least of five runs, in CPU time on a busy machine. 0.7.0 did none of this work.

| Before each push | 10 appeals, 10 queued | 10,000 appeals, 50,000 queued |
| --- | --- | --- |
| News of appeals | 0.016 ms | 15 ms |
| Debts of queued trees | 0.003 ms | 9 ms |
| Queued changes that an ending bars | 0.005 ms | 2 ms |

Between pushes, the search rests for 200 times its cost. A read compares only its own change. A snapshot grows by 21 bytes for a plain open appeal. Each failed change's ending is written once more, when its appeal closes, and once at the upgrade if it is open.

## How a restore takes it back

0.7.0 replayed overturns, then endings, then pins. Each of those has consequences in `apply`, which depend on the order, so the results differed from the live gate's. Now `AftermathRecovered` first sets each open appeal's facts and links, and detaches it from parents whose end must not reach it. The records of confirmations and overturns still follow, since webhooks and the audit read those. Every fact is only ever added, so the backup and the origin can be joined whichever is newer.

Jobs could have gone on the origin like the quarantine list. But they would then have skipped the server's limits on the way back, and 0.7.0's endings would still lack them. So they are read from git.

## What is left

- A restore from an origin of 0.1.0, which kept no endings, still writes `Withdrawn` for a queued change with no pin. That change has certainly ended, and nothing says how.
- Waivers, tries and advice are still lost (N71). Each loss is on the safe side.
- N69, N74 and N75 were not attempted.
