# One checkout for a machine, and why it is not the default

**Superseded** by [bug 162](bugs/162-shared-checkout-passes-broken-change.md). Release 0.6.0 removed this feature, after it gave wrong results in five ways. What follows is how it was chosen and built.

## Problem

Each worker had a whole checkout. In an outside study, a new machine with 32 workers and 100,000 files took 12.8 GB and 170 CPU seconds, and on tmpfs every build wrote all its files again. At three million files, no machine would have the disk.

## Why the default can't share

A job must see [a clone's file times](file-times.md): every file newer than the last job, and in the order of the paths. A file's time is in its inode. Jobs of one machine start at different moments, and a file's time must not change under a running job. So each job needs an inode of its own for every file, and a system call to date it. That is the floor for the default: 1.6 s of CPU for 500,000 files, and all those inodes for each worker.

| Option | Why it fails |
| --- | --- |
| Hard links | They share the inode, so they share the time, and a job's edit too. |
| An overlay, with each file dated through `metacopy` | It makes an inode for every file of every job: 6.1 s of CPU for 100,000 files, where dating a worker's own checkout takes 0.4 s (`experiments/overlay_times.py`). The kernel also refuses it to an ordinary account. |
| Reflinks | They save the blocks and not the inodes, and ext4 and tmpfs have none. |
| A shared layer dated in the future | Make warns of clock skew, and builds everything again at each call. |
| A FUSE file system | Every read of every test would pass through Python. |

Only the overlay was measured. The others were ruled out by argument. Nor can a job's command show that sharing is safe, since any test may run Make.

### A second try

A clone guarantees three things: no file is older than one before it in the order of the paths, none is from the future, and all are newer than anything that was there before. A layer can give the first two, if a changed file gets a time between its neighbours'. These ideas aimed at the third, all on paper:

| Option | Why it fails |
| --- | --- |
| Date a layer anew, and share it among the jobs that start next | It serves each worker once, and only those whose last job had ended by then. That helps a storm. Jobs that end one by one need a layer each. |
| Give a new time to each file that any job has had in another version | Kept output is then rebuilt rightly. But the order within the tree depends on the machine's past again, which is [bug 109](bugs/109-file-times.md). |
| An EROFS image of the inodes alone for each job, over one store of contents, as composefs does | It would give exact times with no call for each file. But only the machine's own root can mount one, and it fails the next test. |

Times are not the only difference. The differential test's commands for times, and two for links, were run on a shared checkout. Three differed from the clone: the search for files older than the last job's output, and `ln` in each direction between the checkout and a folder outside it.
Linux links and renames only within one mount, and [good jobs have failed for that](bugs/083-isolation-fails-good-jobs.md) before. So no design that mounts the checkout can be the default, whatever its times.

Without a mount, each job needs real inodes, and on ext4 and tmpfs real blocks. The roofline for 32 default checkouts is thus 32 times the disk of one, which is what they take. Both paths stay: one is right for every job, and the other is the only one that fits a very large tree.

## Design

Bazel, Go and most test runners go by content, and they are what very large repositories use. So sharing is a declaration, `checkout.shared`, like `runs_all_tests`.

- A **layer** is an ordinary verified checkout, of the tree of the first build that needed one. No job can write to it, and it does not change while a job uses it.
- A job's **upper** folder starts empty. It gets the files that differ, a whiteout for each entry that is gone, and a new `.git`. The difference comes from trees that are checked against their hashes, and each written file is hashed. LFS files and submodules go through the same code as in a whole checkout.
- The sandbox mounts the overlay on the upper folder itself. So JUnit reports are found where they always were, and clearing up is deleting that folder. Nothing relies on file times to show a job's edits, which is why tmpfs works.
- **One rule covers all the hard cases.** If attributes or the set of submodules differ, if over 2,000 files and a twentieth of the tree differ, or if anything at all goes wrong, the tree is a *misfit*. It then gets a layer of exactly its tree: an idle one brought up to date, or a new one. Only that whole checkout may blame a tree. At worst each worker has its own layer, as before.
- A layer's users hold its lock together, and its writer alone. Its record begins with the kernel's boot id, so nothing is trusted after a power loss. The first version kept all this in one process's memory. Its tests and its benchmark passed, but `tollgate worker` gives each worker a process of its own, so it would have shared nothing.
- After each job, `find` looks for anything in the layer that has changed since it was complete, and the job then has no result. Without that, [a broken change landed](bugs/new-layer-changed-from-outside.md). The figures below leave this look out.

A worker that waits for another's layer counts the time as a wait for content, and writes its own after five minutes. Our first draft held a lock, with which one tree's slow LFS server could have made other trees look unbuildable.

The index is edited twice: `update-index`, and then `checkout-index`. At 500,000 files these took 0.48 and 0.36 s. One `read-tree -m -u` looked cheaper, and took 1.6 s. A split index would avoid both writes, but other git libraries can't read one. That was not tried.

## Results

`python -m benchmarks.checkout_cost`, with 100 files that differ, on a 32-core machine that others kept at a load of 50 to 130. Each row is one run, with all its workers in one process, before the records were stored.

| Files | Workers | Shared | First, CPU s | Next, s | Next, CPU s | Disk, MB | A job's first `git status`, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 400 | 1 | no | 0.05 | 0.04 | 0.04 | 2 | 0.01 |
| 400 | 1 | yes | 0.06 | 0.05 | 0.05 | 3 | 0.01 |
| 100,000 | 1 | no | 7.0 | 0.69 | 1.5 | 443 | 0.2 |
| 100,000 | 8 | no | 160 | 4.5 | 15 | 3,540 | 0.3 |
| 100,000 | 32 | yes | 9.7 | 7.7 | 17 | 843 | 0.5 |
| 500,000 | 1 | yes | 40 | 0.69 | 0.66 | 2,271 | 2.2 to 2.8 |
| 500,000, on tmpfs | 1 | yes | 35 | 0.84 | 0.82 | 2,163 | 2.1 to 2.3 |

Without sharing, [a reused checkout of 500,000 files](file-times.md#cost) takes 2.2 s, and its first `git status` 0.9 s. On tmpfs it is also [hashed](file-times.md#on-tmpfs) for each job.

Later runs, on three cores at a load of 55 to 80, agree. The benchmark had meanwhile come to leave the layer out of its count of the disk, which is mended.

| Files | Workers | Shared | First, CPU s | Next, s | Next, CPU s | Disk, MB | A job's first `git status`, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100,000 | 4 | no | 27 | 2.5 | 5.3 | 1,770 | 0.3 |
| 100,000, on tmpfs | 32 | yes | 6.8 | 6.0 | 10 | 796 | 0.6 |
| 500,000 | 1 | no | 39 | 4.1 | 6.0 | 2,213 | 1.3 |
| 500,000 | 1 | yes | 35 | 0.73 | 0.67 | 2,278 | 3.2 |
| 500,000, on tmpfs | 1 | yes | 29 | 0.84 | 0.83 | 2,169 | 3.2 |

**What it costs.** The overlay's first look at each file is slower. So a job that looks at every file gets back nearly all the time that its checkout saved, and gains only the disk. Thirty-two workers in one process queue for Python's lock. They spend that time parsing trees, and asking git for blobs. Asking for those in batches took that row from 9.2 to 7.7 s, which is within this machine's noise.
