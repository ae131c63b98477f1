# Stored format 5

**Partly superseded** by [format-6](format-6.md) and [format-7](format-7.md). Such data still opens, but the gate writes format 7, and there is no roll-back.

## The problem

Release 0.5.0 stores much that 0.4.0 did not: proofs by ladders, pushes that hold failures, builds on a team's CI, pauses with ids and times, and several gates. Data of formats 1 to 4 must open whole, and a coordinator of 0.4.0 must not lead on records that it would misread.

## Options

None of these was timed. They were weighed by what can go wrong.

| Option | Finding | |
| --- | --- | --- |
| Rewrite the store at the upgrade | The standbys of 0.4.0 could not read it meanwhile, and an old backup would need the same rewrite at each restore. | Not built |
| Stay at format 4, and add only fields that 0.4.0 ignores | An old leader would ignore a ladder, or the failures in a pending push, and could then give a verdict on the wrong prefix. | Not built |
| A new number for each addition | Only releases need telling apart, and each number needs its own test data. | Not built |
| **One new number, new record types, and new fields whose defaults mean what the old records meant** | Old records replay as they are. A snapshot is upgraded as it is read (`coordinator/storage/upgrade.py`). The first `elected` of format 5 keeps 0.4.0 from leading. | Chosen |

## What was added

| For | Records and fields |
| --- | --- |
| Proofs | `ladder_opened`, `ladder_closed`, `witnessed` and `proved`. `Planned.focus` and `ShardResult.confirmed` are for short runs, and `Configured.runs_all_tests` holds the job's declaration. |
| Shared pushes | `Landing.sequels` and `Landed.later_commits` |
| A host that goes back | `merges_lost`, `merges_back` and `MainMoved.forced` |
| A team's CI | `Started.ci` and `check_reported` |
| Lost shards | `shard_moved` and `Configured.movable_shards` |
| Pauses | `pause_planned` and `pause_cancelled`, and ids and times in `paused` and `resumed`. `Paused.replaces` defaults to true, which is how an old pause behaved. |
| Several gates | No record changed. A named gate's rows have a prefix, and the default gate's have none. |
| Webhooks, and asking again | New rows, outside the record |

The fence is still of version 1, so 0.4.0 can take the branch back after a roll-back. It then reads only the oldest pause. The memory of `scouted` is dropped and learnt again, since the policy was rebuilt.

## What is left

`tests/upgrade/` opens stores that each release wrote, on SQLite and etcd. But `apply` still reads some constants, such as `SLOW_FACTOR`, and still decides when main is red. So editing one of them changes what an old log replays to.
