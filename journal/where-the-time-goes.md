# Where the time goes

## The question for separate machines

At full size, how much of a change's wait is the gate's rules, and how much is its machinery? The simulator can't say, since its merges and pushes take no time. One machine can't say which role is busy, since all share its cores and its disk.
The smallest layout that answers it has a host for the origin and the load, three for the coordinators and the store, one for the cells, and three for the workers.

## Method

`benchmarks.separate_hosts` plays a day on real processes, with etcd, TLS and fake jobs that declare nothing. `benchmarks.time_spent` then reads its record and the hosts' samples. It cuts each change's wait into phases that add up to it, and puts the time between two endings down to the later one.

The limit is the lab's floor: the wait with unlimited workers, no flakes and no delays, if each defect were known as soon as one run could show it. It keeps the queue's order, and spends no time on proofs.

The hosts were virtual, and their processors may differ by a factor of 2. "Network" is the kernel's time in interrupts. The tunnels between the hosts count as computing. Fake jobs check nothing out and use no processor time, so the workers' hosts show only the gate's own work.

## Before any speed work

This is one whole `field` day at commit efd68fa2: seed 28001, 2,387 approvals, 500,000 files and 3,000 workers, at 30 times its speed. The audit found every promise kept, without the workers' logs.

**The p99 wait was 121 minutes, against a limit of 73, or 1.67 times.** The median was 96 against 50. The simulator gives 121 and 91 for the same day, which is a mild one: six other days had a median p99 of 145.

| Minutes | Half | 90% | 99% | The last | Mean | Mean of the slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| Until a build of the deciding tree is planned | 18.3 | 28.2 | 36.6 | 39.1 | 19.1 | 28.7 |
| Until that starts | 0.2 | 0.4 | 0.6 | 0.9 | 0.2 | 0.2 |
| Until the deciding build starts | 0.0 | 0.0 | 53.2 | 75.7 | 2.3 | 10.5 |
| The deciding build | 37.5 | 38.5 | 39.0 | 40.1 | 35.8 | 34.5 |
| Behind a change that merges | 1.2 | 1.9 | 3.8 | 15.5 | 1.2 | 1.3 |
| **Behind a change that fails** | **35.3** | **52.6** | **62.9** | **92.1** | **33.3** | **46.2** |
| First in the queue, until the verdict | 0.0 | 0.0 | 0.5 | 9.5 | 0.0 | 0.6 |
| The whole wait | 95.5 | 115.2 | 121.1 | 123.1 | 91.9 | 122.0 |
| The limit | 50.3 | 61.8 | 72.7 | 75.4 | 50.6 | |

| The machinery, in real seconds | Half | 90% | 99% | The last |
| --- | --- | --- | --- | --- |
| An acknowledgement | 0.7 | 1.2 | 1.9 | 3.5 |
| A build's plan to its merge | 0.0 | 0.1 | 0.3 | 0.5 |
| Its merge to its start | 0.2 | 0.6 | 1.1 | 1.8 |
| A push | 0.8 | 1.1 | 1.4 | 1.4 |

| Hosts, until 90% of the changes had ended | Computing | Network | Disk | Stolen | Idle | MiB/s sent | Busiest role, cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The leader's, 4 cores | 35% | 1% | 1% | 8% | 55% | 0.6 | The leader, 0.74, of which its own process 0.38 |
| Two standbys', 4 cores each | 21 to 22% | 1 to 2% | 1% | 11 to 24% | 52 to 66% | 0.2 to 0.4 | A store member, 0.51 |
| The cells', 4 cores | 17% | 2% | 0% | 9% | 72% | 1.2 | A cell, 0.21 |
| Three workers', 2 cores each | 20 to 25% | 1% | 0% | 4 to 28% | 46 to 76% | 0.1 | A machine, 0.06 |

Of the workers' busy time, 43% went to chain builds that passed, 31% to scouts, 12% to chain builds that were cancelled or failed, 12% to proofs, and 2% to searches and rebuilds after verdicts.

**Why the last were last: they waited for others.** There is hardly a long tail, with 8 minutes from the 90% to the last. Nearly every change had passed, and then stood behind the proof of another's failure. That is 33 of the mean's 41 minutes over the limit. No host was busy, though the day ran 30 times too fast, and all the machinery's delays add up to a few real seconds.
So the thing to change is how changes wait for each other, and not what the machines do.

