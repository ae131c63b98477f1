# Merges and packs leave the leader's thread

## The problem

On separate machines, `target` at ten times its speed was limited by the leader's one Python thread. Merging took 35 to 45% of it and packing 10%, for 131,000 merges after 6,600 approvals.
With the thread full, each wait in the event loop cost 0.1 to 0.2 s. A build waited 30 to 50 s for its merge at the 99th percentile.

All figures below are single runs on three to six cores of a 32-core machine at a load of 30 to 80. Rates varied twofold between runs, so CPU time and counts say more.

## The roofline

A change of `target` touches four folders, with 17 kB of trees. Joining and hashing them takes about 0.02 ms, by timing the calls alone. Only the checks of what was approved and the two records need the leader's state.
So nearly all of a merge can be elsewhere, if one wait serves many merges.

| A merge in a rebuilt chain, with a fifth of a build | The leader's thread, ms | Merges a second |
| --- | --- | --- |
| c28f03da | 0.46 | 910 |
| Now | 0.16 | 2,400 |
| [One core that writes loose objects](dispatch.md#the-roofline-of-a-merge) | | 4,000 |

## What was tried

| Design | Outcome |
| --- | --- |
| Splice trees as bytes, in place of dicts | Not built. Copying and joining a folder of 400 takes 6 µs, and finding an entry's boundary in bytes 7. |
| Merge files in Python, or with libgit2 | Not built. A rule that provably agrees with git needs lines that are all unlike. The workload has those, and source code does not. |
| Stay on the thread, but ask git nothing twice and scan each tree once | A new chain's build went from 14.8 to 12.0 ms, and a rebuilt one's from 4.7 to 4.6. Kept, but no cure. |
| Write small packs on the thread | Built, and moved out before it was timed, since it adds work to the thread that is the limit. |
| The whole merger in another process, one call for each merge | Not built. At one wait for each build's five merges, a full loop allows 50 merges a second. |
| **Plan up to 400 merges, and make the routine ones in one call** | Chosen. |

The job that needs a merge takes the next waiting jobs along. The checks run unchanged on futures that are only planned, and one that needs a tree raises `OnlyPlanned`.
That step, and any that the other process can't make for whatever reason, is then made alone by git, as before. So the process may die at any time, and it decides no conflict.
It keeps no future between calls, only what it knows by content.

## What each change gained

`python -m benchmarks.dispatch`, with 2,000 ahead. Each cell has builds a second, and the leader's CPU for each in ms.

| Step | c28f03da | Now | c28f03da, `--undeclared` | Now |
| --- | --- | --- | --- | --- |
| A chain that was never merged, every fifth built | 44, 8.9 | 89, 1.4 | 58, 13.3 | 59, 8.3 |
| Every change behind it | 128, 2.6 | 410, 0.3 | 121, 6.7 | 152, 3.7 |
| Scouts of eight | 91, 4.2 | 224, 1.6 | 162, 5.2 | 125, 4.5 |
| The chain, rebuilt | 183, 2.3 | 488, 0.8 | 232, 3.8 | 171, 4.2 |

A job that declares nothing gained little, since its bases are still made on the thread, and must now read the trees from disk. Remembering what each pair of folders differs in
then took those four CPU figures to 7.2, 3.9, 3.2 and 3.3 ms.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| A standby rehearses the queue's merges | A new leader's first build 2,000 deep | 6.3 s | 1.9 s |
| Packing opens no folder that the stream holds whole | From a base to its ticket at 100 approvals a second, median | 1.48 s, at load 70 | 0.17 s, at load 31 |
| | Objects compared for each build | 98 | 20 |
| A task with several `Turns` gives way once | The wait for a base on `field`, p99 | 3.75 s | 0.75 s |

The second was a surprise. With merges out of the way, builds still waited 5 to 8 s to start under a flood. A scout holds dozens of changes, and each one's folders were compared with main's again, though the stream had them.

These were not timed alone. Each has a test that counts the work.

- A conflict and its rivals are remembered by the three versions of its files. Each rebuild used to ask git again and scan the queue for each conflict, with up to 2 s for a search.
- A new stream gets every 64th tree of a chain, and each branching point. After a failover, every retry used to be compared with main, thousands of changes away.
- The merges of a chain that was cut are let go. They were kept until its suspect failed.
- A merge that a landing had overtaken was taken for a rewind of main, and 100,000 commits were read again.

## What still misses

**From merge to start, the p99 is 1.1 s on `field` at 120 times its speed, against an aim of 0.5.** That is with `--undeclared`, at a load of 50. Seed 9501, at a load of about 70, gave 4.6 s, and 1.3 s for a job that declares `runs_all_tests`. Those two were not traced, and the old code was not run beside them. The table is of the first run.

| Wait | Median, s | Among the slowest 3% |
| --- | --- | --- |
| For the store | 0.035 | 0.08 |
| For a base | 0.025 | 0.67 |
| For a pack, with up to 80 ms between batches | 0.066 | 0.10 |
| For the workers | 0.056 | 0.17 |

A storm's 70 bases need about 0.2 s of the thread, and get a third of it. Moving them out too would bring the sum to about 0.55 s there. It was not built, since a base reads the state and asks git between its steps.

**A chain that was never merged starts 89 to 107 builds a second, or 35 to 72 with `--undeclared`, against 100.** Its merges are in series. Each reads four trees from git, one after another, and git must merge a file for one in five.
Together those were about half of the other process's time in a flood. Reading the trees of 16 changes together gained nothing: 98 against 107 a second, and 6.3 s for a cold leader either way. Only a flood meets this now, since a new leader has rehearsed.

## Sizes

By minute 86 of a cut of `target` with 3,051 approvals, c28f03da had 49 MB in each machine's cache. The leader's merges peaked at 310 MB. Neither is near a limit.

## What it costs

- A leader has two more processes, of 40 and 90 MB with 4,000 queued. A standby has one.
- A never-merged chain sends 22 kB a build where git's packs took 11, since only a folder's own earlier version serves as a delta's base. Part of that is the benchmark's, whose folders are all alike. A rebuilt chain still sends 1 to 3 kB.
- About 60 lines write git's pack format. A test has git index such packs, and compares the indexes byte for byte.

## On a quiet machine

`benchmarks/real_day.py field --seed 9501 --minutes 90 --speed 120` ran three times on each commit, alternately, on 32 idle cores. The later commits also have another policy and proof.

| Job | Commit | Merge to start p99, s | Acknowledgement p99, s | Wait p99, minutes |
| --- | --- | --- | --- | --- |
| `runs_all_tests` | c28f03da | 0.57, 0.47, 0.52 | 0.79, 0.92, 0.90 | 82, 83, 78 |
| | 79b0e5db | 0.39, 0.35, 0.37 | 0.69, 0.69, 0.68 | 76, 79, 78 |
| Declares nothing | c28f03da | 2.44, 1.78, 1.34 | 1.53, 1.62, 1.63 | 112, 109, 111 |
| | e8bb96d2 | 1.21, 1.14, 0.90 | 0.85, 0.87, 0.85 | 108, 107, 107 |

## Why a storm's bases wait

On four saturated cores, a day's 1,800 bases took 3.6 s of the leader's thread, a third of it for controls. In a second run they spent over 20 s in `Turns`, and about 1 s waiting for git: a base stands in line with all other long work after each 5 ms.
A draft let bases and the chain's merges skip that line, with turns of 20 ms, and made one base for controls that are alike. Those waits fell to under 3 s, and the p99 from merge to start from 10.2 and 10.3 s to 4.9 s in one run. But the p99 of an acknowledgement rose from about 4 s to 7.6 s.
A pause that all such work shares should mend that, and was not timed. The slowest builds were then all on the chain. It was kept with that pause, as `urgently` in `runtime/turns.py`. The aim is not shown to be met.
