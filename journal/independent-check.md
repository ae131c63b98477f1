# Checking the promises from outside

## The problem

`tollgate audit` reads the gate's own record, and was written beside the gate. A misreading of a promise that both
share would pass, and so would a record that is consistent but untrue. So [`verification/`](../verification/README.md)
was written from the project's goals and the manual alone, without reading the core, the coordinator, the policies or the
audit. It uses the API, git and the standard library. Its README lists the checks, and what it leaves out. There were 34 for 0.1.0, and
[eight more](#the-second-round) for 0.2.0, and [five more](#the-third-round) for 0.3.0.

## The method

| question | choice | why not the alternative |
| --- | --- | --- |
| What ran? | The job hashes its own files, and reports straight to the recorder. | Events and workers' logs come from the code under test. |
| A job that can't reach the recorder? | It waits, and exits only once its result is recorded. | With best-effort reports, every missing pass could be excused by a partition. The cost: a machine that is cut off from the recorder gives its results late. |
| When did things happen? | One clock, the recorder's. It also holds the origin, and reads main every 10 ms. | The gate's own times are claims, and the reflog has only seconds. The cost: the origin's machine is never broken. |
| Is a tree right? | Two ways. Each commit adds a file of its own, which needs no merge to check. And each landed tree, failed tree and conflict must be what `git merge-tree` gives. | Own files alone were the first choice, as the gate then merged with git. They can't cover renames or edits within a file, which is where the gate's own merges in memory could differ. |
| Is a commit pinned? | Some ref under `refs/tollgate/` reaches it. | The first check looked for a ref by its name, which is no promise and has since changed. |
| Same base, or only an equal tree? | One outside push is an empty commit. No job that began before it may decide anything after it. | Tree hashes can't tell the two apart. |
| Was there a quorum, or enough workers? | Whoever breaks them writes down when. | The gate's `status` would be judging itself. |

## Can the checks fail?

- `tests/verification` tells over 100 lies about an honest record, at least one for each check. That found a bug in the
  checker: a pattern read `/v1/pause` as a path with an id, so `admin_pause` saw no pause and passed the first run unseen.
- On a real gate whose job exited 0 after reporting a failure, `passed`, `content`, `promotes` and `true_passes` failed.
  `tollgate audit` found nothing, as it must: it takes an exit status on trust.

## Runs

On one shared machine: etcd, three coordinators, `scouted`, 96 workers, 2 shards of 5 s, 2 changes a second. The faults
came 4 to 9 s apart: the leader killed, frozen or wiped; a store member wiped; two frozen; all stores and coordinators
killed; the cell killed; workers frozen or wiped.

| seed | method | faults | changes | merged | failed | withdrawn | leaders' terms | breaches |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | merge | no | 146 | 134 | 8 | 4 | 1 | `covers`, see below |
| 2 | squash | yes | 267 | 252 | 12 | 3 | 5 | 0 |
| 3 | merge | yes | 313 | 281 | 27 | 5 | 6 | 0 |
| 4 | squash | yes | 272 | 251 | 19 | 2 | 6 | 0 |
| 5 | merge | yes | 304 | 286 | 15 | 3 | 5 | 0 |

On 256 machines: TLS, etcd, `scouted`, 3,000 workers with real checkouts, 4 shards of 30 s, 6 changes a second for 240 or
300 s. The faults included one-way partitions, a killed or frozen leader, about 20 s without a quorum, a gate machine
replaced by an empty one, and power loss on all three gate machines and on 25 worker machines.

| run | commit | seed | method | changes | merged | failed | withdrawn | leaders' terms | breaches |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `13d280f` | 31 | merge | 1,788 | 1,629 | 115 | 44 | 5 | 0 |
| 2 | `13d280f` | 32 | squash | 1,496 | 1,364 | 98 | 34 | 4 | 0 |
| 3 | `b1d1159` | 32 | squash | 1,495 | 1,363 | 99 | 33 | 6 | 0 |
| 4 | `b1d1159` | 47 | merge | 1,416 | 1,308 | 82 | 26 | 5 | 1 change, in 3 checks: see below |
| 5 | `1249774` | 47 | merge | 1,415 | 1,307 | 82 | 26 | 6 | 0 |
| 6 | `1249774` | 58 | squash | 723 | 658 | 47 | 18 | 5 | 0 |

Runs 5 and 6 followed the last fix, with the same checker, on 20 larger machines with 3,010 workers. Run 5 repeated run 4's seed and
faults. Run 6 sent approvals for 120 s, and had no one-way partition and no replaced machine.

The outside pushes, the pause and the faults hold main still for much of a run. In run 1, 1,130 of 1,597 landings came
after the last fault. So run 3 also killed and froze the leader while the backlog landed.

### With reworked files, hangs, a refusing host and too few workers

These runs used all 34 checks, TLS, etcd and `scouted`, with no `failure_pattern`. Each had a killed and a frozen leader, a loss of
quorum, power loss on all gate machines, a store member on an old disk, an emptied gate machine, and fewer workers than `min_workers`.
Run 7 added one-way partitions and a clock jump of an hour on the leader.

| run | commit | seed | method | machines | workers | load | changes | merged | failed | withdrawn | leaders' terms | breaches |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7 | `48567be`, and `b3aa55b` on the replaced machine | 71 | merge | 16 | 3,000 | 6 a second for 300 s, 4 shards of 30 s | 1,833 | 1,651 | 133 | 49 | 9 | `pins`: see below |
| 8 | `60f6b26` | 72 | merge | 8 | 320 | 5 a second for 120 s, 2 shards of 6 s | 583 | 532 | 35 | 16 | 7 | 0 |
| 9 | `47460e9` | 73 | squash | 8 | 320 | The same | 644 | 584 | 50 | 10 | 7 | 0 |

- Only runs 8 and 9 had the merges in memory. Between them, 131 reworkings of shared files landed and 27 conflicted, all as git says.
- The pause for too few workers showed 2.6 s after their loss. It held back 149, 19 and 99 landings whose builds had passed.
- Run 7 mixed two formats of pins by mistake: the replaced machine got newer code. As leader it ignored the older refs, so they were
  never deleted. No queued change was without a pin. Runs 8 and 9, each on one version, left none behind.

### The last three, at peak load

All had the machines, load and faults of run 7, new seeds, and the 34 checks unchanged. Each was run once, with the same code on all 16
machines. The two commits differ only in when a coordinator collects garbage. Run 12 was added so that both methods ran on the later one.

| run | commit | seed | method | `failure_pattern` | changes | merged | failed | withdrawn | leaders' terms | breaches |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10 | `cde7474` | 811 | merge | no | 1,853 | 1,682 | 131 | 40 | 7 | 0 |
| 11 | `0a46e23` | 812 | squash | yes | 1,857 | 1,672 | 137 | 48 | 8 | 0 |
| 12 | `0a46e23` | 937 | merge | no | 1,783 | 1,608 | 141 | 34 | 7 | 0 |

| | run 10 | run 11 | run 12 |
| --- | --- | --- | --- |
| Good changes failed for tests or a timeout | 0 | 0 | 0 |
| Reworkings of shared files that landed, and that conflicted | 167, 35 | 227, 47 | 177, 37 |
| The last approval, and the last verdict | 337 s, 640 s | 364 s, 613 s | 355 s, 567 s |
| The longest time without a verdict, while no fault was in force and `status` showed no pause | 46 s | 39 s | 80 s |
| The same, faults and pauses included | 87 s | 97 s | 190 s |
| Mirrors rebuilt as damaged after the power loss. | 0 | 0 | 0 |
| Log lines of coordinators, cells, stores and workers, and those that are not JSON | 13,722, 0 | 12,577, 0 | 12,395, 0 |

- In runs 10 and 11, the longest calm gap held an outside push, after which a build of 30 s has to run again.
- In run 12, both gaps began at 359 s, with the change that hangs at the head of 968. Its build timed out after 50 s. The repeat was lost
  when the workers were stopped, which ended the calm at 440 s. A third build began once they were back, and failed the change at 549 s.
  The other 967 ended in the next 18 s, through a frozen leader. So one hanging change can hold the queue for two timeouts, while the pool
  idles: at 431 s, 4 of 3,000 workers were busy.
- Run 12's verdicts are timed by each change's `ended_at`, and withdrawals don't count. Measured that way, with its faults' times taken
  from the schedule, run 10's gaps are 36 s and 92 s, and its last verdict is at 634 s. So the columns compare only to about 10 s.
- Run 12's last two faults tested nothing. A worker machine lost power after the last verdict, and a gate machine was cut off after the
  record had ended.
- Run 7's thrashing did not recur. But every queue was empty by 40 s after the last fault, so no run had a long calm with a backlog.
- `tollgate git` passes on git's own `fatal: git upload-pack: not our ref` as plain text, 71, 66 and 60 times. The load approves commits that don't exist.
- Workers logged `Fatal error on SSL protocol` with a traceback 7, 21 and 11 times, each for a write to a closed connection.
- The replaced machine's earlier logs were lost with it.

## Findings

- **A commit that was already in main got 201, not 409.** In run 4, a client approved main's tip 30 ms after an
  outside push had put it there. Admission judged by the last poll of main. The change ended as merged 63 ms after its
  approval, said that it came from outside, and nothing was pushed for it. So the five promises held, but the API's
  contract did not. `answers`, `covers` and `merged_once` fail on that run, and were left as they are. Since `1249774`
  admission reads the origin's main with each batch's fetch, which cures this and the next finding.
- **`covers` lags behind an outside push.** A change made on top of a push that the gate had not yet seen listed that
  push's commit, and dropped it later. The first check wanted `covers` never to change, which nothing promises. Its
  replacement allowed the lag. With the fix that allowance is gone, and a story approves on top of a push at once.
- **`promote --urgent` during a pause** answered "waiting for the pause to end", and then landed at once. Fixed.
- **A leader that was silently cut off from the origin** kept its place and showed no pause. In run 1, a cut of 13 s
  stopped acknowledgements for 20 s. Since `b1d1159` such a leader makes way: in run 4, a cut of 32 s
  stopped them for 13 s.
- **Builds hardly started after a red main** in run 2, as retries shunned nearly every machine. No check saw it, since
  none bounds speed: it showed in the gate's own figures. With the fix, the same seed drained in 503 s, not 599 s.
- **Blame thrashed in run 7.** For 240 s, eight runs with no fault, only 25 changes ended while 700 waited. Good changes (1083, 1091,
  1099, 1108, 1109 and others) were each expected to fail in turn, left the chain, passed and came back. The window fell from 348 to
  27. Just behind them were two pairs and four broken changes, with unnamed failures. The cause was not found. No promise was broken.
- **A refused check of the host is no pause.** `refused_push` first counted from any refusal, and failed on a verdict that followed
  a leader's trial push. That push lands nothing, so the check now counts from the first refused landing.
- **One good change was failed**, in run 3. Three builds of its exact tree each flaked. The promises allow that.

## Tests that their authors had changed

| test | as strict? | done |
| --- | --- | --- |
| `test_without_any_cell_…` expects the loss once a cell is back | Yes. The behaviour changed on purpose. The job must still die with its lease, no machine is blamed, and it now also checks that the job did not start again. A new test covers the time without a cell. | Nothing |
| The "no build restarts" tests ignore builds of bare main | For changes' builds, yes. But bare main could have restarted any number of times. | `change_runs` now allows one run of it. |
| `ref: "main:refs/heads/other"` is no longer expected to be refused | No: it was dropped with nothing in its place. Accepting it is right, as `ref` is only shown. | A test approves with it, and checks that it stays text and makes no ref. |
| The Gitea tests wait until Gitea has noticed the first push | Yes. It is set-up, before any gate runs. The same commit added an assertion. | Nothing |
| The wipe and rewind faults move a disk aside before deleting it | Yes. The node still restarts on an empty or old directory. Only errors in deleting the discarded copy are ignored. | Nothing |
| `a80698c`: the day of `test_every_step.py` waits for the three queued changes' ids, not for three pins | Nearly. The old wait was wrong: with an old leader's push held until the new one has pinned, a change has a pin from each term, and both go when it ends. The new wait also checks which changes are pinned, and still fails if no pin is dropped. But it passes a leader that pins a change twice in one term, which the old one failed. `tests/git/test_pins.py` catches that. | The wait now also asks that no change has two pins of one epoch. |
| `safety_checks.py` drops "a snapshot is not ahead of the record" | Yes: the line that it removed is gone, and a snapshot is made only from the last one and stored records. The test is unchanged, and fails if the live state is saved without waiting for the store. But what replaced the line has no test: saving the live state after that wait passes all 220 tests in `tests/coordinator`. | `test_a_snapshot_holds_nothing_that_is_not_stored` fails on that change, and the removal is back in the list. |

## The second round

0.1.0 passed all of the above, and then lost approvals, landed untested content and stopped for good in ways that no run had tried. No run
had a second gate, a restore, a lost reply or a damaged cache, and no check bounded a time. The additions were written from the project's goals and the
manual, by a model that wrote none of the gate. It read the API's field names, and other source only to explain what a run had shown.

| question | choice | why not the alternative |
| --- | --- | --- |
| Has the queue stopped? | One change reads as first for too long, while `status` shows no pause. | The time between verdicts is hidden by withdrawals from the middle of the queue. A pause that never ends passes this, and is caught by the final drain. |
| How is a reply lost? | A hook kills the origin's `receive-pack` once the refs are written. | A proxy would have to parse the protocol to cut at that moment, and can't sit before a folder. |
| Was LFS content filled in? | The job hashes each such file as the pointer to what it found. | A separate report would need its own check. This way a pointer left in place gives a wrong tree, which four checks see. |
| What does a job do on a damaged cache? | It fails, as a real one would, and says that it did. | A job that tolerates damage can't show that nobody is blamed for it. |
| Who makes the faults? | `trial`, on one machine. | Scripts outside the repository could not be run again by anyone else. |

### The new checks, on a gate that breaks them

Besides the doctored records, the recorder was run twice against 0.1.0 itself, with a restore, lost replies and a second gate. `one_gate`,
`restores`, `job_base`, `isolation`, `because_of`, `stalls_show` and `progress` all failed, for the faults that were reported against it. So did
`plain_merge` for a lock file, `shape` for a buried sign-off, `stable` for a failure that became a withdrawal, and `passed` for unfilled LFS files.
The eighth, `under_load`, has failed only on a doctored record.

### Runs on one machine

Each had real, isolated jobs on 32 workers, 2 shards of 3 or 5 s, 1.2 or 2 changes a second and three coordinators. Other work held the
machine's 32 cores at a load of 80 to 230. Runs with the same letter shared one repository, as gates for `main` and `release`.

| run | commit | seed | method | faults | changes | breaches |
| --- | --- | --- | --- | --- | --- | --- |
| A1 | `5aa9a1c` | 1701 | merge | A rival, a dry run, a killed leader, a restore, damaged caches and mirror | 247 | `restores`. The trial then left the gate down by its own mistake, so the rest is unchecked. |
| A2 | `5aa9a1c` | 1702 | squash | A restore, no quorum, too few workers, a frozen leader, all nodes killed, a wiped machine, damaged caches | 281 | 0 |
| B | `5aa9a1c` | 1703 | merge | An upgrade from 0.1.0, lost replies in two failovers, a wiped leader | 175 | 0 |
| C | `4664d06` | 1704 | merge | A takeover, damaged caches and mirrors, a wiped member, a killed cell, a frozen machine | 171 | 0 |
| D1 | `bf277d6` | 1705 | merge | Restores and a rival, on SQLite | 126 | The queue stopped for good. |
| D2 | `bf277d6` | 1706 | squash | A takeover, damaged caches and mirrors | 282 | 0 |
| E | `856af2e` | 1707 | merge | 17 of damaged caches, checkouts and mirrors, and killed machines | 349 | 0, but see the damaged mirror below |
| F | `856af2e` | 1708 | squash | An upgrade from 0.1.0, a restore, lost replies | 226 | 0 |
| G | `18a8201` | 1709 | merge | What a killed git leaves, and mirrors damaged at rest | 201 | 0 |
| H | `33b1509` | 1701 | merge | A1's again, and a takeover | 262 | 0 |
| I1 | `1f57735` | 1741 | merge | A rival, a dry run, a killed git, a restore, a takeover, and each kind of damage | 246 | 8 were still queued at the end. `one_gate`, by the trial's mistake. |
| I2 | `1f57735` | 1742 | squash | A frozen leader, no quorum, a wiped machine and a restore | 278 | 121 were still queued: see the idle pool below. `restores`, by the trial's mistake. |
| J | `1f57735` | 1743 | squash | As B | 157 | 11 were still queued. |
| K | `1f57735` | 1705 | merge | D1's again: three restores, a rival, a dry run and damaged caches, on SQLite | 300 | `stalls_show`, by the check's mistake |

I1 to K ran at once, and their jobs of 5 s took 15 to 20 s. That may be why I1 and J did not drain in 300 s. They were not run again.

### Runs on 20 machines

One machine of 8 cores held the origin and the recorder. Three gate machines and 16 worker machines had 4 cores each. There were TLS, etcd, 3,008 workers
with real, isolated jobs, named tests, 4 shards of 30 s, and 6 changes a second. No run had LFS content that exists.

L and M had 240 s of approvals and the same faults, each with 86 to 1,553 changes queued: two killed leaders, lost replies, two partitions (one of them one-way),
damaged caches, no quorum, power loss on a worker machine and on all gate machines, a restore, a replaced gate machine, too few workers and a frozen gate machine.
The last ended at about 410 s, and the drain was 600 s. By a mistake in the set-up, three worker machines also ran out of inodes.

| run | commit | seed | method | changes | merged | failed | withdrawn | still queued at the end | other breaches |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| L | `18a8201` | 1721 | merge | 1,638 | 564 | 39 | 42 | **993** | `because_of`, once. One story crashed. |
| M | `1f57735` | 1721 | merge | 1,638 | 610 | 48 | 42 | **938** | 0 |
| N | `f1340d7` | 1731 | squash | 552 | 512 | 32 | 8 | 0, about 300 s after the start | 0 |
| O | `5932060` | 1751 | merge | 896 | 562 | 38 | 15 | **281** | `exact_prefix`, by the recorder's mistake |

N was short and milder: 60 s of approvals, a drain of 210 s, and no hanging, slow or unbuildable change, red main, pause or restore. It had a partition, power loss on
all gate machines, no quorum, damaged caches, a replaced worker machine, and a killed leader with lost replies, each with 45 to 537 changes queued.

O had 120 s of approvals, a drain of 300 s, and the missing submodule, but no hanging or slow change, missing LFS content, red main or pause. It had a killed leader with
lost replies, a partition, no quorum, power loss on all gate machines and a restore, each with 69 to 715 changes queued. The last ended at 122 s. No disk was full.

No good change was failed for its tests. The changes that stayed queued fail `never_lost` and `pins`, though each still had its pin.

### Findings

- **A backlog with one unbuildable change crawls** (L and M). Once the faults had ended, about 600 changes ended in 500 s, with nine tenths of
  the worker time discarded. `1f57735` was meant to cure it, and did not. In 265 calm seconds of M, 2,186 of 2,327 scouts were lost on one change with a missing
  submodule, far back in the queue. Of 23,582 chain builds, 12,347 were cancelled because a change was expected to land after all, 7,599 because one was expected to
  fail, and 45 passed. That the lost scouts cause the rest is likely, and not shown. The head never waited over 79 s, so `progress` passed: only the drain caught it.
  `0722ce9` then blamed a change that aborts its builds. O does not show that this cures it. About 525 changes ended in its first 240 calm seconds, and then 36 in 105 s,
  just ahead of the change with the missing submodule, which was still queued and no suspect. L's workload was not repeated on that commit, so this is open.
- **A healthy machine was put out of service** in L, for builds that were lost on that same change. [machine-health](machine-health.md#one-change-or-an-outage-could-convict-a-machine) has the cure.
- **A broken change was said to fail together with an innocent one** (L): the promoted fix for a red main, in its project. The verdict was right. `17b4df0` addresses it.
- **A killed git stopped the queue for good** (D1). It left `packed-refs.new` in the mirror, and only `*.lock` was cleared. The next leader on that
  mirror failed every fetch, blamed the origin, and kept its place although two standbys were well. Fixed, and `killed_git` plants that file.
- **A leader that began with a damaged mirror never rebuilt it.** In E, a flipped bit in a pack index crashed the leader with a segmentation fault.
  A standby took over, so every check passed. Made to lead afterwards, that coordinator acknowledged nothing. Fixed, and `damaged_at_rest` repeats it.
  The crash itself remains possible, and under `up` nothing restarts the process.
- **An admin's pause erased a restore's** (A1). `status` then said nothing of the restore, an urgent change landed, and one `resume` released the
  unchecked queue. The two pauses are now apart.
- **After a restore, half the pool stayed idle** (I2): 13 of 32 workers were busy for five minutes, with 160 changes "waiting for free workers". By the events
  and the source, a build that was live in the backup and is recovered as ended never gives its workers back to the planner's count. No check looks for that.
  `705897c` counts them anew.
- **A hang cost three limits** in C: 97 s with runs of 5 s. The first two timeouts began while main was red, and the next two copies ran on one machine.
- **A stall shows after 30 s at the earliest**, which the manual did not say. Now it does, and `stalls_show` allows for it.

### Mistakes in the checker

- `drains` gave a shard that was already placed one run's time to start, and failed on a checkout that took longer than a job of 0.5 s. It now counts:
  only as many jobs may start as the drain's reply showed busy, and one to a worker. That allows a late start, and no longer allows a new job early on.
- The first takeover emptied the store under a running directory, which `up` rightly refuses to found again. It now starts a new gate, as the runbook says.
- A listing of the origin's refs failed when a pin was deleted meanwhile, which crashed one story in the first run on 20 machines.
- `stalls_show` took two spells of one change at the front for one, as the promote between them came during a pause (K). A spell now ends when another change
  is seen first. It still fails on the record of 0.1.0.
- In I1 the rival started while the host refused pushes, and was turned away for that. In I2 another story's `resume` ended the restore's pause before the
  trial had seen it, so the trial did not note its restore and made no more faults. Both now allow for the other story.
- In O, a change failed in the last 3 s of the record, so its deciding build was never read, and `exact_prefix` fails. Read afterwards, it was a failed chain build of that change.
- All readers shared the coordinators, so a silent one left `status` unread for 14 s. Each now has a reader of its own.

### A test that its author had changed

| test | as strict? | done |
| --- | --- | --- |
| `5932060`: the simulation's referee matches a result to its build by shard and worker, not by the whole list of seats | No. It now takes a pass whose shards came from different offers, whatever their attempt and tree. In seeds 1508 and 3976 the offers had the same attempt and tree, so the gate was right there. A landing still needs one offer with all the seats, and its tree. | Nothing. Asking for one attempt and one tree among the matched shards would close the gap. |

## The third round

0.2.0 passed the second round, and then landed a broken change and failed good ones under a job that selects by diff, or during an outage of the test
system. No run had either. `progress` also missed the crawl of runs L and M, and took any pause as an excuse. The additions were written by a model that
wrote none of the gate. It had read the new rules for controls, so they are less independent of that code than the first checks were.

| question | choice | why not the alternative |
| --- | --- | --- |
| Was a failure an outage's? | The recorder is the service, and each job reports what it answered. | The times of an outage can't tell which jobs met it. |
| Did a pass skip a failed test? | The jobs report their bases, and the recorder reads each failing chain build until it has ended. | A job's own report does not show that the gate ever learnt of the failure. |
| What is a crawl? | In six calm runs, fewer endings than an eighth of the builds that the pool could run. At the peak that is 94 a run, against 180 arrivals. | A bound on waits would depend on the faults. Runs L and O ended about 36 and 10 a run. Their records were not kept, so the check was not run on them. |
| Is a pause true? | It must end within six runs and 30 s of a cause that the record shows. | Matching its words to the cause would tie the check to the wording. So a pause with the wrong reason still passes. |
| How is a cluster upgraded? | One node at a time, in the foreground, with a run between them, and six more with only the workers old. | `up` restarts them all within seconds, and none at all while the version number is unchanged. |

### Runs on one machine

Each had real, isolated jobs of 3 or 4 s on 12 to 24 workers, and 0.8 to 5 changes a second. Every fault found 4 to 99 changes queued.

| run | commit | seed | job and method | faults | changes | breaches |
| --- | --- | --- | --- | --- | --- | --- |
| P | 0.2.0 | 2001 | selective, merge | Five outages, a restore after the origin took no pushes, a killed leader | 120 | `same_tests`, `outages_blame_nobody`, `own_fault`, `withdrawals`, `keys` and six more: the faults that had been reported |
| Q1 | `bc9800e` | 2001 | the same | The same | 119 | `pauses_end` and `no_crawl`. 80 stayed queued. |
| Q2 | `1151cc0` | 2001 | the same | The same | 119 | The same, from another cause. 63 stayed queued. |
| Q3 | `91906a8` | 2001 | the same | The same | 119 | 0 |
| R1 | `bc9800e` | 2002 | plain, squash | An upgrade from 0.2.0, lost replies in a failover, an outage | 65 | `pauses_end`. 36 stayed queued. |
| R2 | `73ba350` | 2002 | the same | The same | 65 | 0 |
| S | `73ba350` | 2003 | plain, merge | An origin over HTTP, an upgrade from 0.2.0, a restore, four failovers | 79 | `progress` and `no_crawl`, with 61 still queued. `refused_push`, under the leader of 0.2.0. |
| T | `e8f3f62` | 2004 | plain, merge | An upgrade from 0.1.0, a restore, a frozen leader | 82 | 0 |
| U | `e8f3f62` | 2005 | plain, merge | An origin over HTTP, lost replies, killed machines, damaged caches, an emptied gate machine | 91 | 0 |
| V1, V2 | `152d734` | 2006, 2007 | plain, both | Two gates on one repository: a rival, a dry run, lost replies, a restore, a takeover, no quorum, each kind of damage | 77, 86 | 0 |
| W | `1151cc0` | 2008 | plain, merge | A backlog of 119 with two changes that can't be built | 240 | 0 |
| X | `65dd6dd` | 2009 | selective, squash | Four outages, a service that hangs, a killed leader | 112 | As Q2. 81 stayed queued. |
| Y | `8d86567` | 2010 | plain, merge | Outages, too few workers, a restore after the origin took no pushes, a frozen leader, all nodes killed, a wiped member | 94 | `no_crawl` |
| Z | `8d86567` | 2003 | plain, squash | An origin over HTTP with no LFS server, outages, a restore, four failovers | 68 | `no_crawl`. `job_base`, by the check's mistake. |

No run on the new code gave a wrong verdict or lost an approval. Every breach there was a queue that stopped or crawled.

- **A break that had landed unseen paused everybody** (Q1, Q2, X). A job that selects by diff lets a pair land if the second is first built after the first has
  landed. In X a promote voided the build that had shown the break. Controls then met that break, through an old base or as the stand-in for a new folder, and main
  counted as red with nothing queued that could fix it. `aa88068`, `26c184e` and `f89e0af` address these. Q3 passed, though its timing differs from run to run.
- **A promoted fix was never built** (R1), since the leader did not run the search for a fix. `61eedca` fixed it. In Q2 one waited for 37 runs after an outage,
  while seven changes that merely skipped the red test were each shown as the likely fix.
- **One LFS pointer stopped the queue, with no pause** (S), as the origin had no LFS server. `2161dd8` fails such a change after a minute.
  In Z that took over 100 s, across failovers. This is open.
- **The head waited ten runs for workers** (Y). All were held by builds behind it that had a slow change in them. This is open.

### Mistakes in the checker

- A request to pause that was denied counted as a pause without end, which turned off `no_crawl` and `pauses_end`. The coverage showed it: a run without faults had no calm time.
- The first `no_crawl` cut calm time into fixed stretches, so one that began with a short queue hid the crawl after it. They now overlap.
- `job_base` refused a made base for the scout that looks for a partner, and an older one for a control. The interface allows both. A chain build still gets neither, unless its own `base` says so.
- Most small runs have no six calm runs with a backlog, so `no_crawl` saw nothing in R2, T, V1 and V2.

## The fourth round

The scouted policy was rebuilt after the third round, so a model that wrote none of the gate or the checks ran them again. Each trial had 12 to 32 workers, 2 shards
of 3 s, every story, and a drain of 240 s. Q3 had no change that hangs, so seed 2001 is harder here than there. Other work kept the machine's load at up to 140
on 32 cores, and in some trials the median job started 6 s late.

| commit | seed | job and method | faults | changes | breaches |
| --- | --- | --- | --- | --- | --- |
| `fc609e0` | 2001 | selective, merge | As Q | 121 | `no_crawl`. 11 stayed queued. |
| `fc609e0` | 2009 | selective, squash | As X | 114 | `no_crawl` |
| `fc609e0` | 2010 | plain, merge | As Y | 93 | 0 |
| `fc609e0` | 2002 | plain, squash | As R, with the upgrade from 0.2.0 | 65 | 0 |
| `fc609e0` | 3001 | plain, merge | A wiped leader and machine, no quorum, lost replies, a restore, a frozen and a killed machine | 114 | `no_crawl` |
| `fc609e0` | 3002 | selective, merge | A killed machine, a frozen leader, damaged caches, a takeover, a wiped member, outages, all nodes killed | 145 | `no_crawl`. 32 stayed queued. |
| `fc609e0` | 3003 | plain, merge | Five cuts, and old disks under a member and the leader | 102 | `no_crawl`, `too_few_workers` |
| `199e47d` | 3004 | plain, merge | On SQLite: a killed leader and cell, a frozen machine, a damaged mirror, a restore | 84 | `no_crawl` |
| `bf22ed6` | 2001 | selective, merge | As Q | 121 | `no_crawl`. 25 stayed queued. |
| `bf22ed6` | 2009 | selective, squash | As X | 114 | `no_crawl` |
| `bf22ed6` | 3005 | plain, merge | Two cuts, an old member, a frozen and a killed leader, a wiped machine | 56 | `no_crawl`, `refused_push` |

A cut dropped all traffic to a node's port, with `ip rule` in a private network, and is not one of `trial`'s faults. The node could still dial out.
`tollgate bench light-faults --seed 7`, which unplugs a machine, passed its audit. The simulation passed 300 new seeds from 710000 on `fc609e0`, and 150 from 720000 on `bf22ed6`,
each with four policies.

No run gave a wrong verdict or lost an approval. A change that stayed queued fails `never_lost` and `pins`, as in earlier rounds.

- **A build of main starved** (2009). `make_way` freed workers only for the head's chain builds. The head needed a build of main to show that it was
  unbuildable, and that waited ten runs behind builds with a slow change in them. After `66f0123` that head ended in 8 s, and not 49, though timing differs from run to run.
- **Freed workers went back to the builds that had been cancelled** (2001), so six changes landed one a run. This is open.
- **A slow change costs its time again after it has landed** (2001, 2009, 3001, 3004, 3005). A retry keeps the base of the build that failed, and so do the builds just ahead of it.
  Their diff still holds the slow change, so the head waits another 40 s, or 13 runs. That is the price of `same_tests`. `no_crawl` does not excuse it.
  In 2001 on `bf22ed6`, the old base lasted for three rounds of builds, and was still in use 95 s after the slow change had landed. This is open.
- **With every cell cut off, the pause showed after 14 s** (3003), and `too_few_workers` allows 12. The leader takes about 4 s to miss a cell, and only then starts
  its workers' lease of 10 s. Nothing was decided meanwhile.
- **A host's refusal never showed** (3005). Its 5 s fell wholly within a cut of the store, and status rightly named the store. The check is unchanged, but the 5 s now count only while the gate has a leader.
  On a gate whose etcd was frozen during a refusal, the host's message showed 0.2 s after the thaw.

The crawls in 3002 and 3003 were not traced build by build. Late starts of jobs explain part of them.

### Were the checks strict enough?

| check | finding | now |
| --- | --- | --- |
| `job_base` | Its allowances for controls and scouts match the interface, and a chain build gets none. But they also skipped the date of `HEAD`. | Every job's date is checked. Nothing checks that a made base selects the same tests. |
| `no_crawl` | Too loose. It excused a minute for any change that can't be built, and the manual gives that only to LFS content. That hid the starved build in 2009. | A missing submodule commit gets no excuse. |
| `controls` | The manual promises a passing control before a failure, and no check looked for one. | Added. It does not check when the control started. |
| `true_passes` | It failed on scouts that run one shard, which the design allows. | A scout needs the shards that it lists, and any other build needs all. |

## After the last fix to the policy

Two more trials ran on one machine at 889f0f7. Seed 4001 (merges, with a killed leader, no quorum, lost replies and a restore) failed no check. Seed 4002 (squashes and a selective job)
failed only `no_crawl`: after a slow change had landed, builds on an older base still ran its tests. 800 seeded simulations passed.

`merged_once` has a false alarm. On a badly overloaded machine, the trial's own outside merge came over 30 s after the gate had landed that commit, in six runs. The check takes that for a second arrival.

## Teaching it the bugs of 0.3.0

Most of the worst bugs of 0.3.0 got past the check, because no run had their requests or faults. Two designs were weighed. Scripted cases, one for each bug, would bite every time, but the suite has those already, and they find nothing new.
So the new stories join the random load, and general checks judge them. To reach orders of events that chance seldom gives, a story can hold the passes of one tree. Each job now reports its diff.

These are from trials on one machine, with 12 workers and jobs of 0.5 or 1 s. Each check in the table failed on 0.3.0, and passed on the same stories with the code of that day.

| bugs | story or fault | check that fails on 0.3.0 |
| --- | --- | --- |
| 1 | `undo` | `whole_diff` |
| 2, 3 | `failure_made_void`, with `--selective` | `failures_bind`, in one of four tellings of one run, and in none of two other runs |
| 5 | Any broken change | `in_turn` |
| 15 | `work_on_a_reverted_branch`, under squash | `content` |
| 16 | `other_merge_method` | `content`, `plain_merge` |
| 17 | `merged_main`, under squash | `justified` |
| 18 | `retry_of_an_orphan` | `retries` |
| 19 | `late_condition` | `conditions` |
| 20, 23 | `revert_sent_twice`, `revert_of_a_merge_by_hand` | `reverts` |
| 21 | `rewritten_main` | `content`, `covers` |
| 22 | `wrong_date` | `merged_once`, `keys` |
| 30, 31, 34, 35 | The stories of `forge` | `only_cleared` |
| 43 | `forge`, which runs `connect` again | `all_cleared` |
| 52 | `foreign_backup` | `bad_backups` |
| 61 | `restore_after_orders` | `promotes` |
| 88 | `odd_encoding` | `answers` |
| 90 | `unreachable_leader` | `carries_on` |

Three stories did not bite at first. `wrong_date` needs later commits on the same old base, and `merged_main` needs a real conflict to resolve. `odd_encoding` ended 13 terms and passed, since a 503 always did: a request must now get an answer in the end.

These have never failed on 0.3.0, so nothing shows that they bite: `damaged_backup` (bug 53 needs one of a few bits), `docs` with an outage (bug 7), `bottom_is_merged_by_hand` (bug 40 is a race), and the other partitions.
It was not taught the workers' bugs, GitHub's, those of other Gitea releases, those of upgrades and dry runs, or those of size.

On the new code the trials found a verdict that named an innocent partner, and a diff of every file that left out the deleted ones. They also had three false alarms of their own: `covers` once another change had landed a shared commit,
and `job_base` for builds that nobody had read, or that a restore had lost. The recorder now reads every chain build.

The suite runs the new stories once under squash, in about 30 s, and the forge's in about 75 s.

## After the last fixes

An independent, model-run tester wrote this. Both of its finds under squash are among the known issues.

An independent checker judged five runs of one to three minutes of load, each on nine servers and 36 or 48 workers on one machine: two on bf33b5a, two on 238965e and one on b024503. Three used merge and two used squash. They held 12,626 requests, 101 faults (kills, pauses, partitions and bad disks among them), 5 restores, 10 pushes to main from outside and 11 retries. Of 475 acknowledged approvals, 363 merged, 78 failed and 34 were withdrawn, and no promise was found broken. The checker flagged only that event indexes skip at a restore, which the manual documents, so it now allows that.

Two runs of a fuzzer for jobs that select by diff, on 5edbca1 and 238965e, also held. Two more load runs, on 5edbca1, hit the time limit and were not judged. In one, the checker kept the origin down while it waited for a withdrawal, which the manual says gets 503. In the other, the queue was still draining slowly behind several broken changes, as a known issue describes, and a store member logged two tracebacks.

On bf33b5a, the fix 077f7e1 refused 4 of 13 hand-made good children that had landed before it, and a fifth was refused both before and after it. A child also still landed wrongly in 5 of 6 hand-made cases where its parent's deleted line was back, because the deleted line itself had a comment, or the new comment was in a form that the gate does not know. Forges, upgrades, wrong clocks, full disks, a second gate and policies other than the default were left out.

## The outside cases after the last fixes

On 5edbca1, 154 of the 169 cases that outside testers wrote for 0.3.0 hold as they are. Two show bugs 8 and 14, which are known issues. The other 13 meet a new refusal or a changed procedure, and hold as adapted copies, each of which still shows its bug on 0.3.0. Only their adapter has read those copies.
The copy for bug 62 could not tell in one of its two runs. On a loaded machine, `up` of 0.1.0 gave up waiting for its leader after the roll-back. Its logs were not kept, so the cause is unknown.

## Ladders and shared pushes, for 0.5.0

An independent, model-run tester added `ladders` and `control_after` from the manual, without reading the source. A proof is now due before any landing behind its failure.
Four checks allow more, as the promises do. `in_turn` takes any rung of a ladder as the later failure, `in_turn` and `controls` take witnesses under `runs_all_tests`, and
`exact_prefix` and `queue_order` let a failure read as queued until its push is confirmed. The manual gives no exact rule for witnesses, so that check is loose.

All four runs had seven cores of a machine whose load reached 90 to 120. The last three ran at once.

| code | pool | faults | changes | result |
| --- | --- | --- | --- | --- |
| 7cd21e4e | 108 builds | `service_flaps` | 150 | 22 breaches of `no_crawl`, and no other, under the old checks and the new |
| ce56bafb | 120 builds | `service_stutters`, `lost_replies` | 72 | No breach |
| ce56bafb | 120 builds, `runs_all_tests`, `rerun_lost_shards` | `service_stutters`, `killed_machine`, `killed_leader` | 72 | No breach |
| ce56bafb | 12 builds, `checkout.shared`, `rerun_lost_shards` | `service_blinks`, `lost_replies`, `killed_machine`, `quorum`, `restore` | 119 | 16 breaches of `answers`, and no other |

The first run's job took 10 s and named no tests. Its last three lone verdicts came 76, 66 and 120 s after the ending before them. The overload may explain that, but it was not repeated on an idle machine.

In the last run, two faults took 181 and 105 s to mend, for a reason that was not traced. So the recorder's deadline, at 380 s, fell inside the restore (375 to 397 s), when the trial had killed every coordinator.
All 16 requests were given up between 380 and 384 s. No job met that run's outage.

The runs had 18 failures in the middle of a push, and the large pools had 16 verdicts by tests, which is a small sample. Planned pauses, several pauses at once, webhooks, `[[gates]]` and short runs were not tried.

## The second check of 0.5.0

Another independent, model-run tester [reviewed and tightened those checks](changed-tests.md#the-outside-checkers-ladders-and-shared-pushes), and then ran these trials. It had read the proof's source.
All ran the `src/` of 44c7f75c, which 8c7e2897 still has, on 16 cores of a shared machine. No run had a wrong verdict, a wrong order or an untested landing.

Each is `python3 -m verification trial DIR` with these options. `BIG` stands for `--shards 1 --nodes-per-process 12`.

| load | options |
| --- | --- |
| A | `BIG --workers 108 --job-seconds 10 --rate 0.8 --duration 100 --faults service_flaps` |
| B | `BIG --workers 120 --job-seconds 10 --rate 1 --duration 200 --runs-all-tests --named-tests --rerun-lost-shards --seed 2 --faults service_stutters killed_leader killed_machine quorum` |
| C | `--shards 2 --workers 24 --job-seconds 3 --rate 0.7 --duration 80 --shared-checkout --rerun-lost-shards --faults service_blinks lost_replies killed_machine quorum restore` |
| L | `BIG --workers 120 --job-seconds 10 --rate 0.8 --duration 240 --drain 900 --seed 4 --named-tests --faults service_stutters lost_replies quorum unreachable_leader restore` |
| P | `--shards 2 --workers 32 --job-seconds 5 --rate 1.2 --duration 200 --drain 900 --seed 3 --named-tests --faults unreachable_leader service_flaps unreachable_cell unreachable_member unreachable_store lossy_network` |
| M | `BIG --workers 60 --job-seconds 5 --rate 0.8 --duration 400 --seed 5 --named-tests --runs-all-tests --merge-method squash --faults service_stutters everything restore_after_outage` |
| S | `BIG --workers 120 --job-seconds 10 --rate 0.6 --duration 300 --seed 6 --selective --withdraw-on-pause --faults service_stutters killed_leader service_down --without slow` |

A and C imitate the first and last runs of the section above, whose exact commands were not kept. This is every run. The first three ran at once on the disk, and the rest two at a time on a tmpfs.

| load | changes | seconds | breaches |
| --- | --- | --- | --- |
| A, on disk | 180 | 772 | 22 `no_crawl`. Time ran out with 52 queued, so also 52 `never_lost`, 168 `pins` and 7 `answers`. |
| B, on disk | 296 | 751 | 13 `no_crawl`, and 1 `whole_diff` that was the checker's mistake |
| C, on disk | 144 | 737 | 45 `no_crawl`. Time ran out with 55 queued, so also 55 `never_lost`, 131 `pins` and 5 `answers`. |
| A | 181 | 699 | 23 `no_crawl` |
| C | 148 | 707 | 77 `no_crawl` |
| B | 296 | 402 | None |
| L | 269 | 793 | 18 `no_crawl` |
| P | 341 | 1,005 | 64 `no_crawl`, and 14 `job_base` that were the checker's mistake |
| M | 418 | 440 | None |
| S | 282 | 491 | None |
| A `--without slow`, to find the cause | 180 | 283 | None |
| C `--without slow`, to find the cause | 148 | 204 | None |

In the second B and the last two runs, no six runs were calm, so `no_crawl` judged nothing.

### Why the queue crawled

It crawls with idle cores too, so overload was the wrong guess. One story's change has slow tests, which the job selects by diff. They stay in other builds' diffs long after it has landed: for 354 s in A, 475 s in C, 293 s in L and 682 s in P, which is nearly until the queue was empty.
Each step of a proof then takes 40 to 55 s. In those four runs, every stretch that crawled ended after that landing. Without the story, A and C drain in 41% and 29% of the time. With `runs_all_tests` no diff is widened, and B and M had no breach on the tmpfs.

This is a known issue, but it reaches further than "once more". A change that is approved after the landing gets the old base, so that it can carry a change that owes those tests. If that build fails, the new change owes them too, and passes them on.
`test_a_change_that_came_after_a_slow_landing_does_not_owe_its_tests` is expected to fail. By the source, an outside push also makes the gate forget which landing was slow, so suspects are no longer tried without it. In A and C, the slowest verdicts followed one.

### Why faults were slow to mend

On the disk, C's `up` took 39 and 69 s, and its restore 26 s, at a machine load of up to 206. On the tmpfs they took 3, 4 and 5 s. So the earlier 181 and 105 s were probably overload too, though that run's logs are gone.
Much of that load is the trial's own. Jobs can't write the cache, so `git add` in `job.sh` writes about 800 loose objects anew in each run. In a profile of that command, 58% of the time went to ext4's search among recently deleted inodes. The job was left as it is.

### As a user

Three scripts, which are not kept, drove three coordinators on etcd while approvals came in. Every verdict was right, and each audit passed.

| what | under | result |
| --- | --- | --- |
| Planned pauses, and three at once, with 116 changes | Leaders killed half a second before a start and an end, a frozen leader, no quorum at a start, and a restore of a backup from before the plan | All held. Two landings were confirmed inside a pause. They had been decided 0.6 and 1.9 s before it, and the second moved main 7 s into it, once the quorum was back. Promise 5 allows that. |
| Webhooks, in the same run | A receiver that answers 500 or hangs | Each ending came under one id, signed, in main's order, and no merge before main had it. |
| Three gates on two repositories, with 120 changes | Three leader kills, no quorum, a dead cell and machine, and one gate's pause and restore | All held. The manual's command to restore one gate is refused until `--replace` is added. |
| Short runs on 24 workers, with 65 changes | Four leader kills just after a short run, and 12 outages | Nine broken changes failed, and no other. Seven had at least five short runs each way and five failures in place. The other two had 14 and 16 whole failures. |

The first script had run before, beside the three trials on disk. Its commands took so long that two pauses ran out before they were looked at, and two were set only after their start. So four of its checks failed.

One run of `test_live.py` failed `control_after` by 74 ms. That check was [replaced](changed-tests.md#three-loosened-outside-checks), and so were this tester's remedies for `whole_diff` and `job_base`. The records of these runs are lost, so they were not checked again.

Not tried: a forge, `[ci]`, upgrades, several machines, real test tools in short runs, and the order of a short ladder's builds.

## The third check of 0.5.0

The ladders then changed, so a third independent, model-run tester repeated the check, on a tmpfs and 16 cores of a shared machine, two runs at a time. It had read the proof's source, and had [replaced three checks](changed-tests.md#three-loosened-outside-checks).
No run had a wrong verdict, a wrong order or an untested landing. This is every run, apart from the small ones on that page. The new load H has a job that names no tests:

`BIG --workers 120 --job-seconds 10 --rate 0.6 --duration 300 --seed 17 --hangs --faults service_hangs service_stutters killed_leader service_flaps service_down --without slow`

| load | `src/` of | changes | seconds | breaches |
| --- | --- | --- | --- | --- |
| B, seed 12 | 3fc84150 | 311 | 401 | None, but no six runs were calm |
| M, seed 15 | 3fc84150 | 386 | 461 | None |
| S, seed 16 | 3fc84150 | 279 | 508 | None |
| P, to try the new `job_base` | 3fc84150 | 342 | 1,041 | 69 `no_crawl`, with the slow change as before |
| H | 3fc84150 | 280 | 643 | 6 `no_crawl` |
| B, seed 22, since the witnesses had changed | 28e7f9e9 | 309 | 513 | None |
| M, seed 25, for the same reason | 28e7f9e9 | 416 | 474 | None |
| A `--without slow` | 28e7f9e9 | 180 | 451 | 2 `no_crawl` |
| C `--without slow`, since the pool had changed | 45967892 | 148 | 200 | None, but no six runs were calm, and no job met its outage |
| H, from before the ladders changed | 8c7e2897 | 280 | 658 | 5 `no_crawl` |
| A `--without slow`, likewise | 8c7e2897 | 180 | 369 | None |

The first two were recorded before the checks were replaced, and pass both the old and the new ones. H had a change that hangs and a service that hangs, but no shard hung by chance.

`test_live.py` ran seven times with the new checks, and never failed. Six runs were beside another trial. Twice its selective test ended as its expected failure for `no_crawl`.

### A large pool can crawl if its job names no tests

H crawled without the slow change. At worst it ended 17 changes in six calm runs, where the check asks for 90. Three good changes in a row each got a chain build only once they were first in the queue, so they landed about a run apart.
Meanwhile the pool was busy with scouts, and with chain builds behind two broken changes that it had not found. Scouts took 602 of the 1,046 starts in those 90 s. The older source crawls as much, so the change to the ladders is not the cause.

A fell short by less, with 35 changes against 55, while it failed three broken changes. The older source took 283 s and 369 s for that load, with no breach. These few runs can't tell whether that difference is chance.

### On a team's own CI

A script, which is not kept, drove a gate with `[ci]`, three coordinators and etcd. Its mock CI reported two checks by `POST /v1/checks`, and named the failed tests. It also flaked, reported errors, repeated reports and never started a few builds. One kill in each run also took the store's quorum.

| `max_builds` | changes | leader kills | outages | merged | failed |
| --- | --- | --- | --- | --- | --- |
| 10 | 120 | 11 | 4 | 105 | 15 |
| 48 | 121 | 12 | 5 | 107 | 14 |

Just the broken changes failed, each on exactly what had landed ahead of it. The rest landed in order, on trees that had passed both checks. Both audits passed. The queue held at most nine changes at a kill.

Not tried: a forge, a CI that writes statuses, upgrades, several machines and short runs.
