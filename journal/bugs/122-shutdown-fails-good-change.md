# A machine's shutdown counted against the change that it ran

**Found by** an independent, model-run tester of the cluster under faults.

**How it showed.** Four preemptions of one good change's builds failed it as `unbuildable`.

**Cause.** A shutdown sends SIGTERM to every process. The reaper exited, and the worker took that for a job that had destroyed its own run. The same signal had two more effects, which I found by trying each order.
A job that died before its reaper was a failed test. A job whose trap exits with 0 could be a pass.

**Fix.** A worker that gets SIGTERM says at once that it is leaving, and the leader then holds its loss against neither the tree nor the machine. From then on the worker reports only a pass, and only if its reaper is still alive
half a second later. The signal may reach the job first, so each result waits up to 2 s for it: a thousandth of its run for a pass, a fiftieth and at least 0.1 s for a failure, and the whole 2 s if the job or its reaper seems to have died of a signal. The supervisor passes SIGTERM on at once, where it took up to a second.

**Options.** Blaming the machine whenever the reaper gets SIGTERM would have let a job that runs `kill $PPID` loop for ever. One wait of 2 s for every failure is simpler, but a verdict needs up to three failures in turn, which a short job would feel.
My first version waited a flat 0.1 s after a failure, and not at all after a pass. On real processes that were signalled 30 ms apart, deepest first, one failure got through: the job's child died, and the job ended in the ordinary way.
The longer wait cures that only for jobs of minutes. With a 10 s job whose script ignores the death of its `sleep`, 26 shutdowns in that order let 15 early results through, each true of its tree. With no gap between the signals, 36 shutdowns let none through.

**A false pass in that fix.** Another independent, model-run tester gave a broken change a 10 s job that exits with 0 on SIGTERM, and signalled the machine's seven processes, deepest first. The pass waited only 10 ms.

| gap between signals | false passes in 10, before | after |
| --- | --- | --- |
| none | 0 | not run |
| 30 ms | 10 | 0 |
| 100 ms | 10 | 0 |
| 300 ms | not run | 10 |

Only a process that catches SIGTERM can turn it into a pass, and `/proc` shows which do. The reaper looks up to once a second until it finds one. That job's pass then waits as long as a failure, and at least 0.5 s. A pass whose reaper has been signalled never counts, even if no notice follows.

That narrows the gap and does not close it, since the kernel tells only the receiver of a signal. These were rejected by reasoning:

- Tracing the job would see every signal, but breaks debuggers, leak checkers and `sudo`. The kernel's tracepoints need root.
- A witness process in the job's group is signalled no sooner than the reaper, unless the sender names that group.
- Half a second after every pass would slow short jobs that can't pass falsely. The whole 2 s for each job that catches SIGTERM would slow most real short jobs, since `make`, `timeout`, Go and Node all do.

**Upgrade.** The notice is one more field of a report. Messages of 0.4.0 ignore unknown fields, so any order works. A cell of 0.4.0 drops the field, and the loss is then judged [by the pool's rate](../spot-machines.md).

**Test.** `tests/pool/test_shutdown.py`, on real processes, and `test_a_worker_that_gave_notice_is_held_against_no_tree_and_no_machine`.

**Cost.** A 35-minute job's result comes 2 s later. A real failure on a worker that is draining must be run again. A job that runs without isolation and sends SIGTERM to its own worker each time is retried for ever, which shows as a stall.
A short job that catches SIGTERM passes 0.5 s later. One that exits with 0 on SIGTERM can still pass, if its reaper and worker are signalled only after that wait, or never. That is open, with a strict xfail.
