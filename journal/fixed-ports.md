# Jobs that bind a fixed port

## The problem

Jobs share the machine's network, so that they can use its database or cache. A suite that binds one fixed port then fails whenever a
neighbour has that port: 3 of 12 good changes failed, in an outside review. If its server fails in the background, the suite tests its
neighbour's server, and a broken change can pass.

## Three designs, all built

Each figure is one run of `experiments/ports_measure.py`: 12 good changes and a broken one, 8 workers, a suite of 1.5 s, on a busy host with 32 cores.

| design | binds a port | its server fails in silence | binds nothing, and uses a local service |
| --- | --- | --- | --- |
| None | 39 s, and **2 good changes failed** | 13 s | 6 s |
| A last try alone on the machine (`ports-alone.patch`) | 42 s | 27 s | **37 s** |
| A loopback of the job's own, with pasta (`ports-loopback.patch`) | 8 s | 6 s | 8 s |
| Turns at the port (chosen) | 34 s | 29 s | 7 s |

The broken change failed in every run, so the false pass was argued and not seen.

**Alone** makes every real failure drain a machine and run twice, whether or not the suite has a port. It also does nothing about a false pass.
The patch does it in the worker, because the machines that the pool knows under `up` are all one host.

**A private loopback is four times as fast** for such a suite, since its jobs still run together. It lost on other grounds. Every worker would need pasta, and all of a
job's traffic would pass through it. A job took 220 ms to start and 320 ms of CPU, against 47 and 47. Pasta would also be the process that the git server of `up` sees, so that
server could no longer refuse a job's push. The patch forwards only TCP. It is the design to return to if fixed ports turn out to be common.

**Turns** cost a suite without a fixed port nothing measurable. A seccomp filter shows the reaper each `bind`. Searching the log for "Address already in use" would have been
simpler, but a server in the background often prints nothing there.

## What the first idea got wrong

Giving a port to the first job that binds it, until that job ends, would stop two innocent kinds of suite. One picks a free port and binds it by number, and will sometimes pick
one that a neighbour has finished with. So a claim counts only while the port is really bound. The other tries 8000, then 8001. So a refused process gets a second to bind
another port before its job is stopped.

Only TCP was watched at first. A suite that bound one UDP port then failed 2 of 6 good changes, so UDP takes turns too.

A later trial of six kinds of server found two more faults.

- **A broken change landed** behind a server that retries its `bind` in a loop. Its client tested the neighbour's server, the port then came free, and the successful `bind` counted as
  moving on. Only another port counts now.
- **A server without `SO_REUSEADDR` stopped the queue.** Its closed connections block the port for a minute, so the next job failed, and so did the controls. Such a port now counts as taken until it is free.
  Setting that option on the job's socket would save the minute, but would pass a change that removes the option from a server which needs it.

## Limits

A client that finishes with its neighbour's server before its own server has tried to bind is not noticed. Catching that means watching every `connect`.
Abstract sockets, ports that a container engine binds, and jobs without isolation are not watched. A test that fails in the second before its job is stopped is still sent as a hint.
A `bind` now takes about 0.3 ms on a busy host, and a signal that arrives before the reaper has taken the call can interrupt it.
