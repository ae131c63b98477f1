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

## Measured

`python -m benchmarks.store_bound --store sqlite --changes 10000000` ran on one core of a busy machine, at about a million changes in ten minutes. It was stopped at 6 million for want of time, and its last checks were then run on 300 changes.
The rows are copies of one real change with four shards, with fresh ids, hashes, titles and times. The limit is two rounds' rows.

| Ended changes | Rows in the store, at its largest | Their MiB | The store's file | The origin's archive | Without moving, projected |
| --- | --- | --- | --- | --- | --- |
| 100,000 | 300,088 | 87 | 109 | 0 | 109 |
| 200,000 | 600,089 | 174 | 218 | 27 | 218 |
| 1 million | 600,089 | 174 | 219 | 243 | 1,090 |
| 3 million | 600,089 | 175 | 219 | 785 | 3,270 |
| 5 million | 600,089 | 175 | 219 | 1,327 | 5,450 |
| 6 million, in the middle of a round | 400,089 | 92 | 219 | 1,622 | 6,540 |
| 10 million, projected | 600,089 | 175 | 219 | 2,700 | 10,900 |

The record and the builds that decided nothing come on top, within their own limits. On etcd only 3,000 changes were moved, with rounds of 1,000, so its file's size is not measured.

| At 6 million | |
| --- | --- |
| Wrong answers for 300 changes, their builds and their keys, before and after a restore | 0 and 0 |
| A change or a build through the API: typical, and the slowest 1% | 8 and 79 ms, and 11 and 124 after the restore |
| An old key approved again | 47 and 174 ms, and 111 and 321 |
| To find that a key is new | 0.08 ms |
| The index of 718 segments | 51 MiB, read in 2.3 s |
| From the start of a coordinator with no copy to its first old verdict | 27 s |
| A backup, and its restore | 77 MiB in 8 s, and 20 s |
| A round, which at the target's rate comes once a day | 32 to 44 s, and once 126 on a crowded core |

## What it costs

- A backup of the store is no longer whole without the origin's ref, or a coordinator's copy of it.
- The origin keeps each verdict twice, as an ending and in the archive.
- Each coordinator's disk still grows: by its copy, and by about 0.4 kB a change for [the index behind search](history-index.md).
