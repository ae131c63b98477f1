# Laying out the coordinator, the forges, the CI and the store

An outside review of 0.6.0 found that a newcomer could not follow a failover. It also found that approvals and the forge called each other, that modules were cut too fine, and that several private words had more than one meaning. This entry covers `coordinator/` (but `landing/`), `forge/`, `ci/` and `store/`. No decision of the gate's changed, and nothing that is stored, sent or logged has a new name.

## The cycle between approvals and the forge

`Approvals` asked the forge's `Bridge` whether a commit might merge, and the bridge called `Approvals` to queue a pull request. `Commands` and the bridge called each other likewise. Three assignments after construction tied all that together, and five loose arguments passed through three layers.

| Option | Outcome |
| --- | --- |
| Split off `Intake`, which knows no forge. Both entrances hand it a `VettedApproval`. | Chosen. The leader makes `Intake`, then the bridge, then `Approvals`, and each is whole when it is made. |
| Let the bridge call `Admission` itself. | Not built. It would have to repeat the wait for the store, and the choice of a class, whose type `forge/` may not import. |
| Send every approval through the bridge. | Not built. A gate with no forge would need a stand-in for one. |

The bridge withdraws through a `Commands` that has no forge. That changes nothing, since the gate's own withdrawals never asked the forge. `VettedApproval` is in `forge/interface.py`, which both sides import. Two late bindings remain, and neither decides on an approval: the status reads the bridge's notices, and the lander asks for its clearance.

## Modules

A module was joined to its neighbour if it was a part of that neighbour's job. Five that held the reasons for a leader to step down became `stepping_down.py`, with a table of those reasons. None needed splitting: the longest, `admission.py`, is one pipeline. Each package's docstring now gives the order in which to read it, and the coordinator's walks through a failover in nine steps.

| Package | Modules before | After | Under 60 lines before | After | Lines before | After | Of which in `__init__.py` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `coordinator/` | 112 | 90 | 24 | 5 | 14,882 | 14,952 | 162, from 12 |
| `forge/` | 66 | 58 | 13 | 6 | 10,211 | 10,276 | 48, from 3 |
| `ci/` | 14 | 11 | 5 | 2 | 1,695 | 1,696 | 14, from 1 |
| `store/` | 23 | 20 | 6 | 3 | 3,250 | 3,227 | 22, from 6 |
| All | 215 | 179 | 48 | 16 | 30,038 | 30,151 | 246, from 22 |

The counts are by `wc -l`, at 849c05a6 and 561d4f74. **The aim of ending smaller was missed, by 113 lines.** Without the packages' docstrings the code is 111 lines shorter. The review expected about 1,500 fewer in these packages, mostly from joins. But a join saves only a docstring and a few imports: 36 fewer modules saved 195 lines. Plain `if`s and longer names then took some of that back.

There was next to nothing to delete. `vulture` named 11 things, and each is a field of the API, an attribute of a library's, or a callback of asyncio's. A search by mypy's types, for members that nothing reads and for optional parameters that nothing passes, found none either. Coverage was not measured. A search for runs of five like lines found only lists of imports, fields, constants and parameters. Reading found three small repeats, which are gone.

## Words

| Before | Now |
| --- | --- |
| `Look`, and the `Snapshot` of a stack | `PullSnapshot`, `StackSnapshot` |
| `Claims`, `Claim` | `Ownership`, `CommitOwners`. "Claims" now means only those of a sign-in's token. |
| blind spell | outage window |
| `Sighting` twice, and `Sight` | `HighWaterMark`, `FirstSeen`, `LeaseReading` |
| making way, `Stranded`, handicap | stepping down, `SteppingDown`, `fetch_failure` |
| The CI's `Follower` | `Tracker`. A follower is now only a standby's copy of the state. |
| The leader's `Notes` | `Handover` |
| The `Places` of classes | `ClassCaps` |
| A retry's `Renewal` | `Reapproval` |
| The forge's `GateService` | `ServiceForBridge` |

## What was left alone

- The logic of `Engine`, the fenced store and the guard, as the review advised.
- `Takeover`, and the order of its writes.
- Small modules with several importers and a job of their own, such as `lanes.py`, `reply.py` and `troubles.py`. `store/disk.py` has 12 lines, but SQLite's child process imports it and little else.
- The pairs that part a pure decision from its I/O, such as `stacks.py` and `stack_reader.py`.
- "Trial", which in these packages means a real attempt on another system, to see what it does. "Standing" still has several meanings.
- One-line defaults for the fields that old formats lack. They stand beside those fields, and `forge/` and `store/` may not import `migrate/`. Only `first_id_since_upgrade` moved there.
- Many short comments that name what a field holds. About 170 of the most cryptic fragments became sentences.

## What went wrong

- Joining two modules joined two uses of `CHECK_SECONDS`. A test that shortened the time between health checks then also shortened the wait for their answer, and three tests failed. The wait has its own constant now.
- Type checks don't see the names that tests patch. Two such names were missed, and seven test files did not load for a few commits. Collect the whole suite after a move, and resolve every patched name.
- A rename of `make_way` across the tree also caught the policy's function of that name, and was undone there.

The work also found a source of warnings that a coroutine was never awaited. `why_unfit` made three coroutines and handed each to a task. If it was cancelled before those tasks had started, nothing awaited the coroutines. Each task now makes its own call, and a test cancels it at that moment.
