# A sealed job's network behaves as the machine's does

## The problem

Independent, model-run testers of 0.7.0 found fourteen inputs on which a suite behaved otherwise in a seal than in a clone (bugs [322](bugs/322-service-out-of-reach.md), [323](bugs/323-network-lacks-settings-and-addresses.md), [324](bugs/324-relay-runs-out.md), [325](bugs/325-udp-differs.md) and [326](bugs/326-relay-drops-what-a-call-carries.md)). All were in [the keeper](sealed-jobs.md#the-outside). Each of its parts worked from a list: of services, of settings, of interfaces, of the peers that may answer. Whatever was not on the list differed.

Its tests were lists too. So there is now one test that draws 400 socket calls from a seed, makes them on a machine and in a seal, and compares every outcome. It runs on four machines, as root and as an ordinary account. The old keeper fails it on all four.

## A service that has no socket

| Option | Result |
| --- | --- |
| Read the machine's firewall | Not built. It needs root, and would have to interpret nftables, iptables and BPF. |
| Make the job's calls for it, through seccomp | Not built. It is the tracer that [sealing removed](sealed-jobs.md). |
| Send all of the loopback through the keeper | Not built. A job's calls to its own servers would take five times as long, judging by those to a service. |
| Queue the first packet of each call that has no socket | Not built. The kernel at hand lacks `nft_queue`. A netlink socket also holds only some dozens of packets, and cuts the longest datagram short. |
| **Divert the kernel's refusals** | Chosen. |

The job's kernel refuses a call exactly when none of the job's servers takes it. So one rule on the loopback forwards each such reset to the keeper's tap, and the keeper makes the call on the machine. If that is refused, the job gets its refusal. If not, a socket of the keeper in the job's network calls the job's, which is still waiting. TCP connects two sockets that call each other, so no listener is needed and no port is taken from the job.

This also ends the moment in which a service that had just started was refused. It replaces the special case for Docker's name server.

The stand-ins stay. They keep a service's port from the job, and they are the path that has had more use.

### Datagrams

The same rule works for ICMP's "port unreachable", with two flaws. Both have an expected failure.

- ICMP quotes 520 bytes of a datagram, or 1,184 under IPv6. A longer one is refused, and the log says why. `tproxy` would carry it whole, for two more kernel modules, but its lookup is not the kernel's own and would miss a server that is bound to a device.
- On a machine, a closed port has refused by the time that `send` returns. In a seal the refusal now comes a moment later, so a test that sends twice and expects the second to fail can fail. **This is new.** It can't be had both ways: either the first datagram to a translated port is refused, or a closed port refuses late. The first can land a broken change, so the second was chosen. A machine that tracks no connections can't translate any, and there datagrams are left alone.

## Threads and descriptors

Threads were replaced by one `epoll` loop. Asyncio was not tried, since its transports carry no descriptors.

A connection needs two descriptors in the keeper and one in the job, and each of the job's processes has a limit of its own. No limit is therefore enough for one process. When the keeper runs short it forks, the child carries the open connections to their end, and the keeper closes them. UDP sockets are not handed over, since their datagrams come through the keeper's tap.

A socket of the machine that carries datagrams must not be connected, or it would miss answers. But other jobs' keepers take an unconnected socket for a service. A mark would tell them apart, and only root can set or read one. So these sockets have a send buffer of a particular size, which `sock_diag` shows to anyone.

## Wrong guesses

- That the machine should choose the source whenever the job calls from its usual address. The seeded test called from that address through the second interface, and the server saw another. An address is now usual only on the interface with the default route.
- That a handover makes room for any burst. The keeper accepted calls faster than it finished them, and those can't be handed over. Each stand-in now has at most 32 under way.
- That 1,000 connections which are opened at once are all held at once. The first version of that test passed on the old keeper, since most were still in a backlog. Each is now answered before any ends.
- That a refusal at a port from which the job has sent must concern a late answer. A service may have got that port since. The keeper's own packets now carry a fixed id.
- That the keeper's death could simply become the machine's fault. A test of shutdowns then failed, since only a tree's fault waited for the shutdown's notice. Any fault that follows a signal now waits.

## What it costs

These are from three cores of a machine with 32, at a load of about 100, with old and new in turns. The first six rows have three runs each. The others are two runs of `python -m experiments.sealed_costs`.

| | 0.7.0's keeper | Now |
| --- | --- | --- |
| Starting and ending a keeper | 88 to 91 ms | 36 to 46 ms |
| Of that, on a core | 19 to 20 ms | 25 to 29 ms |
| A refused connection | 22 to 34 µs | 159 to 172 µs |
| A connection to a service, with its greeting | 3.7 to 4.6 ms | 2.0 to 2.2 ms |
| A datagram to a service and back | 61 to 77 µs | 76 to 143 µs |
| A byte to the job's own server | 7.5 to 10.5 µs | 9.4 to 10.4 µs |
| A round trip to a service | 48 to 53 µs | 62 to 73 µs |
| A connection to the outside | 4.5 to 5.0 ms | 2.1 ms |
| 2 GiB from the outside | 351 to 474 MiB/s | 455 to 507 MiB/s |
| 1 GiB to the outside | 377 to 449 MiB/s | 329 to 330 MiB/s |

The keeper grew from 960 lines to 1,720. A seal also needs the kernel's `nf_tables` and `nft_fwd_netdev`. Without them the worker says so, and runs one job at a time.

## What still differs

[The manual's table](../docs/reference/isolation.md#limits) has each. Nothing was tried for these:

- A service can't call a job's server, since many jobs may hold that port.
- A late socket file or abstract socket is found by polling. The kernel tells nobody of a refused call to one.
- The job's data is acknowledged inside its own network, so `TCP_USER_TIMEOUT` notices nothing, and urgent data is not carried.
