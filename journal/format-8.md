# Stored format 8, and the data of release 0.7.0

## The problem

The fixes of 0.8.0 add records and fields for returns, restores and jobs. Release 0.7.0 would ignore them, and could then land work that was taken back. And `apply` works out tallies and appeals while it replays, so a fix there can change what an old record means. No fixture held any feature of 0.7.0.

## Options

None of these was timed. They were weighed by what can go wrong.

| Question | Option | Finding | |
| --- | --- | --- | --- |
| Roll-backs | Keep the fence at version 7 | The store refuses 0.7.0, but a restored backup does not, and that release would catch up from endings that it half understands. | Not built |
| | **Raise the record, the fence and the protocol to 8 before any fix** | Each fix may then add a field without a step of its own. | Chosen |
| Old records | Convert them | The log is also `/v1/events`, so its old form must stay readable. | Not built |
| | **Give each new field a default that keeps the old meaning** | New decisions go into new records, or depend on a threshold that each term records. | Chosen |

The fixtures were written by commit 08a47a3b itself, but landed after the first fixes. Those fixes replay them to the same endings.

## The fixtures

`tests/upgrade/make_format_7.py` plays one history on SQLite with merges, and one on etcd with squashes. Each keeps the store, an early backup, the origin's refs and the API's answers.

| They hold | How |
| --- | --- |
| An archive on the origin, and rows that have left the store | 2,400 changes are approved and withdrawn, with `retention.changes` at its least |
| A confirmed verdict, an overturned one that returned with its child, and one that was called off | Outages that strike only one file |
| Two pending verdicts with children, in a snapshot | Their last controls are held |
| A landed edit of the jobs, a queued one with a waiver, a quarantine, and two tries | The API |

They hold nothing of a forge, a class or `[ci]`.

Three things went wrong on the way.

- I held the proofs of the failed tree, so that verdicts would stay pending. Builds from before the verdict finished the proof all the same. Holding the controls works.
- I ran the old gate with its clock a month back, so that the data would be equally old on every day. Under libfaketime, Python's `time.sleep` then fails with `EINVAL`, at random. So the data ages, and the tests accept both ways in which a pending verdict may end. They passed on the day of the recording, and with the clock 2 and 30 days ahead.
- I expected the good pending change to return after the upgrade. It is confirmed instead, and rightly: its proof lacked only the last control, and the outage struck nothing else.

## What was added

| For | Records, rows and fields |
| --- | --- |
| Returns | `work`, `is_retry` and `first_change` of an approval. Without `work`, a replay judges it by the rule of 0.7.0. A change's `replaced_by`, `is_in_replacement`, `left_for_check` and `called_off_at`. `Withdrawn.for_check` and the record `waiver_ended`. The forge's rows `return/ID` are no longer read: format 7 can't show that such a request still stands, so its author is told to ask again. |
| Restores | An ending's `aftermath`, `listing` and `barred`, and `State.saved_aftermaths`. The records `aftermaths_saved`, `aftermath_recovered`, `list_recovered` and `debts_recovered`. `debts` among the fence's orders. |
| Each job's own record | A shard result's `job` and `job_shard`, `PassesOwed.failed_in`, `State.passes_by_job` and `Elected.shard_jobs`. The thresholds `is_strict_on_luck` and `remembered_jobs`. |
| Tries | `State.secret_names` is gone, and is ignored in old snapshots. A start order has the gate's `secrets`. |
| Sign-in | The row `sign-in-era`, which all gates share and no backup has. No session of 0.7.0 names one, so all of those end. |
