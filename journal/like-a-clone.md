# A checkout is tested against a real clone

## Problem

Three bugs let a broken change land because a reused checkout differed from a clone: in [its times](file-times.md), [its remote](bugs/110-origin-is-the-change.md) and [its base's content](bugs/111-base-content-missing.md).
The tests had listed what we thought that tools expect. `tests/worker/test_like_a_clone.py` instead runs some 60 commands of git, git-lfs, make, ninja and Python's test runners in a real recursive clone,
and in a job whose worker has just built another tree. It compares their output. Of its first 57 commands, 25 differed in 0.4.0.

## What else it found

A second list of 31 odder commands was run once, after those three fixes.

| difference | outcome |
| --- | --- |
| `git fetch --deepen=5 origin $(git rev-parse HEAD)` failed. The new remote had caused that. | The remote has that commit too. |
| A submodule had no remote, so `git -C lib fetch origin COMMIT` failed. | Each has one. |
| `git clone .` found no LFS content. `git lfs fsck` passed or failed by the clock, as git's filter had or had not copied the objects in. | `.git/lfs/objects` has a link to each object of the tree and its bases. That replaces borrowing the machine's whole store, which also showed a job older objects by chance. It costs a link for each object in each checkout, where git-lfs is installed. Hard links would let a job damage the cache. |
| Without git-lfs, `git checkout -- FILE` wrote a pointer. We found this one by reading. | The job's git has a filter that fills it. |
| `git submodule update --init` failed in a second work tree. | With a relative URL it now clones from the stand-in remote. Git allows that only with `protocol.file.allow=always`, which it does not read from the repository's own settings. Its LFS files and nested submodules are not served. |
| After `git lfs prune`, the job can't fetch an object again. | Left. A job has no way to the server. |
| `git diff --submodule` can't tell whether a submodule moved forwards. | Left. That needs `checkout.history`, as it needs a full clone on a hosted CI. |
| There is no reflog, and a submodule has no local branch. | Left. |

The new files also shifted the random damage in `test_a_damaged_cache_heals`, which then hit the word `generation` in a cache's manifest. Each read made up a new generation, so the worker took the damaged cache for one that a neighbour
had just emptied, and never emptied it. A manifest with an unknown field now counts as damaged.
