# The measurements of 0.2.0

**Superseded** by [measurements-0.4.0](measurements-0.4.0.md). [Performance](../docs/performance.md) has today's figures.

The manual of 0.2.0 carried these figures. They moved here because most are single runs on a busy machine, which record how a design
behaved and are no guide for an operator. The commands run at commit 332c2bb, and pages that the text names are in `docs/` at that commit.
Several of the benchmarks have since been removed.

## The default policy in the simulator

These are from `tollgate sim` with default settings, on the project's workloads: 35-minute runs, 3,000 workers, 4 a build. The seeds are 201-210, and 201-300 for
`mixed`, and none was tuned on. A wait is given as a multiple of that seed's floor, which is an ideal gate's wait. Each figure is the median over the seeds, and in brackets the worst.
The simulator is deterministic. For real clusters see performance.

```sh
python -m benchmarks.policies table --seeds 201-210
```

| `scouted` | p50 | p99 | p99, minutes | runs per change | carried | 0.1.0's policy: p99 | `classic`: p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `real-going` | 1.13 | 1.05 (1.09) | 76 | 1.71 | 7% | 3.2 | 109 |
| `real` | 1.12 | 1.06 (1.25) | 81 | 2.10 | 7% | 2.5 | 81 |
| `real-shuffled` | 1.08 | 1.02 (1.04) | 74 | 1.88 | 6% | unfinished | 82 |
| `real-sick` | 1.07 | 0.91 (1.56) | 80 | 2.11 | 11% | 2.3 | 143 |
| `field` | 1.12 | 1.05 (1.28) | 74 | 2.06 | 2% | 1.8 | 71 |
| `field-outage` | 1.12 | 1.18 (1.29) | 84 | 2.16 | 8% | 1.6 | 68 |
| `field-thaw` | 1.19 | 1.27 (1.80) | 101 | 1.93 | 29% | 2.4 | 91 |
| `field-storm` | 1.27 | 1.73 (2.48) | 153 | 2.75 | 17% | 3.3 | 114 |
| `field-opaque` | 1.10 | 1.68 (2.16) | 124 | 2.92 | 16% | 3.6 | 100 |
| `mixed` | 1.12 | 1.05 (2.51) | 78 | 1.86 | 6% | 2.8 | 80 |
| `peak` | 1.05 | 1.12 (1.39) | 76 | 2.25 | 2% | 1.07 | 67 |
| `quiet` | 1.00 | 1.07 (1.39) | 62 | 1.15 | 1% | 1.06 | 1.3 |

- Under 0.005% of changes were wrongly failed in each row. `classic` fails about 2% wrongly.
- One day of `mixed` did not finish in 100 s of processor time, and is ranked last. The bracket is the worst of the other 99. `field-storm` takes up to 65 s, and the other rows here under 45 s.
- The floor waits for a hang's timeout, and a gate can beat that by acting on the silence.
- The older policies' `mixed` is of ten seeds, and 0.1.0's medians count its unfinished days as worst. A busy day under `wide` is too slow to simulate whole: on `real-going` it had ended
  894 of 2,387 changes after twelve hours. The journal has those runs.

The other tidy workloads, on seeds 201-205:

| | p50, minutes | p99, minutes | runs per change |
| --- | --- | --- | --- |
| `peak-messy` | 67 | 95 (109) | 2.22 |
| `peak-blind` | 70 | 110 (139) | 2.87 |
| `messy-blind` | 73 | 110 (153) | 2.67 |
| `burst` | 63 | 81 (96) | 1.96 |
| `flood` | 66 | 77 (100) | 2.22 |
| `storm` | 71 | 150 (215) | 2.55 |
| `red-main` | 123 | 173 (234) | 2.99 |
| `overload`, at 752 verdicts an hour | 66 | 94 (158) | 1.38 |

Killing the leader in `field`'s spike changed the p99 by -0.6 to 3.2 minutes, on seeds 201-205.

## The window and the thin chain

It saves little, since unlikely prefixes are not built anyway. On `field-storm`, seeds 1-4, it saved 0 to 14% of the time in cancelled chain builds against a window held open.
That is 2.74 runs a change in place of 2.79, at the same p99 (`python -m benchmarks.policies window FILE`).