## With the verdict first

The second question for separate machines is whether the [verdict that comes first](verdict-first.md) holds at the largest size. On `target` it starts about a dozen builds for each of several hundred suspects, and keeps their proofs going afterwards. One machine [has never played that day to its end](target-on-machines.md), so this takes the smallest layout that did then.

### The largest day

This is one whole `target` day at commit 84cbd575, half way through that work: seed 28002, 13,000 approvals, 2 million files and 20,000 workers on 18 hosts, at 7 times its speed. It has preempted machines, an outage, the loss of a fifth of the machines at once, and the leader's death.
The audit found every promise kept, without the workers' logs. Of 394 early verdicts, 388 were upheld and none overturned. The other six were still pending when I stopped the run, 70 minutes after its last verdict.

**The p99 wait was 166 minutes, against a limit of 100, or 1.66 times.** The median was 130 against 78. The simulator gives 126 and 95 for the same day, so it was wrong by a third.

| Minutes | Half | 90% | 99% | The last | Mean | Mean of the slowest 1% | The simulator's mean |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **Until a build of the deciding tree is planned** | **69.0** | **111.3** | **123.4** | **124.1** | **71.4** | **122.1** | 43.1 |
| Until that starts | 0.1 | 1.2 | 10.5 | 16.6 | 0.8 | 0.7 | 0.0 |
| Until the deciding build starts | 0.0 | 28.7 | 44.6 | 82.6 | 4.2 | 0.0 | 0.7 |
| The deciding build | 37.5 | 38.5 | 39.3 | 75.1 | 35.7 | 35.6 | 35.7 |
| Behind a change that merges | 0.6 | 1.8 | 35.0 | 37.2 | 1.6 | 2.1 | 0.5 |
| Behind a change that fails | 6.0 | 25.6 | 69.9 | 102.3 | 11.7 | 6.0 | 13.8 |
| The whole wait | 129.8 | 156.2 | 166.0 | 166.8 | 125.5 | 166.4 | 93.9 |
| The limit | 77.7 | 92.9 | 100.1 | 101.9 | 77.9 | | |

| The machinery, in real seconds | Half | 90% | 99% | The last |
| --- | --- | --- | --- | --- |
| An acknowledgement | 1.2 | 1.8 | 4.3 | 9.6 |
| A build's plan to its merge | 0.0 | 0.7 | 2.9 | 15.5 |
| Its merge to its start, with any wait for workers or for an outage's end | 0.7 | 7.4 | 88.8 | 145.7 |
| A push | 0.8 | 1.9 | 6.6 | 6.6 |

| Hosts, until 90% of the changes had ended | Computing | Network | Disk | Stolen | Idle | MiB/s sent | Busiest role, cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The coordinators', 6 cores each | 12 to 29% | 1% | 1% | 1 to 4% | 68 to 83% | 0.3 to 2.5 | The leader's own process, at most 0.8 over two minutes |
| Four cells', 3 cores each | 13 to 19% | 1% | 0% | 1 to 3% | 78 to 86% | 2.5 to 3.7 | A cell, 0.14 |
| Ten workers', 2 cores each | 18 to 21% | 1% | 0% | 0 to 1% | 77 to 81% | 0.1 | A machine, 0.05 |

The workers themselves were the scarce thing. Nearly all were busy from about minute 140 to 225. Of their time, 28% went to scouts, 24% to chain builds that failed, 18% to those that passed, 17% to controls and later proofs, and 12% to chain builds that were cancelled.
A new leader was elected 2.1 s after the last one's last record. It planned its first build after 4 s, and started one after 13 s.

**Why the last were last: faults at the front, and then a full pool.** The queue stood still for over ten minutes eight times. I traced three of those.

| Minutes | The first change was | What was done afterwards |
| --- | --- | --- |
| 99 to 111 | A suspect, of whose three first controls one flaked and one straggled | [More first controls](large-days.md) when hundreds wait |
| 118 to 162 | A suspect with ten named failures. The outage failed one of its controls, which went unexcused, and so vetoed the short rule. | [Excuses reach further back](outages.md). The simulator's outage struck every machine at one instant, which had hidden this. |
| 162 to 187 | A hang that lost four of its ten builds with their machines, and so needed a second hour | More spares for a hang |

