# The leader reads objects through git, at three times the cost

## Problem

A flipped bit in a pack index crashed the leader with a segmentation fault ([independent-check](independent-check.md)). libgit2 maps packs and indexes into the
process, and trusts them. Release 0.2.0 checked the indexes only at its start.

`tests/git/test_damage.py` flips, truncates or overwrites seven kinds of file under a running leader, which then has four tries to land a change. With libgit2,
18 of 42 cases failed, and 5 of those killed the process. Truncated packs did that too. In the others the mirror did not heal in time. One cause is that
`fsck --connectivity-only` reads no blobs, so the repair found nothing wrong with a damaged pack.

## Options

| option | result |
| --- | --- |
| libgit2, as at 332c2bb | 18 µs a read. Crashes. |
| Check the indexes more often, or give libgit2 private copies | Not built. Either leaves truncated packs, and a monorepo's index is too large to copy. |
| **One long-lived `git cat-file --batch-command`** | 81 µs a read, or 16 µs in batches of 64. 105 of 105 cases heal, with the packs' checksums added to the repair. |

A pipe took 77 µs, so the socket, which has a timeout, costs little. The rest is the wait for another process to wake.

Inspecting a change and merging it for the first time takes about 15 reads. For 2,000 changes to a tree of 12,000 files, three runs on a busy virtual machine gave
0.55 to 0.64 ms a change with libgit2, and 2.0 to 2.4 ms with git. That is nothing at 350 approvals an hour, and about 8 s more for a burst of 5,400. Reading
a batch's trees level by level should win most of it back, and was not built.

Workers already read this way, so both now share `git/reader.py` and one parser of trees. Refs are still read by libgit2, which opens no pack for them. Git reports a
ref whose object is damaged as missing, and a missing fence means something else.

On a running gate, one more case showed that those tests had missed. With an index overwritten, a good approval was refused as having "no history in common with
main": `git rev-list` passes over an unreadable commit on the excluded side, and succeeds. Such a refusal now walks main first, and answers 503 if that fails.

## Caches

The same damage to the leader's clones of submodules and to a machine's cache (`tests/worker/test_damaged_caches.py`) blamed no tree and healed in every case.
At first 9 cases seemed not to heal. That test had turned retries off, and it is the retry that asks the leader to pass over its own copy.

## A large commit fetched twice

After a landing of 150 MB, an outside review saw the next approval fetch it all again. With 21 MB, that approval took 3.6 s against 0.2 s, and left a second pack.
A fetch offers the origin only what refs lead to, and the mirror's main moved at the next poll. The landing is now copied in before a fetch, which also covers a squash.
Recent large commits are offered by id, which covers a change on top of one that is still queued.