With `thin_chain`: On `real-going` that costs 0.79 runs a change in place of 1.71. The p99 is then 1.09 times the floor (1.52 on the worst day), and 84% of changes are carried.

With 10,000 changes queued, one planning step can take 150 ms.

## Tunings

Times are shares of a run. Each row changes one tuning of `scouted` on `field`, seeds 1-6, where the defaults give a p99 of 1.09 times the floor (1.23 on the worst seed) at 2.15 runs a change.
A difference under 0.05 is noise. Try one with `python -m benchmarks.policies table field --set NAME=VALUE`.

| tuning | default | meaning | changed to | p99 | runs |
| --- | --- | --- | --- | --- | --- |
| `gather` | 0.07 | How long new changes wait for their batch. | 0.14 | 1.17 (1.33) | 1.98 |
| `layers_if_jobs_stop` | 0.9 and 0 | The age of the changes that each layer of scouts is built on. | Only 0.9 | 1.24 (1.38) | 1.73 |
| | | | Only 0 | 1.15 (1.36) | 1.79 |
| `same_project` | 8 | The changes that a scout takes along from each project. | 0 | 1.04 (1.38) | 2.13 |
| `resend` | yes | A hidden shard is scouted again. | No | 1.18 (1.64) | 1.98 |
| `build_at` | 0.2 | How likely a prefix must be to be built on. | 0.5 | 1.19 (1.46) | 2.00 |
| `urgent_at` | 0.05 | The same, for changes that have waited long. | 0.2 | 1.11 (1.26) | 2.15 |
| `cancel_below` | 0.045 | How unlikely an outcome must be for its builds to be cancelled. | 0.3 | 1.08 (1.34) | 2.15 |
| `held_up` | 0.5 | The changes that a flake may be expected to hold up, before a build is copied. | No copies | 1.24 (1.36) | 2.10 |
| `sure` | 0.998 | How sure blame must be for one failed build to decide. | Never | 1.26 (1.36) | 2.18 |
| `passes_per_run` | 60 | How often a long queue is planned. | 20 | 1.10 (1.37) | 2.03 |
| `unscouted_above` | 0.6 | A prefix this likely needs no scout. On `quiet`: 1.10 at 1.24 runs. | Always scout | 1.00 (1.12) | 2.68 |
| `reserve` | 0.12 | The share of the pool kept for scouts. On `field-thaw`: 1.22 (2.11) at 1.96 runs. | 0 | 1.41 (2.05) | 2.04 |
| `hidden_between` | 0.2 to 4 | The hidden breaks that a scout may be built on. Also on `field-thaw`. | No limit | 1.25 (1.72) | 1.92 |

The other seven have not been measured one by one. The priors of the inference stand beside their code.

## Real Zuul beside `classic`

**This table is not our measurement.** It comes from an outside study of Tollgate 0.1.0, and nothing here repeats it. The study ran
Zuul 14.3.0's scheduler and executor on ZooKeeper and PostgreSQL, while Zuul's test harness faked Gerrit, the nodes and Ansible.
Each system got 60 changes with 60-second jobs, once, on two shared cores. Each failed just the three broken ones.

| | builds | seconds in all |
| --- | --- | --- |
| Zuul | 119 | 454 |
| 0.1.0's `classic` | 126 | 243 |
| The same, changed to halve its window before it rebuilds | not given | 362 |
| 0.1.0's `scouted`, on a new gate | 215 | 182 |
| 0.1.0's `scouted`, after five landings | 162 | 128 |

Today's `classic` halves first too, and again for each dependent change that it drops, as Zuul does. In our simulator it gives
26 verdicts an hour on `peak`, as the median of ten seeds that range from 23 to 30. The study found 28 for its own change.
To measure it, run `python -m benchmarks.policies table peak --policy classic --seeds 201-210`.

## Real processes