Meanwhile the queue grew to 10,000. I did not trace the longest later stall, from minute 188 to 225, which ended with a landing. The day was [played again](#the-largest-day-again) after those three changes.

### The ordinary day again

This is the first day again, on the same layout, at commit f5c2278d. The audit found no breach, and all 72 early verdicts were upheld.

**The p99 wait fell from 121 minutes to 86, against the limit of 73, or 1.18 times.** The median fell from 96 to 60, against 50. Both took 2.3 runs a change, where the earlier figure is the simulator's. The simulator gives 74 and 57 for this day, so the real p99 is 1.16 times its own, and misses the aim of 1.1.

| Minutes | Half | 90% | 99% | The last | Mean | Mean of the slowest 1% | The mean before |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Until a build of the deciding tree is planned | 19.2 | 29.2 | 36.9 | 38.5 | 19.7 | 26.8 | 19.1 |
| Until that starts | 0.2 | 0.4 | 0.5 | 0.7 | 0.2 | 0.2 | 0.2 |
| Until the deciding build starts | 0.0 | 0.0 | 0.1 | 49.7 | 0.1 | 2.1 | 2.3 |
| The deciding build | 37.5 | 38.4 | 38.7 | 39.7 | 35.8 | 35.8 | 35.8 |
| Behind a change that merges | 0.9 | 3.3 | 28.4 | 39.0 | 2.0 | 0.9 | 1.2 |
| **Behind a change that fails** | **1.2** | **5.5** | **29.4** | **46.2** | **2.8** | **20.3** | **33.3** |
| First in the queue, until the verdict | 0.0 | 0.0 | 0.9 | 37.9 | 0.1 | 0.8 | 0.0 |
| The whole wait | 59.7 | 71.5 | 85.7 | 87.9 | 60.7 | 86.9 | 91.9 |
| The limit | 50.3 | 61.8 | 72.7 | 75.4 | 50.6 | | |

The machinery's delays are as before: 0.9 s for the median acknowledgement and 2.6 s for the slowest 1%, and at most 1.8 s for a merge, a start or a push. The hosts computed for 17 to 33% of the time, and spent 1 to 2% on the network and up to 2% on disk. Other tenants stole 3 to 40%.

**Why the last were last: they waited for others, but now only a few do.** The long tail is 16 minutes. The queue stood still for over half an hour twice: behind the day's fifth change, and behind one suspect that had its full proof first. I did not trace either further.

## The largest day again

The third question for separate machines is whether the three changes above end the stalls of `target`, and what then separates the machines' day from the simulator's. It takes the same layout as before, with a core less for each host of cells, and a new seed.

This is `target` at commit 47b17c51, seed 38001, at 7 times its speed. I stopped it at minute 309, with 175 of its 13,000 changes still queued, so the figures leave those out. They had then waited about two hours. The audit found every promise kept, without the workers' logs.
Of 443 early verdicts, 105 had been upheld, and none overturned. From minute 170 to 190 I read the record through the API, which was extra work for the coordinators.

**The p99 wait was 151 minutes, against a limit of 101, or 1.50 times.** The median was 124 against 72. The simulator gives 119 and 101, so the real p99 is 1.27 times its own. The other seed had given 1.66 and 1.32.

| Minutes | Half | 90% | 99% | The last | Mean | Mean of the slowest 1% | The simulator's mean |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **Until a build of the deciding tree is planned** | **77.7** | **93.4** | **105.5** | **108.1** | **78.5** | **105.7** | 48.7 |
| Until that starts | 0.1 | 1.1 | 3.5 | 3.6 | 0.4 | 0.1 | 0.0 |
| Until the deciding build starts | 0.0 | 0.0 | 5.6 | 22.3 | 0.2 | 0.0 | 0.1 |
| The deciding build | 37.4 | 38.5 | 38.8 | 58.4 | 35.6 | 36.8 | 35.4 |
| Behind a change that merges | 0.8 | 1.6 | 27.2 | 40.3 | 1.4 | 1.7 | 0.6 |
| Behind a change that fails | 6.7 | 21.3 | 41.8 | 58.0 | 8.8 | 7.6 | 12.2 |
| The whole wait | 124.0 | 141.7 | 151.4 | 152.3 | 124.9 | 151.9 | 97.0 |
| The limit | 72.2 | 87.9 | 100.7 | 102.6 | 74.3 | | |

| The machinery, in real seconds | Half | 90% | 99% | The last |
| --- | --- | --- | --- | --- |
| An acknowledgement | 1.0 | 2.2 | 3.7 | 7.2 |
| A build's plan to its merge | 0.0 | 0.8 | 6.8 | 35.9 |
| Its merge to its start, with any wait for workers | 0.4 | 3.8 | 21.5 | 44.6 |
| A push | 0.8 | 1.8 | 3.0 | 4.6 |

| Hosts, until 90% of the changes had ended | Computing | Network | Disk | Stolen | Idle | MiB/s sent | Busiest role, cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The coordinators', 6 cores each | 15 to 28% | 1% | 0% | 3 to 7% | 63 to 81% | 0.9 to 3.3 | The second leader, 0.97, of which its own process 0.49 |
| Four cells', 2 cores each | 21 to 32% | 2% | 0% | 1 to 5% | 62 to 76% | 3.8 to 5.6 | A cell, 0.17 |
| Ten workers', 2 cores each | 20 to 24% | 1% | 0% | 1 to 16% | 60 to 79% | 0.1 | A machine, 0.06 |

Of the workers' busy time, 33% went to scouts, 18% to controls, 17% each to chain builds that passed and that failed, and 12% to those that were cancelled. A new leader was elected 2.2 s after the last one's last record, and started its first build 5.6 s later.

**Why the last were last: the whole chain was built again.** None of the three earlier causes stood behind the two long stalls.

| Minutes | What happened |
| --- | --- |
| 95 to 129 | Change 515 was withdrawn at minute 94, when only one suspect was left ahead of it. Every tree behind it held it, so all had to run again. |
| 197 to 225 | The policy had twice expected change 6276 to fail, and had cancelled the builds that held it. It then changed its mind, and also about change 6284. |

The first shows how a delay feeds itself. The longer changes stay, the more of them are withdrawn after they have been built on, and each of those costs all behind it a run. In a full pool that run is not won back.
The full pool also put off the later proofs: 2,363 of their 4,698 builds were cancelled. A pending verdict could so stay pending for over three hours.

**A wrong guess: that the machinery's delays, made seven times as long by the day's speed, explain the gap.** I played the same seed in the simulator with delays.

| Delays, in the day's seconds: checkout, push, read, failover | Median | p99 |
| --- | --- | --- |
| 0, 0, 0, 3 | 101 | 119 |
| 1, 0, 0, 3 | 102 | 120 |
| 4, 6, 2, 30, and 0.02 for each merge | 100 | 121 |
| 7, 10, 2, 60, and 0.02 for each merge | 104 | 127 |

So they explain at most 8 of the 32 minutes. I have not found what explains the rest, and two plays can't tell a cause from bad luck.

## What stands in the way

- **On an ordinary day, finding the line.** A change waits 20 minutes on average before its deciding tree is known, where the floor waits about 14. The rest is the run itself.
- **Any doubt costs a full proof,** which takes three runs. One flaked control is enough if the job [names no tests](nameless-failures.md), and one such suspect can set a day's p99.
- **On the largest day, lost machines and a full pool.** See [large days](large-days.md#what-stands-in-the-way).
- **The simulator is kinder than machines are,** by 16%, 32% and 27% of the p99 on these three days. Each is one play, and one veto moves a day that much, so I can't say how much of that is chance.

## The final code beside 0.6.0, on real processes

`python benchmarks/real_day.py field --seed 43001 --minutes 90 --speed 60` ran three times on each commit, alternately, on a quiet machine of 32 cores. Each lab had its own default, so 0.6.0's job declared `runs_all_tests`, and 0.7.0's declared nothing. The floor's median and p99 are 48 and 62 minutes.

| | 5a053da7 | d084c6a5 |
| --- | --- | --- |
| Median wait, minutes | 81.6, 81.1, 81.0 | 54.9, 55.0, 55.8 |
| p99 wait | 114.7, 130.2, 128.6 | 69.3, 70.2, 71.1 |
| The simulator's median and p99 | 78.2, 120.5 | 53.7, 68.0 |
| Runs per change | 2.34, 2.39, 2.39 | 2.31, 2.28, 2.30 |
| Median acknowledgement, real seconds | 0.41, 0.39, 0.38 | 0.46, 0.40, 0.49 |

Every run merged 398 changes and failed 14, with no violation. The real p99 is 1.02 to 1.04 times the simulated one. This is the first 90 minutes of one day, so the repeats show only the noise of timing. The baseline, 918730a, was not played.
