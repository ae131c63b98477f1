# A job's own signal lost every build

The tracer was removed in 0.7.0, and the kernel now knows a job by descent. See [signals without a tracer](../signals.md).

**Found by** an independent, model-run tester of [the kernel's watch on signals](168-status-0-after-a-signal.md). No release had the bug.

**How it showed.** One job ran `kill 0` in a process namespace that it had made. Another set a POSIX timer to send SIGTERM. Under a root worker, each lost all its builds and turned main red.

**Cause.** Whatever ran outside the job's own namespace counted as an outsider. That includes an inner namespace, and the process that a timer happens to interrupt.

**Fix, for the timer.** A signal counts only if its `siginfo` is absent or lies on the sender's kernel stack, where a timer's does not. Reading `si_code` would be plainer, but the kernel allows that only to programs that declare the GPL.

Taking every such signal for a doubt was weighed. Three signalled trees would then have turned the watch off for four hours.

**Test.** The timer in `test_a_job_may_signal_and_trace_its_own_processes`. `test_however_the_outsider_sends_it` keeps the rule about the stack honest. It was run on x86-64 only.

**The inner namespace is open again.** A first fix took only the worker's namespace and the machine's first for outside. Another tester then ran a worker in a container on a host that is itself one, as on LXC or WSL 2. That host's SIGTERM went unseen, and a broken change landed. A false pass is worse than lost builds, so that fix was undone. `test_a_signal_counts_from_a_namespace_between_the_workers_and_the_machines` shows it, and `test_a_job_passes_though_it_signals_its_group_from_a_namespace_that_it_made` is the expected failure. Release 0.5.0 passed such a job.

**Left to try.** Tell the job's own threads by descent, in a table that `sched_process_fork` fills. That tracepoint gives addresses, and a program without the GPL knows a sender only by its id, so another must link the two.

**Cost.** Not measured.
