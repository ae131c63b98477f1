# Parting the coordinator by job

**Partly superseded** by [confirmed-restores](confirmed-restores.md) and [format-7](format-7.md). The take-over has since been cut in two, old formats have a package of their own, and many of these files have been joined.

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

We stopped there at first, and took the other tests for real decisions. Most were not: they only kept a write from the origin, so a new write was safe only if its author remembered the flag. The review's idea works once the origin *refuses* a write and does not drop it.

| part | what its dry kind does |
| --- | --- |
| `DryRunOrigin` | It reads main under anyone's fence, believes any replica, and makes no trial of the host. It refuses landings, pins and branches. |
| `DryRunTakeover` | It takes no fence, and only looks at a live gate's backup. |
| `DryRunCommits`, `DryRunNotes` | They keep in the store and on disk what the origin would have kept. |
| `DryRunLfs` | It refuses to copy a fork's files. |

`leadership/modes.py` chooses all of them in one place. The setting was read 22 times in 19 files, and is now read 11 times in 10.
The rest are about something other than the leader's origin, or can't import it: the core's pause and its simulator, the forge's silence, the mirror's test of its key, and commands that show the setting or store it.
One object with a method for each difference was rejected, since it would need the private state of five classes. The cost of subclasses is the same coupling, and two hooks that do nothing in a live gate.

## Names

| name | it now means only | its other meanings became |
| --- | --- | --- |
| twin | A pull request with the same head | A file's near copy |
| witness | A pass that a proof cites | `proven_machines`, which is still stored as `witnesses`, and `maybe_unseen_heads` |
| `Landed` | The record | `LandingCommit` and `LandedWork` |
| `Span` | A build's diff, but for a span of time in one route | `CommitSpan` |

`Grounds`, `Hearsay`, `Spent` and `Making` are gone.

## What only looks written twice

- **How many failures are enough.** The proof, the policy and the rule on a CI's losses now share one chance, `BY_CHANCE`. The policy keeps its own count, since it adds up parts of a verdict from several tests, and the core must check it without trusting it.
- **Telling an outage.** The core asks it of the last builds as they end, the history of one test's failures afterwards, and the pool of one machine against the rest. They share no input.
- **Code for old programs.** What is left serves a step of the runbook. During an upgrade, a cell takes workers of 0.4.0, and `pause` and `resume` may meet its leader. After a roll-back, 0.4.0 reads the fence.
