# Jobs that bind a fixed port

**Superseded** by [sealed-jobs](sealed-jobs.md) and [alone-on-a-host](alone-on-a-host.md). A job now has a network of its own, or has its host to itself.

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

## Watching the clients too

Testers then landed broken changes in three more ways ([068](bugs/068-neighbours-server.md)), so the options were weighed again. The losers were ruled out on paper.

| option | why not, or why |
| --- | --- |
| A private loopback with pasta | It is the only design that needs no watching. But every worker would need pasta and `/dev/net/tun`, which a container lacks by default, so turns would have to stay as a fallback. The objections above also stand. |
| A private network, with each outgoing socket swapped for one of the machine's at `connect` | It needs no helper. But a program that has already put its socket into `epoll` would wait for ever, and look-ups of the machine's addresses would find only loopback. |
| Refuse a neighbour's address, and let the job go on | The job may skip its test, and pass. |
| **Stop the job at any `bind`, `connect` or `sendto` of a neighbour's address** | Chosen. Moving on to another port is gone, and with it the guess. |

A claim on a port outlasts its socket, so a client is stopped only if the socket that listens there now is one that another job bound. Each job marks its sockets by their inodes.
A neighbour could bind between that look and the call itself, so each address is looked at again a quarter of a second later, or at the job's end.

## Limits

A job that uses a container engine or `io_uring` [runs alone](bugs/068-neighbours-server.md). Jobs without isolation are not watched. A watched call takes [about 0.3 ms more](job-costs.md), and a signal that arrives
before the reaper has taken the call can interrupt it.
