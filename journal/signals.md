# Signals without a tracer

**Problem.** A test runner that is told to end may exit with status 0, though it has skipped tests. From 0.6.0 the worker [traced every job](bugs/168-status-0-after-a-signal.md) to learn who had signalled it. In an outside study the tracer crashed a real `uv` in 11 runs of 60, and made a job that starts many programs up to 7.1 times slower. A job could also see that it was traced. So a guard against a rare input gave wrong verdicts to correct, common programs.

**Decision.** The tracer is gone. Two watches remain, and neither stops a process.

| Worker | Sees | Misses |
| --- | --- | --- |
| With `CAP_BPF` and `CAP_PERFMON` | Any such signal to any descendant of the job, with or without isolation | A container engine's processes |
| Any other | A signal to the whole service, which also reaches the worker, and one to the job's process group | Also a signal to a single process, or to a group that the job has made. Without isolation, also a sender that has gone before the sentinel looks it up. |

What the second row misses is the price of not crashing correct programs. It takes an outsider who picks a process, and a handler that exits with status 0. The worker says at its start when it is in that row. `test_without_bpf_a_signal_to_one_process_is_seen` is the expected failure.

## Who is the job, for the kernel?

The first BPF programs asked whether the running thread was in the job's process namespace. That helper compares only a thread's innermost namespace. So a job that ran `kill 0` from a namespace of its own making was taken for an outsider, and lost every build.

| Option | Result |
| --- | --- |
| Give each job a control group | Not built. It needs a writable hierarchy, which containers and the shipped unit lack. |
| Ask for the running thread's address | Not built. The kernel keeps that helper for programs that declare the GPL. |
| Learn each thread's id at every switch of tasks | Not built. Each switch on the machine would run a program for each worker. |
| **Follow forks by address, and judge a sender when it exits** | Chosen. |

A fork's tracepoint names parent and child by address, so the job is exactly what descends from the reaper. A signal's names only its target, and the sender is known by its id alone. Address and id meet when a thread exits, and all of a job's threads have exited before its result counts. So each sender is a suspect until it exits as a member.

This needs no namespace, so it also covers jobs without isolation and namespaces that a job makes. Four expected failures of `test_however_the_job_takes_the_signal` now pass. It costs a fourth program, and two tables of 32,768 rows for each worker that has run a job. Its time was not measured by itself.

One trap was met by reasoning: a dying parent signals its children after its own exit's tracepoint. So a cleared sender stays cleared until the kernel frees it.

## The group, without BPF

Only a member of a process group gets the group's signals, and a process can join a group only within its own session. So the job's shell starts a sentinel, which blocks signals and reads each sender.

| Option | Why not |
| --- | --- |
| A shell as the sentinel | It can't tell the sender, and `trap 'kill 0' EXIT` is common. |
| The sentinel as the job's parent | The job's shell would no longer lead its group, which breaks `kill -- -$$`. |
| A sentinel that nobody waits for | The sandbox could end before it had run. So an outer shell waits for both. |

It costs a start of Python for each job, and two idle processes that the job can see.
