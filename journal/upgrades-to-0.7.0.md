# Upgrading to 0.7.0, and installing it

An independent, model-run tester ran each of the six releases from its own virtual environment, and upgraded it by the changelog alone. The tester used only the commands, the HTTP API and git, and ran the real shell runner. The scripts are not part of the project, whose own tests of old data are in `tests/upgrade`.

No run gave a wrong verdict, or lost or changed an ending. The two finds were in the manual and the changelog. The results below are from fb9e0b33, with one run of each row.

## A live queue with an open proof

The old release ran under `up` with six workers. It had changes that had merged, failed their tests, conflicted, lost their parent and been withdrawn, and main had been pushed from outside. Eight changes were queued, among them two stacks and an `after`, and builds were running.

The first of those was a suspect. Its job failed a set number of times and then blocked, which held the proof open. In half of the rows the failures stopped at the upgrade, as after an outage, so that change had to merge. In the others it had to fail, by a build that the new release had started.

| Release | Store | Method | The open proof | The suspect | The old gate was | Also |
| --- | --- | --- | --- | --- | --- | --- |
| 0.1.0 | SQLite | squash | paused | broken | stopped | snapshots, `sealed` added late |
| 0.1.0 | etcd | merge | late | good | left running | |
| 0.2.0 | SQLite | merge | late | broken | stopped | `sealed` added late |
| 0.2.0 | etcd | squash | paused | good | left running | snapshots |
| 0.3.0 | SQLite | merge | late | broken | left running | snapshots, no named tests |
| 0.3.0 | etcd | squash | one failure | good | killed | |
| 0.4.0 | SQLite | squash | paused | broken | killed | no named tests |
| 0.4.0 | etcd | merge | late | good | stopped | snapshots, `runs_all_tests` added |
| 0.5.0 | SQLite | squash | paused | good | left running | `runs_all_tests`, restored into etcd |
| 0.5.0 | etcd | merge | late | broken | killed | snapshots |
| 0.6.0 | SQLite | merge | paused | broken | stopped | `runs_all_tests`, restored into etcd |
| 0.6.0 | etcd | squash | late | good | left running | snapshots |

A late proof had as many failures as the tester could give it without a verdict, which under 0.6.0 was seven. A paused one had gone as far as it could under an admin's pause. For snapshots, the old release's interval was lowered from 5,000 records to 10, and the backup was checked to hold one. Nothing else in an old release was altered.

All twelve rows held, in three stages:

1. **The upgrade.** Every change, deciding build and key read as before, as did the record's events and a failure's log. The queue drained in order, and `audit` was clean.
2. **The old backup, over the upgraded store.** The gate caught up with every ending, and a new change got the next id and landed.
3. **The old backup, in a new folder,** with the origin as the old release had left it. An approval and a withdrawal from after the backup came back, and the queue drained as in the first stage. The audit was clean, except for 0.1.0, as the finds say.

Releases before 0.4.0 kept no time in a pin. So in the third stage, their approval from after the backup is dated at the restore.

## Other upgrades

| What | From | Result |
| --- | --- | --- |
| Broken and clashing changes, and a test that flakes in a tenth of runs, upgraded in mid-flight. One change hangs. | 0.3.0, 0.5.0, 0.6.0 | All three held. |
| The same, but every build fails just before the upgrade. Only under 0.4.0 does a change hang. | 0.1.0, 0.2.0, 0.4.0, 0.5.0, 0.6.0 | All five held. |
| A rolling restart of separate nodes, with a pause, a drain and a promotion in force. Then a look at the backup, and restores into both kinds of store. | 0.3.0 on SQLite, 0.6.0 on etcd | Both held. |
| Two gates, upgraded and then restored from their old backups. The old release must then refuse the store and the refs. | 0.5.0, 0.6.0 | Both held. |
| The tutorial and the README of 0.6.0, with their commands taken from those pages | A new gate, and gates that 0.1.0 and 0.6.0 ran up to the first merge | All three held. |

The first two rows also retried an old failure and reverted an old landing. In the second row, 0.2.0, 0.5.0 and 0.6.0 had paused for a red main, 0.4.0 had not yet, and 0.1.0 had already emptied its queue. With two gates, 0.5.0 got the changelog's `tollgate take-over`, and its older backup then needed another, as the manual says.

## Installing

These ran at 0de380da.

| What | Account | Result |
| --- | --- | --- |
| A wheel, and a `git+file://` URL with no constraints, each with the checkout moved away | ordinary | The README's gate merged a good change and failed a broken one. The dashboard's page and 25 assets loaded, and `audit` was clean. The wheel has every tracked file of the package. |
| `scripts/demo` in a fresh clone | root, ordinary | Passed. |
| `scripts/test -k test_import_direction` in a fresh clone | root, ordinary | Passed, after installing its own tools. |

The ordinary account could not open `/dev/net/tun`. `up`, `check`, `status` and `machines` each said that jobs would take turns, and the first three gave the remedy. Its npm lacked a certificate that this network needs, so `scripts/test` said which tests it would skip, and went on.

## Finds

- **The manual's list of what to back up lacked `cluster.json`.** With only the configuration, the tokens and the restored store, `up` refused the folder. With that file, SQLite works, but the empty etcd members never form a quorum. [Restoring](../docs/operate/restore.md#restore) now covers both.
- **A restore of a backup by 0.1.0 can leave `audit` reporting a breach.** That release kept no endings on the origin. So a change that was withdrawn after the backup is ended as withdrawn, with a note, and the audit reports it as dropped. That is fair, since nothing shows who ended it. The changelog had said that the withdrawal is lost, and now says what happens.

## Not covered

No upgraded gate had a forge, a team's own CI, TLS, sign-in or a large store. The machine already had bubblewrap, Chromium and the compilers, so the scripts' steps that install those did not run.

## Again on the final source

All 27 runs were repeated at commit a6e8234d, and each exited 0, the two with two gates included.
