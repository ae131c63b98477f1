# What an operator and a developer type

Figures are from a 32-core machine under a load average of 45 to 70, so they compare with each other and little else.

## A client command is mostly Python starting

With 10 changes queued, a read of the API took 2 to 24 ms and a command about 600. `python -X importtime` put 115 of
215 ms of imports in aiohttp, 43 of them in the one module that builds its default TLS contexts.

| option | result |
| --- | --- |
| Import a command's module only when it runs | Kept. `tollgate --help` took 0.05 s where a client command took 0.29 s, on a quiet machine. |
| No garbage collection during that import, then `gc.freeze()` | Kept. CPU time of a command that fails before any request: 529 ms before and 408 after, medians of 15, worst 648 and 490. |
| A second client on `http.client` | Not tried. It would avoid aiohttp, but the rules for retrying through a failover would exist twice, and the bench would no longer exercise the ones that users get. |

The guess was that queue length would show in `status` and the dashboard. It barely does, since both ask for a page.
What grows is the acknowledgement, which pushes a pin. While the queue filled, the leader used 12% of a core and was
waiting for `git push` at every sample. Each queued change then had a ref of its own, which git listed on every push.
Pins now [share refs](pins.md). With 10,000 queued, an approval went from 808 ms to 212, and filling that queue from 174 s to 15.
The first figures were taken at a load average of 50 to 70 and the second at 14, so not all of the gain is the change's.

## One local cluster for `up`, the tests and the bench

Three launchers would mean that the tests start something other than what users start. So there is one, and
`cluster.json` is all of its state.

- **Which process is a node.** A pid is reused. The first version kept psutil's start time less its boot time, and
  needed 1.5 s of tolerance, since the boot time is known only to the second. It could not tell two boots apart either.
  Now it keeps the boot id and the start tick from `/proc`, which are exact. That ties `up` to Linux.
- **Memory.** Workers are forked after the imports. An idle one has 9 MiB of its own, more than the 6 of an outside estimate
  (not our figure). Twelve that had run jobs over TLS, with their parent, had 178 and 195 MiB in two runs. At that rate
  3,000 processes would not fit a 24 GiB machine, so beyond 500 workers `up` puts a machine's 12 in one process. With
  three coordinators and etcd, 3,000 workers were then ready in 4.4 s (one run).
- **Restarts.** Each node records a digest of the settings that it reads. `up` restarts those whose digest differs, one
  at a time. Starting only the dead ones was simpler, but would leave coordinators on different job definitions.
- **Ports.** Asking the kernel for a free port gives one from the range of outgoing connections, which may be taken
  while a killed node is down. Ports come from a cursor below that range, shared by all of a user's clusters.
  That was not enough: once, in a full run of the tests, a new gate's cell found its port taken. The likely taker was
  another test's job, which tries port after port upwards from a reserved one, and so took the cursor's next ports.
  A lock for each port would bind only our own programs. A bound socket that lets the node listen lets any server with
  `SO_REUSEADDR` listen too, and `SO_REUSEPORT` would let two nodes share a port. So `up` now moves a new node whose
  port was taken. A node that has served keeps its address, which users and forges know, and `up` names the clash.

## What following the guide found

The deployment guide's blocks were run in three network namespaces, with only the directories, the origin and the job
swapped, and with `--job-user` added. Every end-to-end test had passed, and the first build could not start: the store
had made the parent of its directory private too, so the job's account could not reach its checkout. The tests had run
everything as one account. The units pass `systemd-analyze verify`, and their command lines were run by hand, but never
under systemd itself.

Reading the runbook's rotation steps as an operator found another: the token files were split on white space, so a
comment such as `# old` added the tokens `#` and `old`.

## A wrong guess in the tests

The failover tests first asserted that the jobs which ran were exactly one for each change. They failed at once: the
gate also tests bare main beside the first change. They now leave out builds of kind `main`, and still require every
other build to run exactly once.

## The alerts, run for real

They had only been checked for syntax. Prometheus 2.42 and its blackbox exporter then watched a gate that the systemd units'
own command lines had started, under two unprivileged accounts and TLS, with each `for` cut to 3 s. A pause, a full pool, a red main, an outside
push and the loss of workers, a coordinator and a store member each set off their alerts. The loss of the store's quorum paged nobody: the
leader was idle, had nothing to write, and went on reporting `store_up 1`. Now `/metrics` and `/healthz` make it try the store. They don't
wait for the answer, since clients use `/healthz` to tell a slow coordinator from a dead one.
