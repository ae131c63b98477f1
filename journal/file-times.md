# Every checkout gives every file a new time, in a clone's order

## Problem

A reused checkout rewrote only the files that differed from the last build's. Make compares times, so whether it rebuilt a checked-in generated file depended on what the worker had
built before. [A change that fails in every fresh clone failed twice, passed and landed](bugs/109-file-times.md). A first checkout of 500,000 files takes 15 to 25 s, so writing them all is no cure.

Make compares two kinds of pair.

1. **Two files of the checkout.** A clone writes them in the order of their paths, then the LFS files, then each submodule. A folder's time is that of its last entry.
2. **A file of the checkout and one that an earlier job left outside it**, as in a build folder that is kept for speed. In a clone, the checkout's is always newer.

## Options

`python -m experiments.file_times` changes `middle`, and asks make about `early`, `omega` and `../built`, which all depend on it.

| scheme | `early` | `omega` | `../built` | files to touch |
| --- | --- | --- | --- | --- |
| A clone | rebuilt | kept | rebuilt | |
| Only changed files are new, as in 0.4.0 | rebuilt only if it is the older | **rebuilt** | rebuilt | the changed |
| One time for all | **kept** | kept | rebuilt | all |
| A changed file gets a time between its neighbours' | rebuilt | kept | **kept** | the changed |
| All are new from the first changed file on | rebuilt | kept | rebuilt | 49% with one changed file, 90% with 10, 99% with 100 |
| **All are new, in order** | rebuilt | kept | rebuilt | all |

The third looked free, and was our first plan. It passes a broken change on the last build's output, which is worse than the bug. No scheme that touches only the changed files can be right:
such a file must be newer than the last job, and so must every file after it. Two builds of a busy queue differ in many files, so sparing the ones before the first saves about 1%. It would also let a stamp file
outside the checkout replay an old pass. So all get a new time.

A clone gives the same time to files that it writes within one tick: 500,000 files had 28,665 times. Which files tie is chance, so ours never do. Ties by position would be repeatable, but a change
that added a file could then move a boundary and be blamed for an unrelated rule. The times are spread over the time that the checkout took.

## Making it cheap

Git's index holds each file's times, and git hashes any file that disagrees with it. At 500,000 files, on one core:

| step | s |
| --- | --- |
| `os.utime` on each, which is the floor | 1.6 |
| `git ls-files \| xargs touch`, which also gives ties | 2.2 |
| Then `git update-index --refresh`, for files of 50 bytes. It grows with their size. | 3.7 |
| `lstat` on each, to learn the new ctime | 1.0 |

So the worker edits the index itself, in up to eight processes, since threads would queue for Python's lock. It asks for the ctime only of the first and last file of each 32, and of the others only if those two differ.

Git counts in whole seconds. It misses a `chmod` in the second of a file's ctime, and now that can be the second of every file. Listing all those folders in the worker's own thread would take seconds, so the same processes
compare those files' ctimes to the nanosecond. Looking at every file took 0.65 s and 2.5 s of CPU. Looking only at those in doubt takes 0.2 s and 0.6 s. Git also hashes any file whose mtime is in the index's own second.
The worker waits for the next second if that is quicker than the work that it saves.

## Cost

`python -m benchmarks.checkout_cost`, with 100 files that differ, on 7 cores of a 32-core machine that others kept at a load of 30 to 55. Each figure is the median of ten checkouts.

| files | release | a reused checkout, s | its CPU, s | the job's first `git status`, s | a first checkout, s, once |
| --- | --- | --- | --- | --- | --- |
| 400 | 0.4.0 | 0.05 (0.05 to 0.07) | 0.05 | 0.01 | 0.06 |
| 400 | now | 0.07 (0.06 to 0.09) | 0.07 | 0.01 | 0.07 |
| 50,000 | 0.4.0 | 0.21 (0.19 to 0.26) | 0.28 | 0.12 | 1.78 |
| 50,000 | now | 0.52 (0.39 to 0.93) | 0.81 | 0.21 | 2.15 |
| 500,000 | 0.4.0 | 0.96 (0.79 to 1.10) | 1.76 | 0.95 | 24.28 |
| 500,000 | now | 2.20 (2.00 to 2.42) | 5.96 | 0.94 | 22.15 |

Earlier runs at 500,000 files gave 0.93 s for 0.4.0, and 2.49 and 2.39 s for this design. The machine was never idle.

The aim was about 1 s at 500,000 files, and this misses it. Of the time, setting the files' times takes 0.9 s, the folders' 0.2 s and the second look 0.2 s. Most of that is the kernel's.
Not tried: sparing git its own look at every file, which would save about 1 s of CPU, and setting times while a worker is idle, which gains nothing in a storm.

- A build folder outside the checkout that goes by times is now rebuilt by every job, as on a hosted CI.
- A rule whose target sorts just before its source, such as `configure: configure.ac`, now always runs. In a clone it runs by chance.
- The times span under a second where a large clone's span many, so a tool that compares whole seconds sees more ties.

## The roofline

Each file needs one look, to find what the last job did, and one call to date it. `experiments/dating_floor.c` makes only those calls. For 500,000 files on ext4 they took 0.8 and 1.5 to 1.7 s of CPU, so the floor is about 2.4 s.
That is 0.8 s on three cores, before git has touched its index, which takes one core 0.34 s. So 1 s needs many cores. In the same minutes, a whole checkout took 4.8 s of CPU, and 3.1 s on three cores:

| step | s | CPU, s |
| --- | --- | --- |
| Sweeping the folders | 0.14 | 0.14 |
| `git checkout`, which includes the look | 0.68 | 1.16 |
| Verifying what it wrote | 0.14 | 0.14 |
| Dating the files | 1.30 | 3.08 |
| Dating the folders | 0.19 | 0.19 |
| The rest, mostly the wait for the next second | 0.7 | 0.1 |

The default is therefore at twice its floor. These attempts to get nearer failed:

| attempt | result |
| --- | --- |
| Look at the files in the worker, and have git only edit its index | Python's look takes 1.44 s of CPU, and one edit of the index 0.32 s. Git does both in 1.2 to 1.6 s. |
| Date each file by its name in an open folder, and edit the index in place | 3.2 to 3.5 s of CPU against 3.0 to 4.0, in four alternating runs on a busy machine. |
| Wait for the next second only if under half of this one is left | 4.00 s against 4.05, and 7.2 s of CPU against 6.7, since the next checkout must look at more files. |
| A native module for the dating | Not built. It could save 1.4 of the 4.8 s, and would make every install need a compiler or a wheel for its platform. |

## On tmpfs

There, [an edit through a mapping changes no time](bugs/070-mapped-edit-stays.md), so every build used to write all its files again.

| option | why not, or why |
| --- | --- |
| Hash only the files whose atime has moved, as mapping one does | On paper. A program that opens with `O_NOATIME` would get past it, and that is a wrong answer. |
| Watch each folder with inotify | On paper. Thirty-two workers would take 800,000 watches from the quota that their jobs share. |
| **Hash every file, in the processes that already visit the index** | Chosen. It trusts no time. A file that differs from its blob is deleted and written again, so LFS files and converted line endings need no rule of their own, and gain nothing. |

At 500,000 small files on three cores of a busy machine, a later checkout went from 44.9 s of CPU (42.9 to 53.7) to 10.0 (9.2 to 10.7), and from 38 s to 4.5. The first of those shared its cores with other trials for part of its run.
The look and the hashing take 4.9 s of that CPU, and grow with the files' bytes.
