# A leader dies with 10,000 changes queued

## The problem

The aim was a first new build and a first merge within 5 s, with 10,000 queued and 3,000 builds running. The limit is the lease, which is 2 s. **The aim is not met.**

`python -m benchmarks.failover` kills the leader while a pass waits to land. The table has the seconds from the kill to the first record of each kind. Each line is one kill, so there are no percentiles.

| Code | Changes | Cores | Workers, and builds running | Elected | Workers heard | Branch held | Merged | Planned | Started |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3cb73294 | Clean | 12, quiet | 16,000 and 2,733 | 2.1 | 2.3 | 3.4 | 4.8 | 5.0 | 6.3 |
| 3cb73294 | Clean | 12, quiet | 16,000 and 2,843 | 1.8 | 2.0 | 3.2 | 4.3 | 4.9 | 6.2 |
| Before these changes | Clean | 4, busy | 4,000 and 2,427 | 1.9 | 2.2 | 3.5 | 4.2 | 5.0 | 5.2 |
| With changes 1 to 3 | `target` | 4, busy | 4,500 and 3,028 | 2.2 | 2.4 | 4.0 | 9.9 | 13.1 | 13.4 |
| With all five, and a later policy | `target` | 4, busy | 4,500 and 2,876 | 2.1 | 2.4 | 4.4 | 6.6 | 30.8 | 31.5 |

The runs on four cores had one shard a build: `--queued 11500 --workers 4500 --shards 1 --workload target --speed 20 --kills 1`. With 12,000 workers on those cores, 3cb73294 took 13 s to merge and 16 s to build, which was mostly the fake workers' load.
The later code has no figure with 16,000 workers. Its runs shared a machine with two other benchmarks, and did not end in time. One of three runs of 3cb73294 did not either.

## Where the time goes

From samples of the new leader's loop, in the first `target` run:

| Seconds | Phase | The loop |
| --- | --- | --- |
| 0 to 2.2 | The lease runs out | Idle |
| 2.2 to 4.0 | Compare with the origin, move the fence, read the pins | About half idle, waiting for git |
| 4.0 to 9.9 | The first landing is merged and pushed | About half in the new policy's first reading of the builds, a fifth planning merges, and a quarter idle |
| 9.9 to 13.1 | The policy weighs every failure anew | A fifth in the policy, which rests between steps, a third in a snapshot, and the rest idle |

I expected bases and merges to hold up the first build, and so to rehearse more on the standbys. They don't: a build starts 0.3 to 1.3 s after it is planned. The rehearsal is unchanged.

## The changes

1. A take-over makes two fetches fewer, and reads only the endings that came after those on record. It used to list them all, which grows with history.
2. A standby looks at the lease just when it would run out, and not up to 0.2 s later.
3. In a term's first seconds the policy rests less, and no snapshot is made.
4. Until something had landed on a main that came from outside, each build that the policy read searched all of main's scouts. That was three quarters of its first reading.
5. The passes near the front are saved when the chain is merged again. Each step of the first landing used to be merged by itself, behind seven lanes' batches.

Changes 4 and 5, with ten seconds in place of five for change 3, took the time from holding the branch to the first merge from 5.9 s to 2.2, in one run each. The others were not measured alone.

## What stands in the way

A new policy plans nothing until its first round has read and weighed all that the last one knew, and a backlog of `target` has thousands of failures. The last run was not profiled, so I don't know how much of its 26 s was that work, how much the rests between steps, and how much a lack of anything to plan.
The next things to try are to let the policy rest only while the loop has other work, and to keep its evidence and hunts on the standbys.

## Later, with 16,000 workers

On a virtual host of eight cores that ran nothing else, `--kills 2 --queued 12000` at commit 820992e6 killed two leaders in turn. The fake workers filled those cores, and 1,741 and 1,353 builds were running.
The first merge came after 5.5 and 11.7 s, and the first new build after 6.7 and 22.9 s. The second kill was not profiled. So a regression against the first rows, which had twelve cores, is still not ruled out.

## Following the bottleneck again

The first build had flattered the gate, since the core starts a few builds without the policy. In a run of 47b17c51 whose first build came after 5.1 s, the policy planned nothing for 17 s, and about 400 builds had started after 30 s. The benchmark now also times the hundredth build.

I had blamed the policy's work. Played alone on that leader's state, its first round took 1.1 to 2.2 s of CPU before it planned. Samples of the leader showed where the rest went.

| For the 32 s after the election | Share of the loop | Cause | Change |
| --- | --- | --- | --- |
| Merging scouts again | 64% | Every scout that had begun in the last 30 s was merged again, in case its worker lacked the tree. The first landing made them void, which sends each stacked change to git by itself, and each such step planned 400 others in vain. | A running scout is merged again only when a worker asks for its tree. That also serves a worker that takes longer than 30 s. |
| The policy | 11% | Its round has 150 to 300 steps. Each waited for a write to the store, and after the first ten seconds also for four times its own length. | An unfinished round goes on during writes. It gets half of a busy loop, and all of an idle one. This holds in any round, and replaces the first seconds' rule. |

The two changes were not measured alone. Each line below is one kill, on eight cores of a machine at a load of 30 to 65, but for the first, when it was nearly quiet.

| Code | Changes | Workers, and builds running | Merged | First build | Hundredth build |
| --- | --- | --- | --- | --- | --- |
| 47b17c51 | `target` | 4,500 and 3,893 | 3.7 | 5.1 | 20 to 23 |
| With both changes | `target` | 4,500 and about 3,000 | 4.2 | 8.6 | 11.2 |
| 22beece6 | `target` | 4,500 and 3,787 | 4.6 | 12.4 | 16.2 |
| 22beece6 | Clean | 16,000 and 2,540 | 4.5 | 5.6 | 7.9 |

The last row is no worse than the first table's 3cb73294, which had twelve quiet cores. **The first merge now meets the aim in these runs, and the first build still misses it.**

What stands in the way is now the policy's first round itself. In the second row the loop was at most a fifth idle after the branch was held: 2 s went to reading the builds, and 3.5 s to weighing the failures.
A policy that is kept warm on the standbys would save the reading. It was not built. At 20 times the real speed an ordinary round of that backlog also takes seconds, since most hunts are due again after the gap.

A sweep of old merges also took a standby's whole loop for 3 s. It now works in turns, which was not measured.
