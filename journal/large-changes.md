# A large change holds up nobody

## The problem

Approvals were fetched one batch at a time, so all waited behind 500 MB. Reading the code showed a second fault. The change's files went into
the stream of packs, which then passed its limit. So the next pack opened a new stream and sent them again.

`experiments/large_approval.py --unlisted --files 20000`, one run each, on 32 cores at a load of 11-33. Other approvals come three a second.

| code | slowest other acknowledgement, s | slowest verdict of a change that lacks it, s | of one behind it, s |
| --- | --- | --- | --- |
| 693b42d | 11.1 | None got past it. | 23.5 |
| Fetches side by side, and parcels | 4.4 | 1.1 | 10.6 |
| **That, and a pin's push asks what the origin has** | 0.65 | 1.1 | 4.3 |

Without it, an acknowledgement takes 0.14 s. With five files of 100 MB, the slowest other took 0.6 s. Two earlier runs of that gave 1.3 and
2.3 s: the first still paced batches for the large one, and both predate the fix to the trial origin below.

## Fetching

A commit's size is unknown until it has come, and a filter by size needs the host's help. One fetch for each commit would multiply the host's
load. So a batch that takes unusually long is cancelled and fetched in eight parts. A part is cut again only after some other fetch has ended, or
a slow host would turn each batch into single fetches. The cost is that a child could overtake its parent, so a commit that came with another goes first.

I had not expected the pin to matter. A push leaves out only what a listed ref points to, so it sent all 500 MB back.

## Parcels

| option | outcome |
| --- | --- |
| A second stream for heavy trees | Dispatch would have to sort builds, and each new stream repeats the files. Not built. |
| Each large file by itself | Does nothing for 20,000 small ones. Not built. |
| **All that a heavy tree adds, packed at the first request** | Dispatch waits for no large pack, and a machine takes it under a lock of its own. |

A scout may put a small change's files in a large one's parcel. So a light difference is always streamed, even if a parcel has it.

Once the change has landed, each machine fetches its files a second time, with the next stream's tree of main. That is left.

## Checking a tree

Names, paths and links are checked in the walk that finds the changed paths. It runs in process and can stop anywhere. `git diff-tree` can't,
and nine small trees can stand for a billion files.

## A false trail

Pins took 0.26 s where 693b42d took 0.06 s, and I blamed the push's new question. The cause was the trial origin, which looks for the process
that pushes, from the highest id down. Ids had wrapped round. Starting from the latest id gave 0.08 s.
