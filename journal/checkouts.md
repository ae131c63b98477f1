# A reused checkout trusts nothing that the last job left

## Problem

A first checkout of 500,000 files takes 13-19 s, so the files are reused. The first design used `checkout -f` and `clean -ffdx`, at about 1 s (we measured 1.6 s,
with nothing to change). But the last job could write anything there, and a stale file means that a pass was for another tree.

| a job, or a fault | what plain git does | here |
| --- | --- | --- |
| Sets `assume-unchanged`, a hook or `core.fsmonitor` | Keeps the edit, or runs the job's code | `.git` is made anew, and the index is kept outside it |
| Runs `git init` in a tracked directory, or fills a submodule | Leaves it | Our own sweep |
| Moves a directory and leaves a link to it | `read-tree` saw unchanged files behind the link, and the checkout lacked them. A test found this. | The sweep runs first, and compares kinds |
| The next tree changes `.gitattributes` | Keeps the old line endings | The index is dropped |
| The worker is killed | Its git goes on writing, into the next build | Git inherits a lock that the next checkout waits for |

## Speed of the next checkout, 500,000 files

| version | s |
| --- | --- |
| `read-tree --reset -u`, which looks at the files one by one | 4.3-5.5 for a few edits; 7.8 in the benchmark |
| `checkout --force`, which does so in parallel | 2.5-3.0 for a few edits; still 7.0-8.3 in the benchmark |
| The same, with deleted paths taken out of the index first | 3.2-3.7 in the benchmark |

The gap in the middle row was first blamed on the machine's load, then on the number of edits. Neither held: 900 edits took 2.9 s. Git's trace showed 3.5 s in
`traverse_trees` whenever 300 files were *deleted*, against 0.2 s without. Git 2.56 was as slow.

## Listing only what changed

With one worker on three cores, a checkout of 500,000 files took 1.4-1.7 s: 0.19 s in `ls-tree`, 0.6 s in our sweep and 0.5 s in `git checkout`. The sweep
is Python, so the nodes of one process also queued for it. Now the worker remembers each directory's tree id, inode and ctime, and lists a directory only if
one differs. A job can set an mtime back, but not a ctime. The same six checkouts then took 0.6-0.8 s. The first took 10.4 s against 8.3 s (one run each).

| `storm.py shell`, seconds until the replacements run | before | after |
| --- | --- | --- |
| 1,184 jobs, 400 files, 32 idle cores (mostly the [keeper](job-processes.md)'s gain) | 5.9, 4.9, 5.0 | 2.3, 2.2, 2.1 |
| 4 jobs, 500,000 files, 3 cores of a busy host, `--run-seconds 24` | 4.9, and 3.4 for 3 jobs | 3.6, 2.3 |

- The second row is two noisy runs each, and they overlap: it shows no gain by itself.
- `read-tree --reset -u` was tried again: 1.1-1.2 s, and 2.5-3.2 s with deletions, against 0.5 and 2.4 s for `checkout`.
- inotify was not built: it needs a watch for each of 25,000 directories in each checkout.
- With 400 files, checkouts back to back take as long as before (21-23 ms). Three fewer processes are offset by files that are rewritten while in doubt, we think.
- The memory is not stored. Nothing here is synced, so after a power loss a file may have its times and not its content. A restarted worker pays for a first checkout.
- A process that escaped its job, and writes during a checkout, can leave a file that stays until its directory next changes.

## Read against git's documentation

| page | found |
| --- | --- |
| `racy-git` | Times are whole seconds, and in the index's own second git compares only content. **A `chmod a-w` in that second reached the next job.** A directory written in that second then stayed in doubt ([since replaced](file-times.md#making-it-cheap)), and its files go if touched since the hand-over. |
| `gitformat-index` | Directories have no entries, so **a read-only directory stayed read-only**. Its mode is now restored. The flags live in the index, which the job shares by a hard link: **`cat other > .git/index` carried skip-worktree, and an edit, into the next job.** An index whose size or time moved is now dropped. |
| `gitformat-pack` | Offsets above 2 GiB need a second table, which `join` lacks, but it only gets packs under 1 MiB each. Deltas by distance survive a join. Trying an index with one id twice showed that **`verify-pack` rejects it**, and packs of single trees overlap. Only disjoint packs are joined now. |
| `gitattributes` (to the section on filters) | A checkout falls back on a `.gitattributes` in the work tree, so the sweep must come first, as it does. No filter is configured, so none runs. |
| `gitrepository-layout` | An absolute path in `alternates` is right for local use. Borrowed objects must outlive the borrower: a job that outlasts 16 streams, or 256 MiB of them, can lose some. Since mended by [hard links](verified-checkouts.md#borrowed-objects). |
| `safe.directory` | The job's user owns both the checkout and `.git`, so its git accepts them. |

Only git 2.39.5 was run.
