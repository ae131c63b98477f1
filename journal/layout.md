# Parting the coordinator by job

## Problem

An outside review of 0.4.0's design found that a newcomer could change a plain landing, but not a restore. Its figures were not measured here.

- Failover, restore, take-over, dry run and upgrade shared one folder, which had grown from 1,126 lines to 2,120. The lander was 316 of them.
- `git/origin/origin.py` landed, pinned, probed the host and mended the squash history. `leader.py` held wiring, metrics and notices.
- Resigning had three versions, and `dry_run` appeared in 31 files.

No step below changes behaviour or stored data. The options that lost were rejected by reading the code, and none was built.

## Restores

`coordinator/restore/` now has what serves only a store that lacks records: `recovery`, `lineage`, `lost_diffs`, `restore_notes`, `own_backup` and `format_1`.
It also has `orders` and `endings`, which say what goes to the origin for a restore to read. The gate's identity is a row that both folders need, so it went to `storage/`.

| option | why, or why not |
| --- | --- |
| `restore` imports `landing`, and holds `takeover.py` | Every term begins with a takeover, and the lander calls it. A reader of failover would have to start in the folder that they were meant to skip. |
| `landing` imports `restore`, never the reverse | Chosen, and `tests/test_import_direction.py` holds it. One function, `ending_of`, had to move with the files. |
| Also cut `takeover.py` in two | Left. Its comparison with the origin is how a failover finds out that it is a restore, and the order of its writes is what makes a crash safe. That needs a design, not a move. |

`lost_merges.py` stays in `landing/`, since it also runs when the store is whole and main was forced.

## The origin and the leader

| file | lines before | lines after | what left it |
| --- | --- | --- | --- |
| `origin.py` | 496 | 286 | `fenced_refs.py` knows the fence, and makes the leased push. `host_check.py` probes the host. `relinking.py` mends the squash history. |
| `leader.py` | 344 | 211 | `condition.py` has the notices, gauges and signs of trouble. `pool_reports.py` passes on the pool's news. `context.py` has what outlasts a term. |

The rules for making way now get the leader's condition, and no longer the whole leader. `Origin` still holds the lock, since a landing reads and pushes several times under it.
The cost is more imports, three properties that only pass a value on, and a constructor with twelve arguments.

## Resigning

The resigning itself was already in one place, `Election._lead`. The three files decide when, and [their evidence differs](making-way.md).

| file | starts when | the peer must | the leader must |
| --- | --- | --- | --- |
| `connectivity.py` | the leader seems cut off | pass eight tests in a row, all peers at once | pass none meanwhile |
| `handicap.py` | a commit can't be fetched | fetch that commit once | have failed three times, while main could be fetched |
| `push_trial.py` | pushes fail | pass three trials, in turn with the leader's | fail all four |

One contest for all three would need options for the count, the order and the meaning of silence, and each would have one user. Equal rules would change behaviour:
the first test is cheap and may hang, the second may fill a disk, and the third spends turns of `pushes_per_minute`.
So `making_way.py` has only what they share: asking a peer, the exception that ends the term, and the search for a better peer that the last two had each written.

## A dry run

The review proposed a kind of `Origin` that drops writes. That would be wrong. The outbox would take a dropped push for a saved ending, and acknowledge a withdrawal
that an old pin brings back after a restore. A dry run also makes one real push, to stop a landing from when the gate was live.

The difference lies one level up. `landing/dry_run.py` has a kind of outbox and a kind of pins, and the leader chooses them once. The live `Outbox` and `QueuePins` lost all ten of their tests of the flag.
It remains where a dry run has to decide something else: in the takeover, the lander's read of main, the restore, the checks of the host, the core's pause, the forge and the audit.
