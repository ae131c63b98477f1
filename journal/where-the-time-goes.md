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