These are figures of real processes, with fake jobs unless a section says otherwise. The simulator's are above, and each figure's meaning is in
[the manual](../docs/design/lab.md#the-figures). A cell lists every run. No run that finished broke a promise. All are of commits before the policy's last tuning, in 1f57735.

The origin was `tollgate git`. A host that lists 10,000 branches on each push, or runs hooks for each ref, is slower: see [Git](#git).

### On separate machines

Each run is a whole day of 2,387 approvals at 60 times its speed, on 3,000 workers and 500,000 files, with etcd, at commit 4664d06. One real second costs a minute of waiting. The gates were started with the deployment guide's commands, with TLS and empty caches. The machines were virtual, on a
tunnelled network, with processors that differ by up to a factor of 2.

```sh
tollgate workload field day.jsonl --seed 1    # then set components to 12500 in its first line
tollgate sim day.jsonl                        # and play it as in bench.md, "On a cluster that is running"
```

| machines | `field`, `real-going` | `field-faults` |
| --- | --- | --- |
| In all | 19 | 111 |
| Driver and origin | One of 8 cores | One of 8 cores |
| A coordinator and a store member | Three of 4 cores | Three of 4 cores |
| Workers | 15 of 2 cores. Each acts as 8 machines, of 25 workers in one process. | 100 of one core, with 30 processes each |
| Cells | Six, beside workers | Seven of 2 cores |

| | `field`, seeds 1, 2, 3 | `real-going`, seeds 1, 2, 3 | `field-faults`, seed 3 |
| --- | --- | --- | --- |
| Wait p50, minutes | 58.7, 58.2, 61.4 | 59.8, 62.2, 64.5 | 64.6 |
| Wait p99 | 75.3, 85.5, 108.2 | 90.5, 85.5, 84.1 | 121.4 |
| The simulator's p99 | 74.4, 84.6, 95.2 | 103.4, 84.2, 90.7 | 91.2 |
| The floor's p99 | 69.0, 83.2, 67.3 | 87.2, 82.8, 80.4 | 67.3 |
| Runs per change | 2.14, 2.16, 2.25 | 1.82, 1.80, 1.72 | 2.21 |
| Acknowledgement p50, s | 0.45, 0.43, 0.53 | 0.45, 0.42, 0.47 | 0.56 |
| Acknowledgement p99, s | 0.96, 0.85, 1.47 | 0.77, 0.74, 0.95 | 10.7 |
| Last pass to main p99, s | 0.70, 0.88, 1.19 | 2.6, 2.5, 2.7 | 2.5 |
| Longest failover, s | | | 2.6 |
| The leader's cores on average, with its git | 0.61, 0.57, 0.69 | 0.67, 0.45, 0.74 | 0.72 |
| Its most memory, with its git, MiB | 767, 722, 891 | 685, 682, 647 | 844 |
| Its longest planning step, ms | 65, 46, 62 | 60, 41, 80 | 101 |
| Its slowest answer to `/healthz`, asked every 50 ms, ms | 133, 111, 173 | 79, 79, 138 | 376 |

- No run leaked a worker or failed a good change.
- One run says little. Real trees have other hashes, so they draw other flakes. Twelve other draws of seed 3 gave simulated p99s of 79 to 104
  minutes on `field`, and 79 to 130 on `field-faults`.
- Seed 3 is the hard day. In its spike come two changes in unrelated projects that fail only together, and the chain is rebuilt many times until they are found.
- The faults include 10 s without a quorum and 5 s without the origin, which set the acknowledgement's p99. They cost 67 builds, all on the 15 machines
  that lost power or were cut off. That run was also audited against the workers' own logs.
- "Last pass to main" includes the time that a pass waits for a slower build just ahead, so that each change gets its own commit.
- Memory is the sum of resident sizes, which counts a shared pack once for each process.

In the run with faults, the origin averaged 0.70 of a core, a store member 0.17 to 0.29, a cell 0.14, a standby 0.10 and a worker machine 0.05.

### On one machine

One virtual machine with 32 AMD EPYC cores ran the whole cluster. Where a section says *shared*, other work held it at a load of 30 to 200.

#### Storms

```sh
python benchmarks/storm.py storm --run-seconds 16 --workers 1300
python benchmarks/storm.py shell --files 400 --workers 1200 --run-seconds 26
```

The third change of a 300-deep `classic` chain fails. A tenth of the changes are stacked, and main has a `.gitattributes`. These are of commit fb8b3bc, on tmpfs.

| jobs | until all replacements run, s | notes |
| --- | --- | --- |
| Fake, on 500,000 files | 0.64, 0.49, 0.58 | The workers were free after 0.22, 0.21 and 0.32 s. The acknowledgement's p99 was 1.6, 2.0 and 1.8 s. |
| 1,184 real ones, isolated | 6.5, 6.5, 8.0 | 140, 127 and 46 builds were lost and ran again. The cause is not confirmed. |
| The same without isolation | 2.3 | No build was lost. |

Sandboxes start under locks that the whole kernel shares, so their cost grows with the workers on one machine. The storms of real jobs overlapped the end of a fake one.

#### Peak traffic

```sh
tollgate workload peak full.jsonl --seed 1    # then set components to 25000, and keep the lines with `at` under 3600
tollgate bench cut.jsonl --speed 60 --store etcd --workers-per-machine 60
```

That is 356 changes, at commit fb8b3bc (*shared*). The simulator's p99 is 70.1 minutes, and the floor's 67.9.

| wait p50, minutes | p99 | runs per change | acknowledgement p99, s | last pass to main p99, s | the leader's cores |
| --- | --- | --- | --- | --- | --- |
| 54.4, 57.5, 55.9 | 71.9, 75.0, 70.6 | 1.95, 2.00, 2.01 | 6.4, 6.5, 1.9 | 4.0, 5.6, 2.0 | 0.34, 0.36, 0.39 |

#### A real test suite

`python benchmarks/real_suite.py` plays 400 edits of a real project on 120 workers. These are of commit 8de3a4e (*shared*), and no verdict was wrong.

| policy | queued, median | wait p50, run times | p99 | runs per change |
| --- | --- | --- | --- | --- |
| `scouted` | 68 | 1.21 | 2.03 | 1.88 |
| `wide` | 131 | 12.0 | 14.3 | 5.05 |

#### Ten times the pool

`python benchmarks/tenfold.py --minutes 20` plays the first 1,230 changes of `field-tenfold` at 10 times their speed. It has 30,000 workers, a million files, and an
origin that lists 10,000 branches. These are of commit fb8b3bc (*shared*).

| wait p50, p99, minutes | the simulator's | the floor's | the leader's cores: average, busiest 5 s | its most memory | acknowledgement p99 |
| --- | --- | --- | --- | --- | --- |
| 112, 117 | 87, 93 | 65, 72 | 0.34, 1.4 | 884 MiB | 7.5 s |

Twenty minutes are too few to show that a gate keeps up. With `--minutes 60`, at the earlier commit 8de3a4e, it did not: the run was stopped at minute 254,
with 1,464 of 3,116 changes still queued.

## Git

`python benchmarks/git_path.py`, three times: 500,000 small files, the origin behind HTTP on loopback, git 2.39.5. It needs 15 GB of disk. It ran
on four cores of a 32-core AMD EPYC VM that other work held at a load of 13-23. The 250 caches share three processes.

| step | median of each run, s | worst, s |
| --- | --- | --- |
| A coordinator's first copy of the origin | 4.7, 3.8, 5.9 | |
| First machine's cold fetch (44 MB), with making the pack | 2.2, 1.2, 2.0 | |
| 249 more cold machines at once | 8.2, 6.9, 8.7 | |
| One merge | 0.001, 0.001, 0.001 | 0.010 |
| Merge and publish a chain of 300 | 0.40, 0.40, 0.58 | 0.69 |
| The same, and then 250 machines fetch it | 0.9, 1.0, 1.6 | 2.0 |
| First checkout | 6.0, 7.9, 8.9 | |
| Next checkout, 300 other changes | 1.1, 1.3, 1.6 | 1.7 |

`python benchmarks/origin_load.py --seconds 25`: a leader with 4,000 changes queued, 10 approvals and 10 passes a second, 500,000 files and
10,000 changes on the origin. Four cores of the same VM, at a load of 25-55, with git 2.39.5. Ranges are over three runs, or two with `--branches`.

| what | changes under `refs/changes/` | as 10,000 branches (`--branches`) |
| --- | --- | --- |
| All git that the leader starts, but merges | 0.32-0.35 core | 0.76-0.77 core |
| Acknowledgement, p99 | 0.67-0.72 s | 0.84-1.03 s |
| Pass to main moved, p99 | 0.75-0.94 s | 1.03-1.56 s |
| 297 passes within 0.3 s: the slowest to main moved | 1.04-1.34 s | 1.25-1.46 s |
| One approval alone, median | 0.20-0.21 s | 0.28 s |
| One approval just after an outside push | 0.58-0.67 s | 0.64-0.68 s |
| 4,000 approvals at once | 6.6-6.8 s | 5.3-5.5 s |

Expect the second column from any host that lists that many refs for a push. About 0.2 s of each landing is the host's own walk of the
tree. A host that runs hooks for each ref adds their time: on Gitea 1.25, a landing takes 0.35 s, and 1.1 s when it gathers 12 pins.

These ran once each on the same VM, at a load of 10-23.

| command | measured |
| --- | --- |
| `python benchmarks/futures.py --seconds 40` | 174 merges a second take 0.16 core in the leader, and 0.09 in git with their packs. A scout reaches the pool in 0.11 s at p99. |
| The same with `--scale 10` | 1,610 merges a second saturate the leader. A scout takes 2.3 s at p99. |
| `python benchmarks/large_approval.py` | Beside a 500 MB approval, the slowest other acknowledgement takes 0.6 s. The median is 0.14 s. |

## The store

All on loopback, with etcd 3.4.23 and SQLite 3.40, on an AMD EPYC machine whose 32 cores other work kept at a load of 12
to 34. Three members and their client shared four cores, or one or two in the fault benchmarks. These benchmarks kill
processes, which does not drop unsynced writes as a power loss does.

### Lost writes

| `python -m benchmarks.store_torture ...` | etcd | plain | guarded |
| --- | --- | --- | --- |
| `bad-disk`, 10 rounds with an old disk | 3.4.23 | 5,125 of 14,593 | 0 of 5,725 |
| `bad-disk`, 10 rounds with an empty disk | 3.4.23 | 5,280 of 13,064 | 0 of 5,795 |
| `bad-disk --rounds 3`, both kinds of disk | 3.5.30 | 3,104 of 8,160 | 0 of 2,865 |
| `random --rounds 40`, seeds 7 to 9: kills, pauses, one-way cuts and bad disks | 3.4.23 | not run | 0 of 56,611 |
| The same, seed 11 | 3.5.16 | not run | 0 of 26,290 |
| The same, seed 10 | 3.5.30 | not run | 0 of 19,451 |

After the random faults ended, the first write took a median of 0.7 to 1.0 s, and 3.6 s at worst.

### A change of leader

`python -m benchmarks.store_scale failover`, three runs of 10 trials. The time is from the leader's death to its
successor's first write. The coordinator's own takeover comes after that.

| etcd's leader, at the same moment | medians | worst |
| --- | --- | --- |
| is well | 1.9-2.2 s | 2.4 s |
| is killed | 1.8-2.1 s | 3.3 s |
| is paused | 1.9-2.1 s | 3.4 s |

### A busy leader

`python -m benchmarks.store_busy` appends 2,000 records a second. Every 10 s it also archives 15,000 rows, reads and
writes a snapshot of 40 MiB, and trims, while another process takes backups. The lease is renewed every 0.5 s, and is lost
at a gap of 2 s. Each row is the worst of three runs of a minute, unless it says otherwise.

| options | longest gap | append p99 (worst) | the client's cores |
| --- | --- | --- | --- |
| `--store sqlite` | 0.6 s | 7 (177) ms | 0.04 |
| `--store etcd` | 0.6 s | 12 (57) ms | 0.09 |
| `--rows 1000000 --quota-mib 800`: one or two defragmentations | 0.7 s | 31 (311) ms | 0.08 |
| The same, one run of three minutes on three cores: seven defragmentations, and five of six backups failed | 1.0 s | 36 (856) ms | 0.08 |
| `--rows 1000000 --quota-mib 600`, one run on three cores: the data is 80% of the quota | 15.7 s | 40 (19,991) ms | 0.08 |

### A large archive

`python -m benchmarks.store_scale archive --store KIND`: a million rows. An ended change is three rows, here 800 bytes in
all. Ranges are over three runs. For a million ended changes, see [the history index](#the-history-index).

| | SQLite | etcd |
| --- | --- | --- |
| Size | 365 MiB | 378 MiB |
| Look-up, median (in brackets: at 1,000 rows) | 0.1 ms (0.1) | 1.5-1.8 ms (1.7-2.8) |
| Append, median | 0.3 ms (0.3-0.5) | 2.2-2.5 ms (2.0-3.1) |
| Open and read 1,000 records, median | 44-53 ms (45-55) | 12 ms (11-16) |
| Slowest lease renewal while filling or backing up | 0.02 s | 0.3 s |
| Backup | 7-8 s | 19 s |
| Restore over the full store | 19-21 s | 78-96 s |
| etcd's memory, mapped files aside | | 1.5 GiB |
| An empty member rejoins | | 7-8 s |
| All three restart | | 14-19 s |

The last three rows were taken just after the restore, whose history more than doubles the file. Allow each member 4 GiB
of memory at this size.

## The pool

`python benchmarks/pool_storm.py` times the pool alone, with real cells, workers and packs on loopback, but with no
store or planning, and with the merges made beforehand. A storm drops position 3 of a 300-deep chain. Each cell
has about 500 workers, each machine 12, and a process hosts many machines.

These are ranges over three runs of three storms, on one idle host with 32 AMD EPYC cores.

| | 3,000 workers | 30,000 workers |
| --- | --- | --- |
| Options | `--files 500000` | `--workers 30000 --processes 12 --files 2000` |
| All workers joined | 1.5 to 1.8 s | 4.5 to 4.8 s |
| 300 builds running, from empty caches | 5.3 to 6.8 s | 0.43 to 0.63 s |
| Storm: old jobs gone and new shards accepted | 0.12 to 0.31 s | 0.15 to 0.65 s |
| Storm: all new jobs running | 0.26 to 0.59 s | 0.91 to 1.2 s |
| Storm: the leader's CPU time | 0.07 to 0.13 s | 0.15 to 0.21 s |
| A new leader has adopted every build | 0.03 to 0.07 s | 0.33 to 0.42 s |
| A killed cell's machines have moved, losing no build | 0.30 to 0.41 s | 0.48 to 0.73 s |
| The leader between events | under 0.01 cores, 84 MiB | 0.01 cores, 92 MiB |
| A cell between events | 0.04 to 0.06 cores, 72 MiB | 0.07 to 0.08 cores, 68 MiB |

The fake job needs no checkout. Performance has storms of real jobs.

### Traffic

One run each on that host, with 500,000 files, 6 cells and 250 machines, all starting with empty caches:

```sh
python benchmarks/storm.py storm --traffic --run-seconds 24
python benchmarks/storm.py cold --traffic --depth 749 --run-seconds 20
```

| | storm | cold start |
| --- | --- | --- |
| The leader published: the tree, and the changes | 44.4 MB, 1.25 MB | 44.4 MB, 2.12 MB |
| The cell that received most, over that | 1.00, 1.00 | 1.00, 1.00 |
| The mean machine, over that | 1.00, 0.83 | 1.00, 0.97 |
| Sent to machines beyond what they hold, of 11 GB | 97 kB | 0 |
| Objects that any cache holds twice | 0 | 0 |
| Who got anything from the origin | 3 coordinators, 30 to 31 MB each | 3 coordinators, 30 to 32 MB each |
| Connections to the origin that were not traced, and got no byte | 13 | 12 |

A machine stays under 1 because it fetches only when it gets a shard. After a change of leader, or 32 MiB of changes,
the objects of what has landed since the last such time, and of what is still queued, cross once more.

## Checkouts

`python -m benchmarks.checkout_cost --files N --differing D`, twice, on a busy host with 32 AMD EPYC cores and git 2.39.5. The figures are milliseconds.

| checkout | CPU in the worker | CPU in git | by the clock |
| --- | --- | --- | --- |
| 400 files, of which 140 differ | 12, 13 | 10, 11 | 24, 24 |
| 50,000 files, of which 2,000 differ | 103, 105 | 217, 225 | 198, 205 |
| 50,000 files, the first after a start | 538, 564 | 2,046, 3,173 | 1,345, 1,735 |

Verification is about 5 ms of the first row, and 64 ms of the second. Each LFS file that is written takes about 3 ms more.

## Isolation

`python -m benchmarks.job_start`, on a busy host with 32 AMD EPYC cores. These are ranges over two runs, each the median of 200 jobs, from a checkout that is ready.

| | not isolated | isolated, as an ordinary user | isolated, as root |
| --- | --- | --- | --- |
| To the first output | 1.9 to 2.6 ms | 15 to 17 ms | 13 to 17 ms |
| From a cancellation to no process left | 1.5 to 1.7 ms | 1.9 to 2.1 ms | 1.7 to 2.0 ms |
| Mean CPU time of a start and an end | 3 to 4 ms | 14 to 15 ms | 12 to 15 ms |

Starts take turns on locks in the kernel. When 1,184 jobs restart together on one machine, the last runs after 6.5 to 8 s, against 2.3 s without isolation
(`python benchmarks/storm.py shell --files 400 --workers 1200 --run-seconds 26`, on a quiet host and tmpfs). A start fails if another gate's folder is deleted at that moment, and its build runs again.

## Response times

`python benchmarks/latency.py` times every command, endpoint and page of a local gate: SQLite, `scouted`, 24 workers,
and an origin on the same disk. Below are milliseconds, as the median (worst) of five. It ran on four cores of a 32-core
AMD EPYC, which other work held at a load average of about 14.

| what | 10 queued | 10,000 queued |
| --- | --- | --- |
| `tollgate audit` | 221 (293) | 489 (525) |
| `tollgate approve` | 216 (243) | 327 (423) |
| `tollgate up`, with nothing to start | 278 (331) | 275 (317) |
| Any other client command, most of it Python's start-up | 156 to 208 (244) | 148 to 174 (206) |
| The dashboard's queue, in a new tab | 261 (263) | 257 (292) |
| A change's page, in a new tab | 237 (284) | 217 (260) |
| `POST /v1/changes` | 95 (336) | 212 (224) |
| `POST /v1/changes/ID/promote` | 11 (16) | 12 (18) |
| Any other endpoint | up to 17 (37) | up to 5 (10) |

An approval waits for a push of its pin. Approvals that arrive together share a push: 10,000 of them, 200 at a time,
took 15 s.

## The expected time

`python benchmarks/forecast.py` plays `field` in the simulator on six seeds, under the default policy:

| The range | Held the verdict: mean (worst seed) | Median width | Median time left |
| --- | --- | --- | --- |
| On approval | 99% (95%) | 78 min | 57 min |
| While waiting, once a minute | 96% (94%) | 45 min | 28 min |

Misses come in bunches, when a slow spell begins. In a queue that grows without end, the first ranges are too early.

## The history index

`python benchmarks/history.py` gives these times in milliseconds, as the median (worst) of five. It ran once, with etcd, on a 32-core
AMD EPYC that other work held at a load of about 20. Some 200 ms of each command is Python's start-up.

| What | 10 ended changes | A million, at 350 an hour |
| --- | --- | --- |
| `search` for a ticket, for an author or for page 40,000, and `status --ended` | 191 to 238 (249) | 185 to 233 (255) |
| `search` for a word that is in one title in eight | 213 (249) | 442 (488) |
| `retry` | 259 (306) | 224 (246) |
| `flakes` | 238 (262) | 367 (406) |
| `report` | 207 (239) | 395 (450) |
| `report --days 90` | 216 (266) | 797 (892) |
| The front page, the history or a filter, in a new tab | 94 to 173 (187) | 94 to 113 (138) |
| The page of flakes, or the report, in a new tab | 86 to 94 (105) | 262 to 266 (295) |

Indexing the million from nothing took 163 s and 675 MiB of disk. While it indexes, the leader needs about twice its usual 75 MiB.

## GitHub's quotas

An hour of `field`, with 384 pull requests, played on the stand-in (`python -m benchmarks.github`, at 20 times the speed, on 32 shared cores):

| | For each pull request | At the most |
| --- | --- | --- |
| Pushes | 0.85 | 6 a minute |
| Created items | 1.04 | 384 an hour |
| REST calls | 11.1, of which 6.7 update the check run and 1.7 are free | 44% of the quota |
| GraphQL calls | 4.1 | 17% of the quota |

The pace of pushes adds under half a minute to a wait. Git is also read once every `repo.poll_seconds`.
