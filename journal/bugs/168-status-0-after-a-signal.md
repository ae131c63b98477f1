# A job that answered SIGTERM with status 0 passed

The tracer was removed in 0.7.0, and the kernel now knows a job by descent. See [signals without a tracer](../signals.md).

**Found by** the project's own review, as a known issue. An independent, model-run tester then showed it on a running gate.

**How it showed.** A signal reached a test runner before its failing test, and the broken change landed.

**Cause.** The kernel tells only the receiver of a signal, and its tracer. [The first fix](122-shutdown-fails-good-change.md) rejected tracing, since it breaks debuggers and leak checkers.

**Fix.** The reaper traces the job's threads, from before its command starts (`sandbox/tracer.py`). A pass after SIGTERM, SIGINT, SIGHUP or SIGQUIT from outside is a lost build. The seccomp filter shows each `ptrace` that attaches, and the reaper first lets go of that one thread.

**The first version broke good jobs.** It traced every thread, on the wrong guess that a process which makes no `ptrace` call can't tell. Another independent, model-run tester showed three faults:

- The kernel drops an ignored signal only if its target is not traced. So a child's end gave EINTR to a Rust test that read a socket with a timeout. Making the call again is not enough, by reasoning: its timeout starts anew, a write stays short, and another thread may take the signal. So the reaper lets go of a thread that has children and no handler for SIGCHLD. Each second it traces again what catches a request to end and is fit. For other ignored signals, which somebody has to send, it makes the call again, on x86-64.
- A suspended child showed as `t`, and not `T`. It is let go too.
- In a process namespace of the job's making, an outsider and the job's own outer process both have the id 0, and that doubt counted as a pass. It now loses the build. If it comes again for that tree, or has come for three trees, the signal is taken for the job's own.

**Tracing a parent that catches SIGTERM was tried, and undone.** It covered most Python runners, but a child's end could then cut the parent's `write` short. The tracer saw that in the registers, and a failure after it was repeated with such parents let go. The wrong guess was that a short write can only make a job fail. A third independent, model-run tester piped 280 kB from an unbuffered Python runner into a checker. The write ended at 64 KiB, Python dropped the rest, and a broken change landed. A timeout after such a write counted too.

Repeating every such result was weighed, and not built. The short write would still reach caches and servers, and such a job would lose a build for each tree. The old bug is the lesser one, since it needs a handler that exits with status 0, and the new one struck correct jobs. The design is kept in `experiments/watched-jobs.patch`. `test_a_childs_end_cuts_no_write_short` fails with it.

| Other option | Why not, by reasoning |
| --- | --- |
| Trace the processes that are seen to catch SIGTERM | It misses a signal that comes before the next look. An outside trial needed a delay of 1.2 s. |
| Attach at each `sigaction` | A signal can cut a watched call short, and no program expects that of `sigaction`. |
| Have the filter show `rt_sigreturn` | A second signal could cut that call short, and crash the process. It names no sender. |
| Where tracing is impossible, have a job pass twice | Make, Go and Node all catch SIGTERM, so nearly every such job would take twice as long. |

**Root asks the kernel.** That only a tracer is told was wrong for root, who may attach BPF programs to the kernel's tracepoints (`sandbox/signal_watch.py`). They note each thread that gets such a signal from outside the job's process namespace, and whether it then ends inside. They stop no process, so they cover Python parents, `sigwait` and `signalfd`. A first draft took a signal with no `siginfo` for the kernel's own, and missed plain `kill`. Attaching took 5 to 134 ms on a busy machine, so each reaper does it once. Every new thread, exit and signal on the machine then runs a few instructions for each reaper, which was not timed. ARM64 and older kernels were not run.

**Test.** `tests/worker/test_signals.py`, and `test_a_job_that_alone_is_signalled_and_exits_with_0_has_not_passed`.

**Cost.** Each new process, thread, program and signal makes a trip through the reaper. A job that only starts 2,000 processes took 8.0 s, against 5.3 s under 0.5.0, in one run each at a load of over 100. Real `gdb`, `strace -f` and LeakSanitizer still ran. A job can see that it is traced. One that signals into its own namespace loses its first builds. Once a thread is let go, a line that looks like a replay [is believed again](172-replays-and-their-likeness.md).

**Left.** The tracer is all that an ordinary account has, or a worker without isolation or BPF, or a process in a namespace of the job's making. It misses a runner that has children and no handler for SIGCHLD, and a signal that is read by `sigwait` or `signalfd`. These have strict xfails. A container engine's processes are not the job's. Without isolation the filter needs `CAP_SYS_ADMIN`, since it would otherwise break `sudo`, and so an ordinary account's job is not traced.

**Stopping such a parent at each system call was tried, and not kept** (`experiments/stepped-parents.patch`). It blocks SIGCHLD for as long as a call lasts. Both expected failures of a parent then passed, and no write was cut short. But each call makes two trips through the reaper, about 150 µs. These are medians of three runs, in a Python process that catches SIGTERM and has had a child, at a load of about 30:

| Work | Without | With |
| --- | --- | --- |
| Import pytest and aiohttp | 0.23 s | 1.4 s |
| 10,000 requests to a child | 0.39 s | 4.4 s |
| 50,000 reads | 0.022 s | 7.8 s |

A correct job then failed its own limit of 3 s, which is over a hundred times its usual length. So the cost is wrong verdicts, for every such suite and with no signal from anyone. It also misses a parent that has a second thread when it forks, since stopping that thread would cut its call short.

Left to try: stop only at the calls that can be cut short, from native code and not from Python.

That a job can notice its tracer is open too. `test_a_job_that_refuses_to_run_under_a_debugger_passes` is the expected failure, without isolation. An isolated job read `TracerPid: 0` in one trial. The interrupted call on ARM64 has no test, for want of such a machine.
