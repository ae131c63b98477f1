# The mirror: two repositories, and no walks of the whole tree

## Only what the origin has may be approved

`git fetch ID` succeeds without asking the origin if the object is already here. In a single repository, a speculative merge or a refused
landing could be approved by its id. Mirroring every ref would answer the question, at a cost that grows with the host's refs. So fetched
objects have a repository of their own, and the gate's merges go in a second one that borrows from it. The second can also be thrown away
whole, which is all the garbage collection that speculation needs.

## The cost was git's connectivity check

`benchmarks/git_path.py` (in commit 332c2bb) times these steps. First measurement, 500,000 files, medians of 15 or more:

| step | before, s | after, s |
| --- | --- | --- |
| Fetch and inspect one approval | 0.50 | 0.10 |
| Read main after our own landing | 0.49 | 0.06 |
| Land one change | 0.56 | 0.51 |

All three were near 0.5 s for a change of three files. `git rev-list --objects NEW --not OLD` alone took 0.40-0.44 s: it marks all of the
old tree first. Git runs it at the end of each fetch, and the host at each push.

| option | outcome |
| --- | --- |
| Mark the origin as a promisor, so that git skips the check | Brings lazy fetching, and turns off the check of links. Not tried. |
| Speak to the remote helper directly | One path for HTTP and another for SSH. Not tried. |
| **Stop the fetch once its pack is in place** | The pack lands in a quarantine, where `index-pack --strict` checks every object and link. That also refuses a path through `.git`, which no worker could check out. |
| **Copy our own landing across, instead of fetching it** | The next read finds nothing new. It mattered because a landing waits for a read that is under way. |

At first `fetch.fsckObjects` did that check. It let a bad `.gitmodules` through: see [git-documents.md](git-documents.md).

The host's walk remains, and is most of a landing: see [pins.md](pins.md).

## Merges got slower as the queue landed

The first benchmark showed 5 ms a merge, and 3 ms without compressing loose trees. That looked finished. A real `peak` run at 60 times speed then fell
behind on merges. The benchmark had landed too little to show why: each change there forks from the first commit, and git's search for the merge base walks all
that has landed since. CPU of `git merge-tree` for one merge, 40,000 files, on tmpfs, one run each:

| changes landed since the fork | 0 | 500 | 1,000 | 2,000 | 2,900 |
| --- | --- | --- | --- | --- | --- |
| Git searches, ms | 0.9 | 2.1 | 3.2 | 5.6 | 7.9 |
| Told the base, ms | 1.0 | 1.4 | 1.5 | 1.7 | 1.5 |

Git 2.39 can't be given a base, so the merge is made against a stand-in commit: the same tree, with the base as its only parent. A wrong base undoes other
people's work. So this is done only where it is certain: the change is one commit, and its parent is in main. A version for any change needed each
speculative commit's set of ancestors, kept right through failovers and rewinds, and was dropped. Longer changes still pay for the search.

On the busy ext4 disk, the same runs swung between 2 and 8 ms whatever the depth, which hid the gain at first. Merges also run in four processes now, and
their commits are written without libgit2, whose look-ups had taken a fifth of the leader's samples in that `peak` run.

## Damage that only a new commit meets

On a running gate, I overwrote the middle of each pack. Main and the fence still fetched, so nothing asked for a check. But the strict check of each new commit read the header of a damaged blob,
and every approval got 503 for the six minutes that I waited. Ten such failures in a row now bring a check, as they do for fetches of main. Checking at the first would read every pack
at each hiccup of the origin.
