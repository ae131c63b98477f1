# Merging many futures

**Partly superseded** by [sidecars](sidecars.md) and [hunts](hunts.md). Most merges now run in another process, for a policy that keeps one likely future.

## The problem

A policy that tests changes in context merges each 20-40 times. `benchmarks/futures.py` (in commit 332c2bb) asks that of a real leader, with a stand-in policy, on
500,000 files at 60 times the speed of `peak`. Ten times that did not keep up: futures waited a minute for their merges.

## What the profile showed

I expected hashing and copying directories in Python. Half of the lanes' time went to writing trees, though two futures differ in only a few
directories. Three lanes also walked the same path, and each repeated the merges that the others had not saved.

One run each, on 32 cores at a load of 15-23. The first two rows ran under a profiler, and the first counts repeated merges.

| code | scale | merges a second | leader, cores | git for merges and packs, cores | a future reaches the pool, p50 and p99, s |
| --- | --- | --- | --- | --- | --- |
| Before | 10 | 363 | 0.81 | | 26, 59 |
| Each tree is written once, and lanes share where they have got to | 10 | 1,224 | 0.86 | 0.58 | 1.0, 10.5 |
| That, and a stack looks only as far as its parent | 10 | 1,610 | 0.87 | 0.63 | 0.75, 4.2 |
| The same | 2 | 371 | 0.28 | 0.18 | 0.12, 0.24 |
| The same | 1 | 174 | 0.16 | 0.09 | 0.09, 0.17 |

The leader's figure includes admission, planning and the store. At a scale of 10 it is saturated, and even the chain's builds wait 0.6 s.
The next costs there are creating files and the top directories, which every merge hashes. Remembering merges of whole directories was not tried.

## Urgency

One queue by priority would let a slow merge of the chain take every lane from the scouts. So each keeps its own queue and lanes. One more lane
takes only what is more urgent than all that is under way.
