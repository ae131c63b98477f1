# The worker hashes the files that git wrote

**Partly superseded** by [like-a-clone](like-a-clone.md) and [three-kinds-of-job](three-kinds-of-job.md). The worker still hashes the files. A checkout now has a remote, and its base depends on the kind of job.

## Problem

The worker proved its checkout with `git write-tree`, which hashes the index and not the files. Git trusts a pack's index, so one flipped
bit there made it write another blob without an error, and a broken change merged (a reported fault, which a test now repeats).

## Options

Only the last was built.

| option | why not, or why |
| --- | --- |
| Check each pack's checksum before each build | Its cost follows the repository, and it misses a pack that the leader made from a damaged mirror. It is kept for after a failed job. |
| Let git compare the contents, by making the index racy | It compares through filters, so a file with mixed line endings looks edited in any clone. |
| Hash the files that `git diff-tree` names | It misses the files that git rewrote because a job had edited them. |
| **List the directories whose ctime moved, and hash what is new in them** | It needs no word of git's. The sweep already keeps those stamps. |

A file counts as new by its ctime, or because its entry was never verified in that directory. So a file that git failed to rewrite is
hashed too. That made `write-tree` needless. It could not have passed a tree with an empty subtree or a mode of 100664, which `git clone` accepts.

## Cost

`benchmarks/checkout_cost.py` (in commit 332c2bb), against 693b42d, in turn, twice each, at a load of about 20 on 32 cores. Milliseconds of CPU in the worker + in git.

| | before | after |
| --- | --- | --- |
| 400 files, 140 differ | 8 + 11, 7 + 10 | 13 + 10, 12 + 11 |
| 50,000 files, 2,000 differ | 41 + 213, 39 + 257 | 105 + 217, 103 + 225 |
| 50,000 files, first checkout | 60 + 1,805, 44 + 1,972 | 538 + 2,046, 564 + 3,173 |

`storm.py shell --files 400 --workers 116 --depth 28 --run-seconds 12` ran on three cores of that busy host, which is about as many jobs for each
core as the full storm has. Its 100 jobs restarted after 0.83, 1.00, 0.92 and 1.10 s before, and 1.47, 1.40, 1.65 and 1.53 s with both verification
and isolation. Its trees differ by fewer files than those of a chain of 300. If 37 shards on each core all differed by 2,000 files, verification
alone would add about 2.4 s (by multiplication, not measured). Checkouts of under about 10,000 files now skip two processes that only helped large ones.

## What went wrong

- Trees were first read with libgit2, in the worker. It knows open packs by path, so after a refetch it went on reading the damaged one.
- Then random bit flips crashed it with a segmentation fault, which would have killed the worker at each build. Trees now come through
  `git cat-file --batch`, and are hashed here. Of 1,500 flips in packs and indexes since, 914 led to a refetch, 586 hit nothing that the checkout
  read, and none gave a wrong file or a lost build.
- Sound files are not enough. A job that runs `git diff origin/main...HEAD` on a wrong base tree finds nothing to test, and passes. So the trees
  that differ are hashed too. The base's blobs are not: damage there is looked for only if the job fails.
- Deleting a job's leftovers also emptied a file system that was mounted among them. Such a checkout is now set aside whole.

## Borrowed objects

A long job lost its packs when the cache dropped old streams. A lease for each job would have to survive killed workers, and would block the
emptying of a damaged cache. Each checkout instead has hard links to the packs, in a folder of the cache, which jobs can only read. The
kernel does the counting. An idle worker holds old packs on the disk until its next build.

## The base

`HEAD` is one commit whose parent is main's real commit, cut off as in a shallow clone. That commit travels in the stream, so it costs no request.
The changes' own commits were left out, as each would bring its own tree. No remote is defined, since jobs written for 0.1.0 may add `origin` themselves.
