# Starting builds thousands of changes deep

**Partly superseded** by [sidecars](sidecars.md) and [three-kinds-of-job](three-kinds-of-job.md). This describes c31975ca. Merges and packs have since left the leader's thread, and the search for hidden paths is gone.

## The problem

An outside study found 2,195 builds waiting while 29,000 workers idled. At today's load, a build waited up to 56 s from its merge to its start.
`benchmarks/dispatch.py` reproduced it: with 2,000 changes ahead, a leader started 4.9 builds a second, and the first of a burst of 128 waited 13 s. There were two causes.

- [A base must show every touched path](what-a-diff-shows.md), even one that a later change has undone. To find those, each build compared its whole tree with main, and looked at each of its changes.
- The bases of up to 400 builds were made before any of them started.

## Finding the hidden paths

A path is *hidden* if some work touches it, and base and tree agree on it. Only the last of these designs was built, so the others have reasons and no figures.

| Design | Why not, or cost |
| --- | --- |
| Trust a path that only one change touches, and check the others | Busy files are touched by many, so the others grow with the depth. |
| Rank each version of a file when it is first seen, and check only after a step down | A stacked child touches its parent's files without altering them, which needs an exception. And no rank can be forgotten safely. |
| Take a neighbour's answer, and check what differs between the two trees and the two bases | A retry half an hour later differs by 2,000 landed changes, which is dearer than starting anew. |
| **Cut the chain into stretches that note the versions they leave** | The notes don't depend on the base. A new base compares them again, in memory. |

`git/merge/hidden.py` has the argument, which holds for any sequence of trees from main to the build's. Its result only narrows what the old code is asked about, and that code still looks each path up.
`tests/coordinator/test_derived_bases.py` compares each base with one that is made from all the work, on eight paths that undo, move and replace each other. Its two disagreements were the test's own:
it had not marked landings as such, and it had searched anew for a moved file whose place the leader remembers.

## What each change gained

The machine's load was 15 to 170 on 32 cores, so CPU time says more than rates do. Each figure is one run, with two million files, and with one change in a hundred undone by the next.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Stretches, and comparing trees without parsing equal entries | CPU for a build with 2,000 ahead | 196 ms | 7 to 8 ms |
| | CPU for a build of a rebuilt chain, with its five merges | 115 ms | 8 ms |
| Bases in order of priority, while the last batch is packed | The first of a burst of 128 | 1.03 s | 0.06 to 0.08 s |
| Reusing what a landed change touched while it was queued | The p99 of the day below, on two different seeds | 1.6 to 2.2 s | 0.7 to 1.1 s |
| Asking git nothing twice, and the same comparison in merges | CPU for a build of a new chain, under `runs_all_tests` | 16.7 ms | 11.8 ms |
| Standing still for git's merge | 2,000 new merges, with `--busy 40` | Not done when stopped, after about a minute | 42 s |

On a quiet machine, the first three rows took the p99 from merge to start of `real_day.py field --minutes 90 --speed 120 --undeclared` from 41.5, 9.7 and 15.3 s to 2.2, 1.6 and 2.2 s.
The rest looked like storms, and was not. A trace showed one build whose base was 286 changes old, and which ran `git merge-base` for each of them.

With that fixed, seed 9401 was played three times with each version, in turn, on the quiet machine.

| Commit | From merge to start, p99, s | The p99 wait in minutes (simulator: 97) |
| --- | --- | --- |
| 3643e55 | 40.0, 31.7, 49.3 | 200, 171, 204 |
| c31975ca | 1.14, 0.79, 0.70 | 97, 106, 98 |

**That misses the aim of 0.5 s.** The median is 0.21 to 0.27 s. In a trace on the busy machine, four waits in series took about 50 ms each: the store's write, the batch ahead, two runs of git, and the workers' answers.
Each waits for a loop that carries 120 times its real load. A storm's 150 bases then add about 0.5 s for the last of them. Packing small batches without git would remove one wait, and was not tried.

With `runs_all_tests` no base is made, and the old code already started 220 builds a second.

## The roofline of a merge

A change of `target` touches four folders, with about 17 kB of trees. The parts are from a profile.

| Part of a merge in a rebuilt chain | ms |
| --- | --- |
| Joining and hashing those trees | 0.06 |
| Writing its share of every fifth tree, which is one file | 0.12 |
| Its two records | 0.06 |
| The roofline, for one core and loose objects | 0.24, or 4,000 a second |
| Measured, with a fifth of a build's packing | 0.68, or 1,500 a second |

A change's first merge on a leader takes 2.4 ms, since its own trees must be read and compared. In a chain, a fifth of them also edit a file that a change ahead has edited, and only git merges that.
So a new chain that builds every fifth place starts about 45 builds a second, and misses the aim of 100. Its next rebuild meets it.

## A busy leader

I expected a merge's CPU time to be the limit. On `target` at 20 times its speed, it was the waits. A round of the event loop took about 0.1 s, and each merge by git took several rounds, in series.
After a failover, builds 5,000 deep waited 100 to 230 s for their merges. Three things changed:

- The loop stands still for up to 8 ms for git's answer. A slower merge wastes that time.
- The files that git has merged outlast a sweep, up to 64 MiB. Each sweep used to send a fifth of the chain back to git.
- A build whose merges must be made again leaves the dispatcher's line until they are. It had held up others for 22 s.

**No whole `target` day has been played on real processes.** These parts were, with 20,000 fake workers, on eight cores that other work kept busy:

| Minutes of approvals | Speed | Policy | Outcome |
| --- | --- | --- | --- |
| 40 | 20 | That of 3643e55 | All 2,811 changes ended, with a p99 of 137 minutes. The audit found no violation. |
| 75, with the leader killed at 69 | 20 | A draft of the next | Stopped at minute 182, for the repairs above. |
| 72, with the leader killed at 69 | 9 | A later draft | Dispatch resumed 3.5 s after the kill, with about 5,000 queued. The leader spent 60% of its time waiting for a core. The queue stood at 3,064 from about minute 140, and the run's 5 GB of disk filled up, which lost its record. So it has no audit, and [the cause of that stall](bugs/new-full-disk-is-never-swept.md) is not proven. |

## What still grows with the depth

- **Hidden paths.** Each is looked up again for each build, at 40 µs. A build with 8,000 ahead has about 280, and took 16 ms.
- **The first build on a new base** reads the notes below it, and writes the folders of the hidden paths. That took 55 ms with 2,000 ahead. Its first form searched all the work at each stretch that hid a new path, and took 0.7 s with 8,000 ahead.
- **A new stream** repeats what is queued, once in 32 MiB or more. Otherwise a machine fetches 2 to 17 kB for a build.
- **A new leader** merges the whole chain again.

Batches are at least 80 ms apart, since each costs two runs of git and a request from each cell. Smaller batches share fewer deltas, so a rebuilt chain now sends 2 to 3 kB a build, where it sent 1.
