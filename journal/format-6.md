# Stored format 6

**Partly superseded** by [format-7](format-7.md). Such data still opens, but the gate writes format 7, and there is no roll-back.

## The problem

The fixes of 0.6.0 change what a verdict and a landing need, and replay applies some of those rules. Data of formats 1 to 5 must open whole, and a coordinator of 0.5.0 must not lead on records that it would misread.

## Options

None of these was timed. They were weighed by what can go wrong.

| Option | Finding | |
| --- | --- | --- |
| Stay at format 5 | Release 0.5.0 can't decode `ci_repeated` or the pause `cant_build`, and would land a tree that the new rule holds back. | Not built |
| Apply the new rules to old records | An old landing on one pass, or an old verdict with a witness, would no longer replay. | Not built |
| **One new number, and fields whose defaults mean what the old records meant** | As in [format 5](format-5.md), old records replay as they are. Each term's `elected` record carries the thresholds that it decided by. | Chosen |

## What was added

| For | Records, rows and fields |
| --- | --- |
| [One rule for verdicts](one-rule.md) | `Thresholds.whole_results`, `Rejected.whole_results`, `Setup.by_results` and `Probe.is_bare` |
| Passes that must match failures | `Thresholds.outvoted_from`, `Thresholds.forgiven_failures`, `Thresholds.counts_borrowed` and `Build.excused_by_guess` |
| The likely fix of a red main | `Doubt.well_until` |
| Tests that stay owed | `Thresholds.archives_failures`, `Thresholds.owes_own_files`, `Approved.owes`, `Change.has_failed`, `inherits` and `traits` in both, `by_error` in `build_ended` and `Build`, and archive rows under `owed/` |
| A team's CI | `ci_repeated` and `CiRun.earlier`. A `check_reported` may follow a pass. |
| Pauses | `key` in `paused` and `pause_planned`, and the kind `cant_build` |
| Restores | `RestoreMark.may_replace`, `State.restored_at`, and the rows `was-live` and `held-orders` (with `HeldWithdrawal.after_restore`) |
| Old stores and hosts that go back | The rows `unfinished-takeover` and `barred-ids`, `Approved.pinned_at` and `Fence.putting_back` |
| Several gates | `repository`, `is_repository_assumed`, `first_origins` and `named_since` in the row `identity`, `Fence.named_since`, and each gate's two rows `drains`, of which backups have one, and its row `replaced-drains` |
| People | The rows `signed-out` and `signed-out-serial`, which all gates share and no backup has, and `also_by` in a pin |
| Slow tests | `Thresholds.long_pass_seconds` and `ShardResult.job_shards` |
| Webhooks | `News.inherited`, `Item.is_inherited` and `Item.is_dated` |
| Urgent parents, owners and told pauses | `taken_along` in `promoted` and `Change`, `Approval.author_address`, `Change.also_by`, `PauseChanged.holding` and `State.announced_kinds` |
| Objections on a forge | `earliest`, `by_id`, `is_revoked` and `lifting` in a pull request's row, and the row `progress/past` |

The origin gets only fields that 0.4.0 and 0.5.0 ignore, such as a failed change's `traits.patch`, `Fence.home`, `Freeze.key` and `Ending.purpose`. A new value in an old field is what [broke the roll-back](bugs/214-roll-back-after-ladder.md) from 0.5.0.
Each coordinator's folder has `last-seen.json` and `mirror/first-origin`, which may be lost.

## What is left

`tests/upgrade/format-5` holds live queues and backups that 0.5.0 wrote, on SQLite and etcd. Their maker first failed, since a repeated pause writes no record in that release, and it now drains and undrains a machine to bring on a snapshot.
No fixture yet stops 0.5.0 amid a short ladder or a ladder with witnesses.

The archive's `owed` rows also have names of the form `below COMMIT`, for a failed change's lower commits. Older data has none. Nor has it `patch AUTHOR: CHECKSUM` or `paths COMMIT`. A row is now an object with `spans` and `commits`, and the earlier bare list of spans is still read.
