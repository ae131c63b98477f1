# What real machines showed

**Superseded** by [where-the-time-goes](where-the-time-goes.md). These figures are of the policies up to 0.3.0. [Performance](../docs/performance.md) has today's.

This page has four parts: [the first `scouted`](#the-first-scouted), [the redesigned one](#the-redesigned-scouted) on untidy days,
[the rebuilt one](#the-rebuilt-scouted-with-real-jobs-and-faults) with real jobs and faults, and [that check repeated](#the-independent-check-twice-more) after its fixes.

## The first `scouted`

Loopback runs were clean long before separate machines were. All runs played `peak` at 60 times its speed on 3,000 worker nodes,
with etcd and TLS. Every finished run had 0 violations: these were losses of time.

| run | machines | faults | result |
| --- | --- | --- | --- |
| 1 | 16 | Power losses, partitions (one-way too), a replaced machine, a clock jump | Stopped at minute 384 with 1,150 of 2,010 still queued. |
| 2 | 16 | The same | Finished, with a p99 of 248 minutes and 1,357 builds lost. For two real minutes only about 380 workers were live. |
| 3 | 16 | None | p99 71. Acknowledgement p99 1.10 s. |
| 4, 5 | 256 | None, then those of `peak-faults` | On 40,000 files: p99 76 and 87. Later runs are [below](#the-figures-of-the-first-release). |

### Run 1: merges are not free

The simulator charged nothing for a merge, and the first `scouted` asked for 29 a change. The leader fell behind, the queue
grew, and scouts grew with it. Three things changed together, so their shares are not known: the policy asks for about 14
([scouted.md](scouted.md)), scouts are merged beside the chain by four processes, and planning rests.

That last one: each finished merge was an event, each event caused a planning pass, and the next merge waited behind it. Planning
rested only as long as it had run. It now rests four times as long, 0.2 s at most, and records and effects go out meanwhile.

### Run 2: a long backlog stalled the cells

After all three gate machines lost power, 3,000 workers dialled at once. One cell then refused even its own machine's leader for
minutes. We first suspected the quarantine of machines. To reproduce it we killed all cells and started one:

| listen backlog | live workers |
| --- | --- |
| 4,096 | 389 after 11 s, and still 389 after 44 s. The backlog was full and the cell at 100% of a core. |
| 64 | 931 after 10 s, 2,034 after 21 s, all 3,000 after 41 s. |

A dial gives up after 2 s. In a long backlog every connection is older than that when its turn comes, so the cell spent
itself on TLS handshakes with callers who had left, and they dialled again. With a short one the kernel drops the excess, and
whoever is accepted is still there. This is one cell at six times its intended load. Longer back-off in the workers would
also have ended it, but slows every ordinary reconnection. It was not built.

### Run 3: an acknowledgement waited for two pushes

Admission was one loop: fetch, inspect, pin. An approval waited for the batch ahead, then did all three. Fetching now runs
ahead, during the last batch's pin. Run 4 had a p99 of 0.56 s, but its origin also had twice the cores, so the gain from
this change alone is not known.

### A leader that is cut off from only some things

A leader that keeps the store but loses the origin or all cells would have paused the gate for as long as the cut lasted.
Resigning on a timer would change leaders again and again whenever the origin is down for everyone. So it asks the standbys
whether they reach both, and resigns only for one that does.

The first version waited for git to report an error. The independent check then cut a leader off silently, and for the 13 s of the
cut nothing happened, since git's timeout is 60 s. A talk with the origin that lasts 5 s now counts as trouble too. With a 30 s cut,
the leader made way 11 to 14 s after it began.

### The collector, which no simulation ran

With 10,000 queued, the simulator's longest planning step was 51 ms. A real leader on `tenfold` reported 452 ms. The benchmark turns
Python's garbage collector off, and a callback on a real leader showed why that mattered: each full collection took 0.3 to 0.4 s, and
freed under 700 objects. Without the collector's share, no step there took over 45 ms of processor time.

| option | outcome |
| --- | --- |
| No collector | An ended term and failed requests are cycles, and would never be freed. |
| **Young collections as usual, and a full one every ten minutes** | The longest step was 80 ms with 10,434 queued. The pause is still there, but rare. |

While that backlog drained, 31 steps took 100 to 156 ms, in blame and in `measure_exposure`, which is one stage however many builds there
are. That was left.

### `tenfold`, run by run

Each was at 10 times, on 12 cores of one machine. Three later ones are [below](#the-figures-of-the-first-release).

| code | result | what it showed |
| --- | --- | --- |
| Before any of this | Stopped at minute 117, with 1,130 of 6,790 ended. The leader took 2.8 cores. | Three pairs in unrelated projects came in the first 50 minutes, and each cost a run. I took that for a collapse, and stopped too soon to know. |
| Merges in memory ([merges.md](merges.md)), grouped pins ([pins.md](pins.md)) | Finished: p99 108 minutes, 0.87 core, acknowledgement p99 5.4 s | The sweep deleted pins' tags. One scout outlived the queue, and its 4 workers counted as leaked. Both are fixed. |
| Cheaper pushes, planning in stages ([scouted-at-scale.md](scouted-at-scale.md)) | Finished: p99 100 minutes, 0.52 core, acknowledgement p99 1.2 s | |

Of those three later runs, the first two came before the change to the collector, and before the review's fixes to lost objects and to
pruning. So did the runs on 257 machines.

### The figures of the first release

`git show 693b42d:docs/performance.md` has them all, with their methods. These are the main ones, and every miss.

| what | target | measured |
| --- | --- | --- |
| `peak` on 257 machines: p99 against the simulator's | within 10% | 72.5 against 73.1 minutes |
| `peak-faults` on 257 machines: p99, failover | 120 minutes, 5 s | 89.0 minutes, 2.1 s |
| A 300-deep storm: workers free, replacements running | 2 s, 5 s | 0.08 s and 0.59 s. With real jobs 0.14 s and 2.3 s. |
| Cold start of 3,000 workers on 500,000 files | no failed fetch | 11 s, and no build lost |
| Acknowledgement p99 at 60 times peak | 1 s | 0.61 s, and 0.86 s on one machine |
| Last pass to main p99 | 1 s | 0.58 s. On one machine **1.27 s**, and **1.37 s** after a storm. |
| `tenfold` at 10 times, three runs: p99 | | 114, 96 and 78 minutes |
| The same: the leader with its git | one core, 2 GB | 0.69 core on average, **1.8 over the busiest 5 s**; 1,626 MiB |
| Longest planning step, 10,000 queued | 100 ms | 53 ms. On 30,000 workers 80 ms, and **156 ms** as that backlog drained. |
| A million ended changes: start-up, memory, look-up | within 2 times a new gate | Medians within 1.4 times. **The look-up's p99 was 3.1 times.** |

## The redesigned `scouted`

The first policy had collapsed on its first real cluster, so the new one was played there before it was tuned any further. Seven independent gates
ran at once, on 225 machines, and did so twice. [Another entry](measurements-0.2.0.md#on-separate-machines) has the layout and all of the second round.
A cut of 40 minutes of `field` went first, on 19 machines: p99 75.8 against the simulator's 77.4. Every run had 0 violations and failed no good change.

| p99, minutes | floor | 686d849: real | simulated | 4664d06: real | simulated |
| --- | --- | --- | --- | --- | --- |
| `field`, seed 1 | 69.0 | 74.4 | 88.4 | 75.3 | 74.4 |
| seed 2 | 83.2 | 85.5 | 84.6 | 85.5 | 84.6 |
| seed 3 | 67.3 | 96.8 | 108.6 | 108.2 | 95.2 |
| `real-going`, seed 1 | 87.2 | 90.2 | 88.4 | 90.5 | 103.4 |
| seed 2 | 82.8 | 88.6 | 84.2 | 85.5 | 84.2 |
| seed 3 | 80.4 | 84.2 | 81.8 | 84.1 | 90.7 |
| `field-faults` on 111 machines, seed 1 | 69.0 | 79.7 | 90.3 | | 81.0 |
| seed 3 | 67.3 | | 90.9 | 121.4 | 91.2 |

| target | result |
| --- | --- |
| `field` and `real-going`: the median p99 within 10% of the simulator's | Met in both rounds: -3% and +5%, then +1% and -6%. |
| `field-faults` on 100 machines or more: p99 within 1.4 of the floor | Met on seed 1, at 1.15. **Missed on seed 3, at 1.80.** Seed 2 was not run. |

Seed 3 was chosen for the second round because it was the simulator's worst. On seed 1, the longest failover was 2.2 s, the acknowledgement's p99
7.8 s, and 71 builds were lost. Machines lost power or were partitioned, and the other faults were signals to processes, at the workload's times.
In nine of the runs, a sampling profiler read the leader for 200 s without stopping it.

It did not collapse. By the profile, planning was about an eighth of the samples in the leader's loop, and merging a twelfth, at 15 to 55 merges a change. The median wait was 0 to 4.5 minutes
above the simulator's without faults, and 2 and 7 with them. About one minute of that is plain: 0.45 s to acknowledge, 0.15 s to start a build and 0.35 s to push.
At a day's true speed that is one second, so it was left alone.

### Seed 3: the chain flaps

Both bad runs have their worst waits among the approvals of minutes 180 to 220, and the record shows why. In the spike, at minute 187, come two changes in
unrelated projects that fail only together. In the run with faults, scouts fail on that test from minute 204. From 225 to 256, blame moves among their neighbours from
one pass to the next. A move cuts up to 700 builds, and many of those have run for under a minute. A second change, which needs one just ahead of it, is wrongly
expected to fail until its own build passes at minute 291.

Without faults, that seed had 4,680 cancelled chain builds at 686d849, and 9,261 at 4664d06. The other `field` seeds had 3,100 to 4,800. With faults, the
10 s without a quorum fell at minute 210, which kept results and approvals back just as the pair was being sought.

The gap to the simulator is mostly the draw. I kept each day's approvals and changed only the seed in its header, which draws the flakes and run times:

| simulated p99 over such draws | least | median | most | real |
| --- | --- | --- | --- | --- |
| `field`, seed 3, 12 draws | 79 | 86 | 104 | 108 |
| `field-faults`, seed 3, 12 draws | 79 | 98 | 130 | 121 |
| The reduced `field-faults` under `wide` of [one-simulator.md](one-simulator.md), 30 draws | 65 | 71 | 153 | 146 |

So the last row's gap, 146 against 69, needs no other cause. The first two real runs both lie at the bad end, though. A cut is free in the simulator, and costs a real leader
merges and a new pack. That may add to it, but two runs can't show it.

A leader that lands pays one push for the changes between any two rejections, since a change is failed only on exactly what has landed. After a hold-up, ten rejections
in a row took 4.5 s. That is the price of the third promise, and was left.

### The leader's stalls

Answers to `/healthz` took up to 170 ms without faults, though no planning step took over 80 ms. The slow ones came with bursts of merges, and the profile's long
busy stretches were mostly in the merge lanes. Each of six lanes gets its own 10 ms in every pass of the event loop, and a request needs several passes.

I tried one slice a pass, shared by all lanes. The first 55 minutes of `field-thaw`, seed 3, were played alternately at 60 times on one machine, whose 32 cores
other work held at a load of 40 to 100. A probe counted the leader's processor time over three passes of its loop, so that this figure does not depend on that load.

| | times over 50 ms | longest, ms | wait p50, minutes | p99 |
| --- | --- | --- | --- | --- |
| A slice for each lane, at 18a8201 | 33, 44, 35 | 117, 121, 126 | lost, 82.9, 80.5 | lost, 97.4, 85.9 |
| One slice for all | 17, 8, 1 | 89, 105, 73 | 87.7, 87.0, 83.0 | 105.7, 93.3, 90.2 |

The stalls fell, but the median wait was longer in every run. That may be the load, or it may be slower merging, and it was not measured on a quiet machine.
A stall of 0.2 s harms nothing, so the change was not kept. The first run's waits were lost when `bench` failed to remove its folder.

### The leader's memory

The leader's own heap grew from 130 to between 280 and 390 MB over a day, and had not clearly levelled off. I suspected the caches. At minute 300 of a local run, a walk over
them and the policy's evidence found 32 MB, libgit2's cache held 21 MB, and a full collection freed nothing. The rest was not traced.

### Ports in the kernel's range

`bench` would not start on one of those machines, twice: a cell's port was in use. Local clusters took their ports from 10,000 to 32,000, on the
assumption that the kernel's range for outgoing connections begins at 32,768. There it began at 16,384, and the workers dial while the cells are still starting.
In a private network with such a range it took a narrow one, of 400 ports, to fail on a faster machine: twice in two starts. Ports outside the kernel's range
are now taken first, and both starts succeeded.

## The rebuilt `scouted`, with real jobs and faults

These were the first runs of 0.3.0 on separate machines, at a39660f, with etcd and TLS. One machine of 8 cores held the origin and the load. Three of 4 cores each had a
coordinator, a store member and two cells, and four of 8 cores had the workers. They were virtual, on a tunnelled network, with processors that differ by up to a factor of 2.
Each run was made once.

### The independent check: no wrong verdict, but the queue crawled

[The recorder](../verification/README.md) sent 1,350 changes in 420 s (seed 3101, 3 a second) to 1,502 workers, with isolated shell jobs of 4 shards and 30 s. It then
waited for 720 s. Twelve faults struck, each with 110 to 1,094 changes queued, and there were five leaders' terms.

| fault | longest time in which no request about a change succeeded |
| --- | --- |
| A killed leader, with three replies of the origin lost | 2.6 s |
| A leader frozen for 10 s | 2.7 s |
| The leader's machine unable to send for 15 s | 2.9 s |
| No quorum for 22 s | 22.6 s |
| Power lost on all three gate machines, which were started 5 s later | 9.8 s |
| A standby's machine cut off, frozen or emptied. Workers without power, frozen, or too few. Damaged caches. | Under 1.5 s |

Of the 48 checks, 44 held, among them all those of trees, order, verdicts, void builds, isolation and pauses.

| check that failed | what it found |
| --- | --- |
| `no_crawl` | **In the slowest six calm runs 12 changes ended, where the limit is 281.** |
| `never_lost`, `pins` | 675 changes were still queued at the end, and so still pinned. None was missing. |
| `stalls_show` | The checker's error. It gave a change 137 s at the front, but had read it 66 times in second place during 38 s of those, behind a promoted change. |

The gate planned 31,002 builds. Of its chain builds it cancelled 19,682, and 212 passed. The worst stretch came four minutes after the last fault. Change 356 was broken, and its
test named itself in about a hundred builds. A build up to 348 had passed, and one up to 356 had failed that test. Still the policy left out 365, 366, 367 and 374 in turn,
which were good. Each move cut 100 to 270 builds, and the changes ahead of 356 landed one in each run.

The likely cause is that the policy takes a checkout for a silent test. It counts a shard's silence from the build's start, but a failure's time from the job's start.
The jobs' own reports show how far apart those were:

| seconds from a build's start to its job's | median | 90th percentile | longest |
| --- | --- | --- | --- |
| First minute | 0.7 | 2.0 | 4 |
| Each minute after the last fault | 4.2 to 5.6 | 11 to 19 | 69 |

So builds that held change 356 ran for 43 s without its failure, which shows at about 26 s, and looked like its alibis. In 14 of one batch of 37 scouts, that shard's job never began.
Each wrong move then asked for hundreds of checkouts, which made the next ones slower: the worker machines had loads of 160 to 255, while the leader used 0.4 core.
The simulator can't show this, since its checkouts are free. The run is harsher than a real day, as 5 s of a 30 s job would be 6 minutes of a 35-minute one. The cause was read
from the record and the code, and not proven by a second run.

The record showed three more losses of time:

- A broken change was a suspect when a push turned main red. After the fix it was back in the chain for three runs, though its own builds kept failing one named test.
- One change with a missing submodule cost 1,260 lost builds in about two minutes. All but 28 were scouts.
- Those losses made the gate avoid a healthy machine, with 31% of the workers, although every machine had them.

### `hard`, seed 1: the verdicts were the bottleneck

This day has many breaks, a flake storm, and 45 minutes without any worker, for which the worker machines lost power. It was played at 60 times its speed on 3,000 workers with fake jobs.

| | merged, failed, withdrawn | wait p50, minutes | p99 |
| --- | --- | --- | --- |
| Simulated | 1,789, 253, 58 | 127.5 | 197.3 |
| Real | 1,789, 253, 58 | **226** | **284** |

The real figures are worked out from the gate's own record. The machines were given back while `bench` still waited for the last searches for partners, so **the run was not audited**.

From minute 240 on, no verdict waited for a build. While over 1,000 changes were queued and planning went on, a landing or a rejection took about 2.5 s, of which a push was about 1 s.
The leader's machine then had a load of 7 on its 4 cores. Near the end each took 0.35 s. They come one after another, and at this speed each second counts as a minute, where the
simulator charges nothing. At a day's true speed the same steps would cost seconds. Where the rest of the 2.5 s goes was not traced.

## The independent check, twice more

The same seed, load, limits and twelve faults were played after each of two fixes, on eight virtual machines of 8 cores, with a tunnelled network and processors that differ by up to a factor of 2.
The gate's machines had twice the cores of the first run's. Faults struck the three of them one after another, so their loss of power was spread over 7 s in the second run and 2 s in the third.
The gate's events were also read while those two ran. Each run was made once, and none passed every check.

| | a39660f | 1254ee5: workers report slow starts | 4d16162: a shard that names one failure is no alibi |
| --- | --- | --- | --- |
| Checks that held, of 48 | 44 | 45 | 47 |
| Those that failed | See above | `no_crawl`, `never_lost`, `pins` | **`one_flake`** |
| Ended in the slowest six calm runs, where the limit is 281 | **12** | **61** | 439 |
| Still queued at the end, of 1,350 | **675** | **453** | 0. The last one landed at 961 s, of 1,140 allowed. |
| Builds planned | 31,002 | 22,420 | 18,006 |
| Chain builds cancelled, and passed | 19,682 and 212 | 13,930 and 300 | 10,054 and 656 |
| Leaders' terms | 5 | 7 | 4 |

Each fault struck with over 100 changes queued, and the origin lost three replies in each run. A killed or frozen leader kept requests about changes from succeeding for 2.2 to 2.9 s, the lost quorum for 23 s,
and the loss of power for 12 s. In the second run, the two-way partition and the frozen machine also changed the leader, in about 3 s. The audit was run only on the third, and found all five promises kept.

### The second run: one failure hid another

Change 62 was broken, and stayed at or next to the front from 141 s to 560 s. By 400 s, eight builds of exactly main plus that change had failed its test. Faults, promotes and outside pushes voided some.
Others had no control, because blame kept clearing the change, which cancelled its controls. Change 354 then held the queue up after the last fault.

The check's job names one failed test in a shard, the last by path, and runs on to its end. So each build with a second break in that shard was an alibi for the first. To test that, I replayed the gate's record through blame,
with and without such builds:

| change | as recorded | without those builds |
| --- | --- | --- |
| 62 | Its chance fell from 1.0 to 0.0 at 253, 341, 359 and 428 s, each within 3 s of a real cut of the chain. Blame moved to a change that had already landed. | 1.0 throughout |
| 354 | 0.0 throughout | 1.0 throughout |

[Another entry](slow-starts.md#a-job-that-names-one-failure) has the fix. The job was left as it is, since one failure can hide another in a real suite too.

Two of my guesses were wrong. The replay first showed a promote wiping out the evidence, but only because I had not made the policy anew there, as the gate does. I also took hidden failures for the cause of the first run's crawl.
A replay of that record blames the wrong change with or without those builds.

### The third run: a verdict cited a flake

Change 986 was broken, and two builds of it ran on the same tree. Build 14232 ended on a flake in another shard, before the broken test was reached. Build 14233 failed the broken test.
The change was rightly failed, but its verdict names build 14232 and the test `flaky`, and never the test that it broke. The core takes the oldest failure that has a passing control, whichever one convinced the policy.
`one_flake` calls the change good, which is wrong, but what it found is real, so the check was not changed.

The queue kept up, but not cheaply. Blame still moved among good changes some way down the queue, and each move cut up to about 200 builds. Over four in five chain builds were cancelled.

### What these runs did not check

No time was left for a restore under load, squash, a selective job, outages of the test system, two gates or a rolling upgrade on separate machines. These runs also had no LFS content, and their fixed timeout leaves out the slow change and the learnt limit for hangs.

I compared the checks with the design's promises, the README and [the promises page](../docs/promises.md). [The check's own list](../verification/README.md#promised-and-not-checked-here) has most of the gaps. These are not on it:

- That every verdict stays on the git host for good. Only a restore reads some of them back.
- That a withdrawal is acknowledged only once the origin has it. Only a restore that follows one would show a breach.
- That a verdict names the test that the change broke. `one_flake` found the case above only because the cited build had no real failure.
- That a promote and its author are on record. The check reads no events.
- A job that names several failures in one shard. The check's job never does, so it can't show how blame behaves once it trusts a job to name them all.
