# Stored format 7, and one package of migrations

## The problem

Release 0.7.0 deletes the debts of selective jobs, which reached the records, the snapshot, the archive, the endings and the fence. It adds appeals, refused changes and inherited failures. Data of formats 1 to 6 must open whole, and no earlier release may act on what this one writes.
An outside review counted 42 files that named an old format or release. No fixture was of format 6, and none held a ladder, a witness or a short run.

## Options

None of these was timed. They were weighed by what can go wrong.

| Question | Option | Finding | |
| --- | --- | --- | --- |
| Fields that go | Rewrite the log and the archive | The log is also `/v1/events`, and endings stay on the origin for good, so a reader of the old form is needed anyway. | Not built |
| | **Drop them from the types** | The decoder ignores unknown fields, so old data needs no pass. The archive's `owed/` rows stay behind unread. | Chosen |
| Old passes | Keep them | A pass on a narrow diff was safe only beside its debts, which are gone. | Not built |
| | **Void the builds of a job that declares nothing** | `Configured.shows_every_file` defaults to false, so the first new leader sees a new job. A job with `runs_all_tests` keeps its passes. | Chosen |
| Roll-backs | Delete only the tools | The store refuses an earlier release, but a restored backup does not. That release would then catch up from endings, and ignore that a failed change was withdrawn. | Not enough |
| | **Also raise the fence's `version` to 7** | Every earlier release refuses such a fence, with a message. It can't be 2, which marks the retired fence of format 1. | Chosen |
| Steps between formats | Keep them in `apply` | The core then knows every format. | As it was |
| | **Run `migrate.term.begin_format` just before an `elected` record** | The leader and every replay call it at the same point, so old records still replay on the state that they were written for. | Chosen |

