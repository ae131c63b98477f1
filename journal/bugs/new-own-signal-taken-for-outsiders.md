# A job's own signal lost every build

**Found by** an independent, model-run tester of [the kernel's watch on signals](168-status-0-after-a-signal.md). No release had the bug.

**How it showed.** One job ran `kill 0` in a process namespace that it had made. Another set a POSIX timer to send SIGTERM. Under a root worker, each lost all its builds and turned main red.

**Cause.** Whatever ran outside the job's own namespace counted as an outsider. That includes an inner namespace, and the process that a timer happens to interrupt.

**Fix.** An outsider is in the worker's namespace or in the machine's first. A signal also counts only if its `siginfo` is absent or lies on the sender's kernel stack, where a timer's does not. Reading `si_code` would be plainer, but the kernel allows that only to programs that declare the GPL.

Taking every such signal for a doubt was weighed. Three signalled trees would then have turned the watch off for four hours.

**Test.** `test_a_job_passes_though_it_signals_its_group_from_a_namespace_that_it_made`, and the timer in `test_a_job_may_signal_and_trace_its_own_processes`. `test_however_the_outsider_sends_it` keeps the rule about the stack honest. It was run on x86-64 only.

**Cost.** If a worker runs in a container within a container, only the tracer sees a signal from the outer one.
