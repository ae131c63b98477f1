# A signal to a stranger lost a job's build

**How it showed.** In [the storms on separate machines](../storms-on-machines.md), one job that only slept ended with "a process outside it told it to end". Nothing had signalled it. That was 1 of 331 jobs that ran to their end, and it cost one build. It could not land or fail anything by itself, but such a loss counts against the tree.

**Cause.** The [watch of signals](../signals.md) knows a job's threads by their addresses in the kernel, and forgot one when the kernel reported freeing it. Some stayed in the table, presumably since that report comes in an interrupt, where the kernel may skip the program or refuse its write. Another process then got the address, and a signal to it counted as one to the job.
On a busy machine, four watchers ran jobs of 1,500 short threads, while two other processes started and ended children. 24 of 221 jobs were taken for signalled.

**Fix.** Every fork first drops the child's address from the table. Each thread is born by a fork, so no former member can lend it a place. In the same trial, 0 of 279 jobs were taken for signalled.

**Test.** `test_a_signal_to_a_stranger_at_the_address_of_an_ended_thread_is_not_the_jobs`.