`migrate/` has the upgrade of snapshots, the steps between formats, the move of format 1's refs, and the decoder of old endings. It does not yet hold everything. [The core's layout](core-layout.md#old-rules) says what is left outside it, and why the upgrade begins every open proof again.

## The fixtures

| Fixture, on SQLite and on etcd | Holds |
| --- | --- |
| `format-6/STORE` | A live queue, an early backup, and a leader that died between a push and its reply |
| `format-5/mid-ladder-STORE` | A ladder with a witness, and a ladder whose short runs are running |
| `format-6/mid-ladder-STORE` | Two open ladders, and debts |

The old releases wrote them, in gates of 104 workers for the ladders. The first try had 64, and opened no ladder: a failure that names no test gets one only from 100 builds on.
Writing 5,000 records for a snapshot while ladders are open would disturb them. So the maker writes those first, and then restarts the coordinator, since a new leader saves a snapshot at once.

Format 6 was refused at first, as another gate's. Its fence says where the gate ran, and a test lays it out at other addresses. Starting it with `--take-over` worked, but added a restore's pause, and so did not test an upgrade in place. The test now writes its own addresses into the fence.

## What was added

| For | Records, rows and fields |
| --- | --- |
| [Sealed jobs](alone-on-a-host.md) | `Elected.jobs_say_sealed`, `State.awaits_sealing_choice` and the pause `sealing_choice`. `sealed = true` is left out of the jobs' digest, and `false` changes it. |
| [Three kinds of job](three-kinds-of-job.md) | `selects_tests` and `shows_every_file` in `Configured` and `State` |
| [Overturned verdicts](overturned-verdicts.md) | The records `overturned`, `called_off` and `appeal_dropped`. The table `State.appeals`, the purpose `rebuild`, `is_uncached` of a build, `Approved.overturns`, and `retry_of`, `first_key` and `has_returned_before` of an approval. A change's `confirmation`, `overturned_by`, `retried_as`, `no_return` and `is_called_off`. Ten thresholds, of which `passes_to_overturn` is 0 in old terms. An ending is written again when one of these changes. |
| [Lucky passes](lucky-passes.md) | `Approval.inherited`, `Change.owed` and `owed_by_tree`, the rows `passes/COMMIT`, and the thresholds `passes_per_failure` and `most_guessed_excuses` |
| [Two clocks](two-clocks.md) | `Build.planned_in` and `ended_in`, and `ShardResult.greeted_by` |
| [Refused changes](refused-changes.md) | The records `refused` and `awaited`, the reason `refused`, and `State.awaited_instead`. A landing may have no steps of its own. |
| [Returns after a check](returns-after-a-check.md) | The forge's rows `return/ID`, `renewed` in a pull request's row, and keys that end in `~after-ID` |
| [Restores](confirmed-restores.md) and [undated requests](undated-requests.md) | `RestoreMark.overwrote`, `HeldPause.is_restored`, and the rows `withdrawn/COMMIT` |
| [The verdict first](verdict-first.md) | The records `upheld` and `lapsed`. `is_pending`, `failures` and `controls` of a rejection. The purposes `proof` and `proof_control`, and `Build.is_kept`. A change's `failed_early`, `upheld_by` and `lapsed`, an appeal's score, and their thresholds. An ending is written again when it is upheld. `State.ladders` is gone, and ladders' records replay as nothing. The origin has refs under `@failed/`. |
| [Short outages](outages.md) | The purpose `canary`, `Build.in_outage`, `State.outage` and `outage_spans`. The threshold `early_failures`. |
| [A bounded store](bounded-store.md) | The row `moved`, and the origin's ref `@archive`, whose segments carry the format. A row that the store lacks may be there. The row `drains-serial` is shared by all gates, and is in no backup. |
| [Admission](admission.md) | Version 3 of a pin's tag, which is compact for deep stacks |
| [Promotions](three-kinds-of-job.md#a-promotion-keeps-the-base) | `Change.kept_base`. `Change.has_lost_base` stands in for it after a restore, and is in endings too. |
| [Jobs from main](jobs-from-main.md) | The records `jobs_defined`, `jobs_forgotten` and `waived`. `jobs_file`, `job_rules` and `jobs` of `Configured`, `jobs` and `is_waived` of `Assembled`, `Conflicted.breaks_jobs_file`, and a build's `beside`. `State.job_sets` and `waivers`, `Change.waiver`, `Appeal.control_job`, the purpose `other_jobs`, and the reason and pause `jobs_file`. |
| [Paths](jobs-by-paths.md) | The records `scoped` and `paths_declared`. `skipped` of a build and of an appeal, `Change.advice`, `PassesOwed.shards`, `Trend.shard_seconds` and `State.untested_shards`. |
| [Side builds](side-builds.md) | Eight records whose names begin with `side_`, `State.sides` and `State.secret_names`. How many ended ones are kept is part of the format. |
| [Quarantine](quarantine.md) | The records `quarantined`, `unquarantined` and `tests_withheld`. `State.quarantine`, a build's and an appeal's version of the list, a shard's quarantined passes and failures, and the list among the origin's orders. |
| [Classes](classes.md) | `Approval.member`, which is in pins and endings too |
| Reports and sign-in | `State.past_pauses`, and the rows of refresh tokens, which all gates share and no backup has |

Three texts have a meaning when they are read back, so rewording one needs a migration: the pause and the reason of builds in [outside losses](outside-losses.md), and the note of a withdrawal for a pending check.

## What went

These are ignored when read: every field of debts, versions, traits and slow bases, the rows `owed/` and `barred-ids`, `first_origins` in the identity, `Home.machine`, `MainMoved.forced`, `Change.times_reached`, the thresholds `whole_results` and `outvoted_from`, and `lifting` in a pull request's row.
An old log may replay to another doubt about main, since a red main now takes two failed rounds. The next test of main settles it.

Changes that ended before format 7 have no row of passes or withdrawals. So their retries inherit no failures, unless the verdict came after the last snapshot, and an undated request may bring them back.
