# Pins share refs, and pushes stop paying for the queue

## Problem

Each queued change had a ref, and git lists every ref on every push. With 4,000 queued on 500,000 files, and 10 approvals and 10 landings a
second, the leader's git children alone took 1.3-1.4 cores. A trace of one push showed five stages that each handle every listed ref.

## Options

| option | finding | |
| --- | --- | --- |
| One ref a batch, or one a term, on a commit with the approved commits as parents | A new commit makes the host mark its parents' whole trees: 0.21 s, against 0.04 s for a tag of a commit that it has. Every approval would pay that. | Not built |
| A list of live ids in the fence | No rewriting, but "is it pinned?" would have two sources. | Not built |
| A second fence for pins | Landings would never carry pins, but the restore would have two marks to compare. | Not built |
| Send the push ourselves, with no list of refs | Avoids the cost on any host. It needs an HTTP client beside git's, with its credentials, proxies and TLS. | Not built |
| **A tag at first, gathered into groups by the next fenced push** | An approval pays no walk. A landing pays one anyway, so gathering goes with it. Dropping a pin rewrites only a tag. | Chosen |

The restore rules are as they were. A ref only ever loses pins, and a gathering makes its new ref in the push that deletes the old ones.
So a leader with an outdated view can leave a spare pin, and can't lose one. An old leader's late pin is still found by the sweep.

## Other costs

| change | gain | holds on |
| --- | --- | --- |
| `core.abbrev=no`. Git looked for a short id for every listed ref, to print none of them. | 21 ms a push, with 10,000 refs | Any host |
| Holders are dated 2001, so walks end before reading their parents | 47 to 28 ms of CPU a pin | Any host |
| The leader copies its own pins into `fetched` | The sweep's fetch held up landings for 2.9 s. Now 0.2 s. | Any host |
| One packing thread, a window of 3, light compression | 0.25 to 0.20 s for 297 changes, at the same size. No deltas at all: 9 times the bytes. | Any host |
| After an outside push, the queue's covers are worked out without diffs, in parts | Not timed alone | Any host |
| Overlapping approvals are batched 0.45 s apart | About 2 batches a second, at about 90 ms of CPU each | Any host |
| `refs/changes/` is left out of a push's list | 85 to 47 ms of CPU a pin, and 102 to 30 ms a landing | The trial origin only |

Git has no setting that spares the host's walk of the old tree. Pushing the landing's commits ahead of time would, but a single flake
changes every later commit's id. That was not tried. The walk took 0.19 s with git 2.56, and huge pages did nothing for it.

## Before and after

`benchmarks/origin_load.py --seconds 25` (in commit 332c2bb), alternately, three times each, at a load of 12-34. Merging was made cheaper between the two as well.
The pace was changed once more afterwards, and [the measurements of 0.2.0](measurements-0.2.0.md#git) have the figures from then.

| | before | after |
| --- | --- | --- |
| Cores of git | 1.30, 1.43, 1.36 | 0.35, 0.35, 0.37 |
| Acknowledgement, p99, s | 1.18, 1.25, 1.06 | 0.66, 0.64, 0.65 |
| Pass to main, p99, s | 1.73, 1.95, 1.58 | 0.62, 0.65, 0.67 |
| Slowest of 297 passes together, worst of each run, s | 5.04, 3.44, 4.39 | 1.09, 1.15, 1.21 |
| 4,000 approvals at once, s | 27, 29, 28 | 6.6, 6.3, 5.7 |

In `benchmarks/storm.py storm` with 324 workers and one shard a build, pass to main had a p99 of 1.02 s before (one run), and 0.74 and 0.76 s after.

On Gitea 1.25 with a small repository, alternately, three times each, in seconds:

| | before | after |
| --- | --- | --- |
| Pin 1 | 0.20-0.27 | 0.21-0.24 |
| Pin 100 | 5.6-6.9 | 0.21-0.24 |
| Land 40 | 2.4-2.9 | 0.35-0.41 |
| Land 1, with 12 new pins to gather | 0.32-0.42 | **1.0-1.1** |

## What went wrong

- The first pace held for two seconds after any overlap. `benchmarks/latency.py` showed a lone client waiting 0.44 s for each approval, where it
  had waited 0.06 s. The pace now depends only on how many approvals are in hand. The first one after a burst may still wait.
- The pins were taken for the whole of that benchmark's slope. With 10,000 queued, an approval went from 0.33-0.49 s to 0.20-0.22 s, and with 10
  it takes 0.05-0.07 s. Its origin is a path, which also lists a ref of the authors' for each change.

## Still short

The aims were 0.3 core, and 1 s for the slowest of 297 passes. Such a pass waits for a small push of 0.3 s and then its own of 0.6 s, of which
0.25 s is our packing and the rest the host's.

With 10,000 branches on the origin it is still 0.7-0.8 core. In one run of 22 s, 48 pins cost 131 ms of CPU each, 26 landings 201 ms, and 48 looks
at main 27 ms. A trace of a push shows no one step to remove: reading the list, matching it, `send-pack` and `pack-objects` each take 10-50 ms.
What is left is to push less often, which slows acknowledgements, or to send the push without git's transport. Neither was done.

## The design in 0.2.0

A batch of up to 12 approvals gets a ref each, and a larger one gets groups. Refs with under 64 pins are gathered by a landing once there are over 12, or by a push of their own once there are over 48. So 10,000 queued changes
take about 200 refs at most. Gathering and dropping are fenced, like a landing. Dropping a pin takes it off its tag's list, and the ref
goes with its last pin. Until then, a group still keeps the commits of its ended changes.

An approval that arrives alone is taken at once. While several are in hand, batches begin 0.45 s apart.
With `repo.pushes_per_minute`, pins and landings take turns, and each push holds all that waited for it. A gap [counts from the end of a push](bugs/226-pace-around-faults.md). A large commit is fetched
and checked aside, so approvals that were sent later may be acknowledged first.

## The look at the fence after a pin

A pin has no lease, so a gate that has been taken over could pin and acknowledge a change that its successor never sees. In 0.2.0 each batch of pins was
therefore followed by a fetch of main and the fence. An outside review found that this doubled the acknowledgement's p99. The fetch was cheap at the median.
Its tail came from waiting for the lander's own fetch, and from fetching main.

The benchmark above was run with 600 queued, for 15 s, on a VM at a load of 20-36. Each figure is one run, in seconds.

| option | the look, p99 | acknowledgement, p99 | |
| --- | --- | --- | --- |
| Fetch main and the fence | 0.76, 1.29, 0.64 | 2.06, 4.57, 2.23 | Was |
| `ls-remote` for the fence | 0.10 | 1.26 | Rejected. Git asks the host for a prefix only with `--heads` or `--tags`, so a forge would list every pull request's refs. |
| **Fetch the fence alone, into the repository that wrote it** | 0.10, 0.13, 0.11 | 1.33, 1.31, 1.28 | Chosen. It reads the same ref at the same moment, and takes no lock. |
| No look, which is unsafe | 0 | 4.50 | For comparison. Other work on the machine disturbed this run, which shows how noisy the second column is. |

Two designs would need no round trip at all, and were not built. A second ref that every pin moves under a lease would not stop a gate that is taken over by
0.2.0, and hooks would have to allow it. Having the successor wait before it reads the pins would make safety rest on clocks.
