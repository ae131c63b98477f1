# A job that answered SIGTERM with status 0 passed

**Found by** the project's own review, as a known issue. An independent, model-run tester then showed it on a running gate.

**How it showed.** A signal reached a test runner before its failing test, and the broken change landed.

**Cause.** The kernel tells only the receiver of a signal, and its tracer. [The first fix](122-shutdown-fails-good-change.md) rejected tracing, since it breaks debuggers and leak checkers.

**Fix.** The reaper traces every thread of the job, from before its command starts (`sandbox/tracer.py`). A pass after SIGTERM, SIGINT, SIGHUP or SIGQUIT from outside is a lost build. The seccomp filter shows each `ptrace` that attaches, and the reaper first lets go of that one thread.

| Other option | Why not, by reasoning |
| --- | --- |
| Trace the processes that are seen to catch SIGTERM | It misses a signal that comes before the next look. An outside trial needed a delay of 1.2 s. |
| Attach at each `sigaction` | A signal can cut a watched call short, and no program expects that of `sigaction`. |
| Where tracing is impossible, have a job pass twice | Make, Go and Node all catch SIGTERM, so nearly every such job would take twice as long. |

**Test.** `tests/worker/test_signals.py`, and `test_a_job_that_alone_is_signalled_and_exits_with_0_has_not_passed`.

**Cost.** Each new process, thread, program and signal makes a trip through the reaper. A job that only starts 2,000 processes took 8.0 s, against 5.3 s under 0.5.0, in one run each at a load of over 100. Real `gdb`, `strace -f` and LeakSanitizer still ran. A job can see that it is traced.

**Left.** No tracer is told of a signal that is read by `sigwait` or `signalfd`, which has a strict xfail. A container engine's processes are not the job's. Without isolation the filter needs `CAP_SYS_ADMIN`, since it would otherwise break `sudo`, and so an ordinary account's job is not traced.
