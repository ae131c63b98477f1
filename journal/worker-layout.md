# The layout of the worker, the pool and git

## Problem

An outside review of 0.6.0 found the code too finely cut, its comments too terse, and its private words overloaded. Before this step,
the twelve packages below had 254 modules with a median of 105 lines, and 60 of them had under 60 lines. `worker/sandbox/` alone had 33.

No step changed behaviour or stored data. The options that lost were rejected by reading the code, and none was built.

## The sandbox

Its modules had three jobs, and ran in two processes. Thirteen of them run in the reaper, which may import only the standard library.
That rule lived in a sentence that most of their docstrings repeated, and the reaper's archive held the whole folder.

| option | why, or why not |
| --- | --- |
| Join them by subject into about ten modules | The planning and the making of a mount would share a file, and the reaper would import the worker's libraries. |
| Part them by feature: files, network, secrets | Each folder would still mix the two processes. |
| Part them by where they run | Chosen. `reaper/` is the whole program, and `tests/test_import_direction.py` checks its imports. `secrets/` finds and masks secrets, and `sandbox/` only plans. |

The reaper's archive fell from 222 kB to 114 kB. Its start costs the same, since it imports the same code: 165 and 173 ms of processor time
before, and 171 and 174 ms after. Each figure is the median of 20 starts, on a machine that was busy with other work.

## What was joined

A module was joined if it had one user, or one subject with its neighbour. The counts of modules leave out each `__init__.py`.

| package | modules before | after | lines before | after |
| --- | --- | --- | --- | --- |
| `worker/` | 86 | 61 | 11,429 | 11,458 |
| `pool/` | 23 | 18 | 3,355 | 3,415 |
| `cell/` | 8 | 5 | 1,020 | 1,003 |
| `protocol/` | 5 | 3 | 506 | 528 |
| `git/` | 52 | 42 | 6,839 | 6,905 |
| `packs/` | 23 | 21 | 3,306 | 3,319 |
| `runtime/` | 19 | 14 | 1,610 | 1,603 |
| `base/` | 12 | 9 | 1,612 | 1,614 |
| `api/` | 6 | 4 | 1,053 | 1,049 |
| `local/` | 14 | 10 | 1,759 | 1,744 |
| `installation/` | 4 | 3 | 547 | 547 |
| `dashboard/` | 2 | 1 | 143 | 137 |
| all | 254 | 191 | 33,179 | 33,322 |

The median is now 145 lines, and 17 modules have under 60.

**The code did not get smaller, which was the aim.** The joins saved about 250 lines, or four for each module. Plain `if`s, longer names,
whole sentences and a guide in each package added about 400. There was almost nothing to delete. Vulture, and a search for parameters that no
caller passes, found one constant and one parameter, and reading found one method. Six small pieces of logic were written twice or more.
No run with coverage was made. Only dropping a feature would shrink these packages.

## What was left alone

| what | why |
| --- | --- |
| `checkout/index_slices.py`, `reaper/sentinel.py`, `shell/pytest_plugin.py` | Each is run from its own text, in another Python. |
| `merge/routine.py`, `merge/merge_process.py`, `publish/small_packs.py` | A sidecar imports them, and their neighbours would bring in the mirror or the HTTP library. The three sidecars now load 6 or 7 modules fewer. |
| `checkout/lfs_files.py` and `lfs_content.py`; `pool/interface.py` and `executor.py` | A third module stands between each pair, so joining them would make a cycle. |
| The sections and `Config` in `base/config.py`, still 850 lines | They are one list of settings, over 160 modules import them, and `job_digest` rests on their encoding. Only the reading of the file left. |
| Short runs, and `plain_commands.py` | The review took them for dead, but the policy now asks for short runs. |
| Defaults for fields that old fences, pins and trailers lack | Those stay on the git host for good. Each is one line in the struct that today's code reads. |
| What `local/cluster.py` mends in the folder of an earlier release | It concerns files and modes, not the store. |
| `is_full` in both `packs/room.py` and `runtime/disk_watch.py` | Only the first counts inodes, so joining them would change behaviour. |

## Names

Older entries use the names on the left.

| before | now |
| --- | --- |
| `Claim` | `PoolDemand` |
| `Order`, `pool/orders.py` | `WorkerCommand`, `pool/commands.py` |
| `Orders` in the fence | `AdminCommands`. The stored field is still `orders`. |
| `Desk`, `Desks` | `ServedGate`, `ServedGates`, in `cell/gates.py` |
| `Quarters` | `GateFolders` |
| `Tether`, `Stay`, `Door` | `MachineLink`, `CellSession`, `Rendezvous` |
| `Doors` | `GateConnections` |
| `Seclusion` | `MachineReservations`. The review proposed "quarantine", which already means a test's and a machine's. |
| `SpareWorkers` | `SideBuildScheduler`, since a host's idle workers are spare too |
| `Rack`, `Bay` | `Subpool`, `Bucket`. Neither had to do with hardware. |
| The worker's `Verdict` | `JobResult`. The review proposed `ShardOutcome`, which the core has. |
| `Places` in `runtime/` | `StartSlots` |
| weeding, a graft, a worker's look | pruning, a socket mount, a poll |

## Checks

The simulator runs the real pool. The days `small`, `smoke` and `light-faults` of `python -m benchmarks.sim_speed` gave the same digests before
and after each of the two joins, and before and after the remaining edits together. Every mutation still matches its source.
They were not run again.
