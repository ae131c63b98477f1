# The new code against 693b42d, on one machine

**Superseded** by [where-the-time-goes](where-the-time-goes.md). These figures are of 0.2.0. [Performance](../docs/performance.md) has today's.

Isolation, verified checkouts and the new policy had been timed only at small sizes. These are full-size runs on 32 AMD EPYC cores. Every run that finished
had 0 violations. A cell lists every run. None of them has the policy's last changes, from fb8b3bc to 1f57735.

## A storm of real jobs misses its target

The aim was to restart 1,184 shell jobs at most 1 s later than 693b42d does. A run with 100 jobs on three cores had shown about 0.55 s more, and I expected
that to scale with jobs per core. It does not: sandboxes start under locks that the whole kernel shares.

`benchmarks/storm.py shell --files 400 --workers 1200`, alternately, on a quiet machine. Only the new code's workload has stacked changes.

| seconds until all replacements ran | 693b42d | new | builds that the new code lost |
| --- | --- | --- | --- |
| 8de3a4e, on disk, 32 s runs. The machine failed before a third round. | 3.9, 2.4 | 15.7, 12.1 | 1, 4 |
| fb8b3bc, on tmpfs, 26 s runs, beside the tail of a storm of fake jobs | 1.8, 1.7, 2.1 | **6.5, 6.5, 8.0** | 140, 127, 46 |
| The same with `--no-isolation`, once | | 2.3 | 0 |

So verification costs about 0.5 s, and isolation 4 to 6 s. The two first rows differ in their disks too, so the gain between them is not all the fix below.
The figure counts a job as running just before its sandbox is built, which flatters the new code.

Starting 300 empty jobs, 32 at a time, on a busy machine with five gates to hide, took this long for each:

| launcher | wall, ms | CPU, ms |
| --- | --- | --- |
| None | 0.5 | 1.0 |
| `unshare -mpf --mount-proc`, which hides nothing | 0.7 | 2.6 |
| Bubblewrap with only the root and `/proc` | 5.4 | 2.9 |
| Bubblewrap with the worker's 60 or so mounts, up to its `chdir` | 13.1 | 31.4, and 7 in Python |

In a profile of the storm, bubblewrap's largest entries were `osq_lock` and `rwsem_spin_on_owner`, which spin on a lock. `chroot_fs_refs`, which visits every process, was close behind.

| option | finding |
| --- | --- |
| Fewer mounts | Not enough. The aim allows 0.85 ms a job, and the bare bubblewrap takes six times that. |
| Start few sandboxes at a time | Not built. It would improve the figure by letting checkouts go first, and that is no proof that jobs start sooner. |
| Build the next sandbox during the current job | Not built. A mount vanishes when its file is replaced, so a waiting sandbox would have to be proved still tight. |
| Keep one mount namespace for each worker, and only unshare for each job | Not built, for the same reason. By the second row above, it is the one that could meet the aim. |

The cost is per kernel. A machine with 12 workers should pay about 0.15 s (by multiplication).

### A descriptor was closed twice

A full-size run on the busy machine lost builds to "Bad file descriptor", "Not a directory" and "File exists". Uvloop closes a pipe's descriptor, then closes its
file object, and ignores the error. In between, a thread that verifies a checkout could be given the same number. 693b42d had the race too, in workers and in the leader's
merge processes, but its storms lost no build. `tollgate.pipes` now leaves the closing to one owner. Its test fails without that.

### Builds are still lost

The logs of the second row were not kept, so its cause is not confirmed. The other gate was deleting its folder at about that time. A worker hides the folders of every
gate on its machine, and bubblewrap fails if one goes between the listing and the mount. That failure was reproduced alone. It blames no change, and the build runs again.

## A storm of fake jobs meets its target

`benchmarks/storm.py storm --run-seconds 16 --workers 1300`, alternately, on a quiet machine and tmpfs. It has 500,000 files, and 297 builds are replaced. 693b42d's
benchmark was given the same 10% of stacked changes and the same `.gitattributes`. A first try on disk, after a storm of real jobs, ran out of time with both.

| seconds | 693b42d | fb8b3bc |
| --- | --- | --- |
| Running again, with an aim of 1 | 0.75, 0.45, 0.50 | 0.64, 0.49, 0.58 |
| Workers free | 0.06, 0.07, 0.09 | 0.22, 0.21, 0.32 |
| Acknowledgement p99 | 2.8, 0.28, 0.67 | 1.6, 2.0, 1.8 |
| Last pass to main p99 | 1.0, 1.6, 1.4 | 1.4, 1.6, 1.6 |

## Peak traffic

The first hour of `peak`, seed 1, with 25,000 components: 356 changes at 60 times, on etcd and 50 machines. Old and new ran side by side, at a load of 60 to 80.
The simulator's p99 is 70.1 minutes, and the floor's 67.9.

| | 693b42d | fb8b3bc |
| --- | --- | --- |
| Wait p50, minutes | 61.1, 60.5, 57.7 | 54.4, 57.5, 55.9 |
| Wait p99, minutes | 71.2, 72.0, 72.2 | 71.9, 75.0, 70.6 |
| Runs per change | 1.99, 2.06, 2.02 | 1.95, 2.00, 2.01 |
| Acknowledgement p99, s | 1.4, 1.5, 0.9 | **6.4, 6.5, 1.9** |
| Last pass to main p99, s | 1.5, 1.3, 1.0 | **4.0, 5.6, 2.0** |
| The leader's cores | 0.28, 0.33, 0.32 | 0.34, 0.36, 0.39 |

Acknowledgements were slower in all three pairs, and in two of the three quiet storms. The cause was not looked for.

## The real suite

`benchmarks/real_suite.py`: 400 edits on 120 workers, with 8 breaks, 2 import errors, 3 pairs, 2 needs, a hang and a flaky test. One run each, at loads of 30 to 200,
which stretched a run from 25 s to between 27 and 32 s. The new code is 8de3a4e. Waits are in run times.

| gate | queued, median | wait p50 | p99 | runs per change | wrong verdicts |
| --- | --- | --- | --- | --- | --- |
| `scouted` | 68 | 1.21 | 2.03 | 1.88 | 0 |
| `wide` | 131 | 12.0 | 14.3 | 5.05 | 0 |
| 693b42d, given up after 720 s with 231 changes queued | 141 | over 18.2 | over 21.6 | over 3.04 | 0 |

`scouted` also played 60 edits on 40 workers, with a p99 of 3.3, 2.42 runs per change, and no wrong verdict.

## Ten times the pool, untidy

`benchmarks/tenfold.py` plays the start of `field-tenfold` at 10 times, on 30,000 workers and a million files, against an origin that lists 10,000 branches. One run each, on the busy machine.

| | `--minutes 60`, 8de3a4e | `--minutes 20`, fb8b3bc |
| --- | --- | --- |
| Changes | 3,116 | 1,230 |
| Wait p50, p99, minutes | Stopped at minute 254, with 1,464 queued | 112, 117 |
| The simulator's | 144, 245 | 87, 93 |
| The floor's | 68, 82 | 65, 72 |
| The leader's cores | About 0.3 for all coordinators, without git | 0.34, and 1.4 over the busiest 5 s |
| The leader's memory | 1.8 GiB when stopped, without git | 884 MiB at most |
| Acknowledgement p99, s | | 7.5 |

The hour did not keep up. The load reached 200 and the leader changed three times, so I first blamed the machine. But the simulator fell behind on the same events, at 5.1 runs
per change. The real run planned 81,000 builds and made 364,000 merges, and mostly used under a third of the pool. Twenty minutes are too few to show that a gate keeps up.
