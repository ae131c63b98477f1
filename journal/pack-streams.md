# Trees travel as one log of ready-made packs

## Problem

A storm rebuilds 300 trees, and 250 machines must have them within seconds, with no worker at the origin. The design brief measured 19 s
and a dozen failures for 300 fetches from `git daemon`, and 0.3 s of server CPU for one static pack (its figures, not ours). That
leaves open what a pack holds, how a machine knows which it needs, and what happens at a failover.

## Options

| option | why not, or cost |
| --- | --- |
| A pack for each build, against main | The pack at depth 300 repeats the 299 before it. Not built. |
| A pack for each build, against its parent | A machine needs up to 300 requests and files for one tree. Not built. |
| Packs with commits | A new leader's merges have the same trees but new commit ids, so nothing cached would count. Not built. |
| Thin packs | Smaller, but each machine must run `git index-pack`: 0.06-0.09 s of CPU for a storm's 1.8 MB, and 3.2-4.1 s for the 500,000-file base (measured on our packs, which are not thin). For 250 caches on one machine that is about 19 s a storm. |
| **One log of packs with their indexes; a ticket is a length** | One request however long the machine slept, and no process. Each machine downloads every tree, wanted or not. |

The frames of one answer are joined into one pack without decoding them, since a delta names its base by distance. Otherwise a busy cache
gains two files a publication, and every reader opens them all. Joining is about a third of a machine's 37 ms for a storm (under the profiler).

## A failover, without a herd

A stream dies with its leader. A machine reaches the next stream's root by a pack of the difference from the root it has. Going from the
*last main that it saw* would send fewer bytes. But machines would then ask for different packs, and their new root would rest on the old
stream's packs, which could never be deleted. From root to root, all machines share one pack and old streams can go. The price: what landed during a
stream crosses a second time.

A ticket from the dead leader still works. The cell may have the bytes. If not, the machine asks the new leader for that tree alone.

## Results

`benchmarks/git_path.py` (in commit 332c2bb) measures this.
The chain of 300 is merged and published in 1.3-1.6 s. With 250 caches in three processes, fetching it brings the total to 3.4, 4.0, 4.5 and
5.3 s (medians of four runs, at loads of 39-60 on 32 cores; worst 5.8). The aim was 3 s, so this is a miss on one machine. With 10 caches it was 1.1 s.

## Found by reading it again

- `git diff-tree --stdin` passes over a pair that it can't read, and exits 0. That would have published half a tree. The publisher counts the answers.
- A small pack that rotted on a machine failed every later join, before any checkout could notice and empty the cache.
- A stopped process that held the machine's lock would have stalled its neighbours. The holder now shows signs of life, and loses the lock after 5 s without.

## Counting the bytes

[The counts](../docs/workers.md#traffic) bore the design out, but cover no failover. There, each shard with a dead leader's ticket downloaded its tree again,
since the cache noted only streams. It now notes those trees too. The storm's 97 kB that no cache holds were not traced.
