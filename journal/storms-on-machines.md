# Rebuild storms with real checkouts, on separate machines

## The question

Every earlier run on separate machines had fake jobs, which check nothing out. **Does a rebuild storm stay short when real sealed jobs fetch and rewrite large checkouts through the cells, while the leader loses power at the peak?**

One machine can't answer that. Its checkouts share one disk and one kernel's locks, its cell sends over the loopback, and a killed process closes its connections, as a host without power does not.

The plan is to measure one worker machine first, and then the fewest that give one cell its full load of 500 workers.

**It stays short on machines that already have a checkout.** Half of their jobs ran again 23 s after a push, and the last after 47 s. A leader without power added 4 s to the median. The workers' processors set that time, and neither the cell nor the leader did. A machine's first checkout is another matter: 71 of 504 workers never finished theirs.

## Method

`benchmarks.separate_hosts` played both runs once, at commit 9742c0f9, with `--real-jobs --files 500000`, etcd, TLS and a sealed job that declares no kind. The job sleeps, looks for its defects in the checkout, and prints next to nothing. Each `--push-at` edits 1,000 files past the gate, which voids every build. `benchmarks.time_spent` prints the storms.
Every worker host was a virtual machine of four cores and 16 GiB, on a tunnelled network. Their speeds may differ by a factor of 2. Both runs together took 80 core-hours.

## One machine

With four workers, the first checkouts took 140 s, during which two pushes started them again. A reused one took 6.4 s, and about 7 s of processor time. Each worker needs 2.2 GB of disk, so a host had room for eight. A cell's 500 workers therefore took 63 hosts, at half a core for each worker.

## A cell's full load

There were 504 workers, one cell, and three hosts for the coordinators and the store. The first 150 approvals of `peak`, seed 41002, filled the pool at once. The next 171 came at the peak's rate across both storms, at 12 times the speed. In the second storm, the leader's host was cut off as the push arrived, and lost power a second later.

| Real seconds after the push | The push alone | With the leader's power loss |
| --- | --- | --- |
| A new leader is elected | | 2.4 |
| The leader sees the push, and cancels the void builds | 1.4 | 4.3 |
| Their jobs are gone | 1.9 | 4.9 |
| Half of the new builds have workers | 2.5 | 5.8 |
| Jobs run again, on workers that had a checkout: half, 90% and the last | 23, 41, 47 | 27, 34, 47 |
| Of that, the fetch and the checkout: half, 90% and the longest | 18, 27, 38 | 22, 28, 42 |
| The same number of jobs run as were stopped, cold workers included | 106 | 174 |

| In the busiest ten seconds | The push alone | With the power loss | The cold start |
| --- | --- | --- | --- |
| The cell's cores | 0.21 | 0.33 | 0.36 |
| What the cell sent in all, MiB | 83 | 80 | 2,726, within 20 s |
| The leader's cores, with its children | 0.48 | 0.56 | |
| One worker host's cores, of four | 3.8 | 4.0 | |

That host spent 85 s of processor time on each storm. Over its four cores that is 21 s, which is the whole of the measured time. The first storm's last 26 builds got their workers 15 s or more after the others, and I did not trace why.

All 321 approvals were acknowledged. The audit, with the workers' logs, found every promise kept in 14,696 records. **I stopped the run with 306 changes queued,** since draining them would have doubled its cost and shown no more storms. So only 15 changes landed and none failed, and the audit had nothing to check of promise 3.

## What I had not expected

- **I took the cell for the likely limit.** It used 8% of a core over the run. Five hundred workers are its stated load, but that load comes from logs, which this job hardly wrote.
- **First checkouts took 296 s at the median,** against 140 s on one machine, with twice the workers on each host. On 12 of the 63 hosts they took over 400 s. The one that I looked at had more files than memory, so it read them back from disk to hash them, and a quarter of its time was stolen.
- **A cancelled first checkout seems to start again.** That host was deleting files after the second storm, and 71 workers had run no job after 750 s. The pool keeps giving builds to such workers. At this speed a build lasts 175 s, so a real gate would cancel them far less often. Finishing a first checkout before a worker takes builds is left to try.
- **One build was lost to a signal that nobody had sent it.** That was [a bug](bugs/new-signal-to-a-stranger.md), and is fixed.

## Projected to 1,000 machines

These are arithmetic on the figures above, for warm machines with a core for each worker, and no measurement. The leader started about 80 builds a second, from seeing the push. A storm sent each machine 1.3 MiB, and the cell sent at least 136 MiB a second.

| Seconds | 3,000 workers, 500,000 files, 6 cells | 20,000 workers, 2 million files, 40 cells |
| --- | --- | --- |
| Noticing the push, and stopping the jobs | 2 | 2 |
| Starting every build again | 9 | 63 |
| Each cell sends its machines the trees | 2 | Under 1 |
| A reused checkout | 7 | 28 |
| **The whole storm, and with a power loss** | **20, and 24** | **94, and 98** |
| The share of a 35-minute run | 1% | 5% |
| A cold start: each cell sends every machine the first tree | 53 | 32 |

At the larger size the leader's pace of starting builds becomes the limit. The front of the queue starts first, so it would wait about 30 s.
