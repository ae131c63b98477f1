# Killing a job, whatever happens to its worker

**Partly superseded** by [signals](signals.md) and [sealed-jobs](sealed-jobs.md). The reaper still kills a job this way. It no longer answers the job's calls, or [traces it](bugs/168-status-0-after-a-signal.md) as it did in 0.6.0.

## The problem

A job must not outlive its build or its worker, even when the worker gets SIGKILL or SIGSTOP and so runs no code.
Test suites start daemons that leave their process group.

## Options

Only the last was built. The others were ruled out by what they can't do.

| option | why not |
| --- | --- |
| Kill the process group | Misses anything that called `setsid`, and needs a live worker. |
| `PR_SET_PDEATHSIG` | Reaches only the shell, and does nothing for a frozen worker. |
| A cgroup or a PID namespace | Needs privileges or delegation that many CI machines and containers lack. |
| A keeper process | Chosen. It costs one bare Python interpreter for each worker. |

The keeper is a subreaper, so orphans become its children. It kills them all when a socket to the worker closes,
or stays silent for a lease. Its answer tells a failed job from an interrupted one, so a job that was cut short
is lost and never failed.

If the keeper itself is killed, the worker finds the job's processes by a variable in their environment. If both
are killed, that search happens before the worker's next checkout, and the job runs on until then. A process that
also clears its environment escapes it.

The keeper is now called the reaper. An [isolated](isolation.md) job also has a PID namespace, which closes that last gap. The
reaper stays, since a namespace does nothing for a frozen worker, and isolation can be turned off.

## Finishing a shard on SIGTERM

An autoscaler sends SIGTERM, which lost the running build. Finishing the shard is the default and not an option, because every
supervisor already has a grace period that bounds it. A second SIGTERM does not force a stop: a signal to the process group
reaches each node twice, once directly and once through the supervisor. SIGINT does. A draining node never reports itself free,
so the leader needs no new state.

## One keeper for many jobs

A storm of 1,184 real jobs missed its 5 s. Git was the suspect, but about half of a shard's CPU time went to starting and ending the
keeper's interpreter. So a keeper now waits for the next job, once it has no child left. One that dies or does not answer is replaced.

| 100 shards of 400 files, three alternating runs | a keeper for each shard | reused |
| --- | --- | --- |
| From a ready checkout to the job's first output | 21-22 ms | 1.8-1.9 ms |
| From the cancellation to no process left | 10-11 ms | 1.3-1.8 ms |
| CPU time of a shard, with its checkout | 50-52 ms | 23-25 ms |

In the storm on 32 cores, the workers were free in 0.13-0.14 s, against 0.63-1.05 s. Forking the worker instead was not built: it has threads, and
holds the token.

## A grace before SIGKILL

SIGKILL alone [left locks behind](bugs/119-no-sigterm.md). These ways to send SIGTERM first were weighed, and the last was built:

| option | why not |
| --- | --- |
| Signal the job's shell, or its process group | Misses whatever runs under `setsid`, such as a database. |
| Signal each process that a scan of `/proc` finds | A storm would scan the machine once for each job. A fork during the scan is missed, and a trap's own `rmdir` may be hit. |
| Walk the reaper's descendants once, signal their groups, and wait until those are empty | Chosen. |

A signal alone is not enough. The job's top shell dies at once, and with it the sandbox, whose end kills the script that is still clearing up. Freezing the sandbox's first process would prevent that,
but then nobody reaps orphans, and a trap that waits for a daemon never ends. So that process traps SIGURG, which bubblewrap ignores, and lingers.
The reaper also goes on answering the job's calls to `bind` and `connect`, and holds its output open in case the worker has died. Tests that fail during the grace are not reported.

| Cancelling 100 isolated jobs in one process, three alternating runs on 7 busy cores | 0.4.0 | now |
| --- | --- | --- |
| They end on SIGTERM | 0.43-0.53 s | 0.49-0.63 s |
| They ignore it | 0.41-0.50 s | 3.50-3.52 s |

The grace is 3 s, so that even the second kind of storm frees its workers within the target of 5 s. The daemons of a job that ends by itself get none, since that would slow every pass.
