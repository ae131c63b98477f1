# Trees travel as one log of ready-made packs

## Problem

A storm rebuilds 300 trees, and 250 machines must have them within seconds, with no worker at the origin. An outside study measured 19 s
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

[The counts](measurements-0.2.0.md#traffic) bore the design out, but cover no failover. There, each shard with a dead leader's ticket downloaded its tree again,
since the cache noted only streams. It now notes those trees too. The storm's 97 kB that no cache holds were not traced.

## The design in 0.2.0

The leader appends the new trees and blobs of each batch of merges to a *stream*, which starts from a tree of main. Cells copy the
stream, and each machine fetches what it lacks in one request, for all its workers. Within a stream, an object crosses to a cell once and
to a machine once. A new leader starts a new stream, and so does one that has passed 32 MiB. A machine then fetches what main gained
during the old one, and not the repository.

A tree that adds over 4 MiB or 2,000 files has them in a *parcel* instead, which only the builds that need it fetch and wait for.

| where | kept |
| --- | --- |
| Coordinator's mirror | All that it has fetched. Speculative merges that are in use. Unused ones are deleted once they take 256 MiB and at least as much room as those in use. |
| Leader and cell | The last 4 streams, and up to 256 other packs: 1 GiB, and 3 large ones. They go with the process. |
| Machine | One tree of main, and what main has gained since. The last 16 streams, or fewer past 256 MiB, but at least 2. The parcels of the last 2. |

A coordinator whose mirror is damaged, or makes a fetch fail three times, fetches the origin again, and repeats the live merges. On a full disk, the partial files are removed, and a
build is lost or an approval gets 503. Any mirror, cache or checkout may be deleted while its process is stopped.
