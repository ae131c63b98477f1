# A job that is not sealed runs alone on its host

**Problem.** In 0.6.0 a job that needed the machine waited for it inside its worker, and the leader took it for running. An independent, model-run tester saw `status` show seven busy workers while one job ran. The first change could wait behind a hung build, since the leader had no reason to cancel one. On a large machine a verdict took about 26 runs, because a ladder's builds took turns too.

**Decision.** There are two parts, and only the first is needed for a right answer.

1. Every job takes one lock of its host: a sealed job shares it, and any other takes it alone (`sandbox/host_lock.py`).
2. The leader counts such a host as one worker, and the others there as spare (`pool/hosts.py`). The policy, the first change's right of way, `status` and `report` then need no special case.

## What is a host?

A machine's name can't say. `up` lists one host as four machines, and two installations may share one. So the lock is on the root folder, and workers report which lock they use.

| Place for the lock | Why not, by reasoning |
| --- | --- |
| The account's temporary folder, as in 0.6.0 | Another account, another `TMPDIR` or `PrivateTmp` each got a lock of their own. |
| A file in `/run/lock` or `/dev/shm` | The first is closed to ordinary accounts on some systems. A job or a logout can empty the second. |
| **Bytes of the root folder** | Chosen. Everyone can open it, and nobody can delete it. |

A folder can't be opened for writing, which an exclusive lock on bytes needs. So each job sets a shared lock and then asks whether a rival has one. The cost is that two gates' tests on one host now wait for each other. `TOLLGATE_HOST_LOCK` names another lock, and the test suite gives each test its own.

## A build with several shards

| Option | Result |
| --- | --- |
| Always one host for each shard | A user with one machine and two jobs could never build. |
| A build's shards share the host at once | They would meet at fixed ports, which is what the rule is to prevent. |
| Pack each build on one host, in turn | The same throughput as spreading, with as many times the wait as there are shards. |
| **One shard on each host, and turns only if hosts are too few** | Chosen. |

Hosts get further seats only until one build fits, with its labels. So shards that take turns all belong to one build's worth of workers, and the pool is still as small as it really is. Shards that wait for each other work when they are sealed or have a host each. Otherwise `up`, `check` and `status` say that they can't.

**Cost.** A host has one seat if any job that it could run is not sealed, so that gate's sealed jobs lose their neighbours there too. Splitting the hosts by role was considered, and not built: a label does the same, and the operator knows which hosts have the engine.

## Several gates

A worker reports when its shard has the host. Other gates then place nothing there, and their pool's size does not change. A job that is not sealed starts as soon as its seat is free, and waits at the lock for the jobs that already run. Waiting for an empty host would starve it. Its leader shows it as preparing, and can't cancel the other gate's job, so it may wait one run. Another installation is known to the lock alone.

## The upgrade

A lock in `/tmp` or the home kept jobs apart until now, and sealing would end that in silence. So the first leader of this release marks a state that an earlier one has led, and each election records whether all of its jobs say `sealed`. Until one does, the gate builds nothing. The mark is in the record, so it outlasts failovers and comes back with an old backup. `sealed = true` is left out of the job's digest, so saying it voids no pass.

A new gate that takes over the branch of an old one has no such record. It gets the default, and the advice that `init`, `up` and `check` print.
