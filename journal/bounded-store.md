# Old verdicts move from the store to the origin

## The problem

Each ended change left three rows in the store for good: itself, its deciding build and its key. They take 0.9 kB, and 1.1 kB in the store's file. At the target's 4,000 changes an hour, etcd's 8 GiB
would last about ten weeks, and its members' memory less. Rows under `passes/`, `withdrawn/`, `forge/` and the unread `owed/` grow too, as do those of a webhook whose receiver is down. Records and other builds were already bounded.

## Options

| Option | Finding | |
| --- | --- | --- |
| Compress the rows together, in the store | They shrink to 0.28 kB a change, so 10 million would fit. But the store, its backups and its members' memory would still grow without end. | Not built |
| Read old verdicts from the endings that the origin has already | Nothing would be stored twice. But an ending lacks a failure's output and the list of builds, older formats lack more, and no ending has the forge's rows. Answers would change when a change moved. | Not built |
| Files beside each store member, or on the coordinators | They need replication of their own, with catching up, backups and a second way for SQLite. | Not built |
| A git tree of keys, by their hash | Each move rewrites nearly every bucket, which is 200 MB at 10 million keys. | Not built |
| **Append the rows themselves to a ref on the origin, and read through to it** | `Store.get` finds a row in either place, so no caller changed, and rows of every format move as they are. | Chosen |

## Why nothing can be lost

- A round of `storage/mover.py` knows nothing of ages or kinds. It copies each row that the archive lacks, and drops each that an earlier round copied with the same value.
- A drop follows a fetch that shows every segment on the origin, and a read of that row from the leader's own copy. It is conditional on the row's value and on the term.
- A row stays in both places for a whole round, which is a day at the target's rate. A host that is restored from last night's backup so lacks nothing that the store has dropped. Any coordinator also puts lost segments back.
- The ref only moves forward, so every segment that any backup names stays reachable, and a deposed leader's push does no harm.
- A read takes the row that names the newest segment after the rows that it wants. If that segment can't be read, the answer is 503. A command with no origin gets the same error.

A deciding build holds a job's output, and anyone who can fetch can read the origin. So blocks are encrypted, with a secret in the store.

Nearly every look-up of a key is for a new one, and must show that none of hundreds of segments has it. Each segment lists 39 bits of a hash for each row, and each coordinator keeps those in a few sorted arrays.
A miss reads nothing. A hundred numbered rows share an entry, so the arrays take about 9 bytes a change.

## What it costs

- A backup of the store is no longer whole without the origin's ref, or a coordinator's copy of it.
- The origin keeps each verdict twice, as an ending and in the archive.
- Each coordinator's disk still grows: by its copy, and by about 0.4 kB a change for [the index behind search](history-index.md).
