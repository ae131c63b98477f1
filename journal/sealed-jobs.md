# Sealing jobs from each other

## The problem

Up to 0.6.0, jobs shared the machine's network and temporary folders, and the worker [watched them for collisions](fixed-ports.md). An independent, model-run tester then drew nine inputs from public bug reports, and all nine failed in the sandbox. Five landed a broken change: a Multipath TCP server, a socket that was linked into place, a 32-bit server, a machine that already had a seccomp listener, and a service's socket in the home.
Another found that eight workers ran one job of Go, Cargo, npm or pytest at a time, since any write in the home might be a lock.

Each gap could have been closed, and the next could not be ruled out. So the rule is now that **a job is sealed, or has the host to itself**, and nothing is inferred from what it does.

## Files

| option | why not, or why |
| --- | --- |
| A read-only root, with an own `/tmp` and home | A root job that installs a package or starts a database in `/var` would fail. An ordinary account's job would get `EROFS` where a clone gives `EACCES`, and suites test for the latter. The first version did that to ordinary accounts. |
| One overlay on `/`, with the checkout in its upper layer | Only root can, if anything is mounted anywhere. Every file of the build would also go through the overlay. [It was tried later](#one-mount-for-the-home-and-the-checkout). |
| **A plain folder as the root, with an overlay for each top-level folder** | Chosen. The checkout, `/tmp` and `/var/tmp` are plain folders of one mount, so they are as fast as any, and files can be renamed between them. |

That root lies in a folder that only the worker can enter, and is open inside. So a root job can switch accounts at no cost, which [had been ruled impossible](other-accounts.md) while `/tmp` was the machine's.

A hidden file is now deleted from the job's overlay. It used to be covered with an empty one, which Testcontainers took for broken JSON.

An overlay does not pass a socket on, so each listening socket that the kernel lists is mounted at its place. An overlay also remembers that a file was missing, which is in the manual's limits.

A job that asks for a seal gets these files even where it can't have a network. Otherwise the same job would find leftovers on some workers and not on others.

### Sockets that come later

A socket that was made, or made anew, during a job was lost to it, and a suite that skips its tests without a database passed.

| option | why not, or why |
| --- | --- |
| A relay at each path, as for ports | On paper. The service would see the relay's account, which breaks PostgreSQL's peer logins, and descriptors would not pass. |
| Mount each socket's folder | A socket in `/tmp` or the home would share all of that folder. |
| **Mount the new socket into the running sandbox** | Chosen. `open_tree` and `move_mount` do that for an ordinary account too. |

Each worker process reads the kernel's list of sockets four times a second while it has a job. That took 2 ms with 1,100 sockets, and the search for files, which follows only a change, 23 ms.
A new socket is judged by working out the mounts that the job would get now. So an ssh agent that starts meanwhile stays hidden, by the same code as at the start. That runs in a thread, and takes at most a twentieth of a core for each job. A socket that the job has bound at that path stays.

### One mount for the home and the checkout

Linux renames and links only within one mount. `experiments/one_overlay.sh` builds the only layout that gives the home and the checkout one: an overlay on `/`, with the checkout in its upper layer.

| | result |
| --- | --- |
| A link from the home | It works. |
| A link from a listed folder or a shared cache | It still fails. Those must be the machine's own, so a checkout on their mount would not be sealed. |
| An ordinary account | It can't make that overlay. |
| An overlay of the job's own in its checkout, as a container's builder makes | It no longer works. |
| Making, reading the times of and deleting 20,000 files, median of five | 1.01 s of CPU, against 0.56 s. The aim for such a job is 1.25 times. |

So it was dropped. A supervisor outside could make the calls for the job through seccomp, but that is the tracer which sealing removed. A root job that is not sealed [can't have all three](other-accounts.md) of its wants either. Nothing is left to try, and the job gets the error that two disks would give it.

## The machine's services

This section and the next describe 0.7.0. [Much of the keeper has since changed](same-network.md).

A relay outside the sandbox listens inside it, at exactly the addresses at which the machine's services listen. It asks the kernel for those four times a second. That took 0.2 ms by netlink, and 53 ms through `/proc/net/tcp` on a machine with 14,000 sockets.
Pasta's own forwarding was ruled out from its manual and source: it knows ports and not addresses, so it would accept on `::1` for a service that has only `127.0.0.1`, and misses `127.0.0.53`.

A job can't bind a service's port, as in a clone. Letting the job's server win was rejected, since its client could reach the machine's service until that server was up.

The relay first let a job push to the git server of `up`, which tells jobs by their namespaces. An existing test caught that. The relay now has an IPC namespace of its own.

## The outside

The plan was pasta, and it was built first. It passed every test that had been written for it. The tester then tried uploads. These figures are for bare pasta, between namespaces on one busy machine, with 30 MB an upload:

| carrier | 1 at a time | 4 at once | 8 at once | a closed port | two jobs send UDP from one port |
| --- | --- | --- | --- | --- | --- |
| None | 2 of 2 whole | 8 of 8 | 16 of 16 | refused | |
| pasta 2023_03_09, of Debian 12 | 2 of 2 | 7 of 8, and **1 cut short in silence** | 15 of 16, and 1 cut short | hangs | one gets both replies |
| The same, with an MTU of 1,500 | 2 of 2 | 4 of 8 | 5 of 16 | | |
| The same, with the job's send buffer at 256 KiB | 2 of 2 | 8 of 8 | 13 of 16 | | |
| The same, on a link of 400 Mbit/s | 2 of 2 | 6 of 8 | 10 of 16 | | |
| pasta 2025_06_11, two runs | 1 of 4 | 4 of 16. The rest stalled for over 10 s. | not reached in 100 s | not reached | one gets both replies |
| **The keeper** | | | 16 of 16, in the suite | refused | each gets its own |

Pasta keeps no data, and counts on the job to send again what its socket did not take. The older release accepts a FIN that follows such a gap. The newer one's stalls were not traced, and may need a busy machine. No setting helped, and nothing outside pasta can hold that FIN back.

So the keeper carries the traffic itself, and implements no TCP. It reads the job's frames from a tap device, swaps each segment's addresses, and changes its ports so that it arrives at a listener in the job's own network. The kernel then has both ends, and two threads copy the bytes to an ordinary socket of the machine. The job's SYN is held until that socket has connected, so a refusal reaches the job as one. Each flow of datagrams gets a connected socket, whose port the machine chooses.

That is about 450 lines of Python in place of a dependency. It also ended a guess: pasta bound each job's UDP ports on the machine, and the relay had to tell those from services.

A wrong guess on the way: that smaller packets or buffers would keep pasta's socket from filling. Smaller packets made it worse.

## What it costs

All figures are from four cores of a machine with 32, which other test runs kept at a load of 25 to 160. Plain runs alone varied by up to three times, so they show no cost beyond that noise, and can't show one of 5%. They were [repeated on a quiet machine](#on-a-quiet-machine).

Each ratio is the median of three runs under the gate, over that of three in a plain clone, in turns. The job timed itself, so its start is left out. The targets were 1.05 for the suites and 1.25 for the rest. Where there are two figures, the first missed, and was measured once more at a lower load. The last column is from an outside study.

| job | root | ordinary account | 0.6.0 |
| --- | --- | --- | --- |
| click, pytest | 0.96 | 1.01 | 0.96 |
| Four packages of Go's library | 1.02 | **1.17**, 0.98 | 1.11, for others |
| semver, `cargo test` | 0.88 | 1.02 | 1.07 |
| ws, mocha | **1.10**, 1.00 | 0.72 | 1.14 |
| Commons Codec, `javac` and JUnit | 0.91 | 0.99 | |
| zlib, `configure` and `make test` | **1.12**, 0.98 | 0.97 | 1.23, for jq |
| 3,000 forks | 0.79 | 1.10 | 1.64 |
| 10,000 threads | **1.30**, 0.88 | 0.98 | 1.99 |
| 3,000 servers, each with a client | 1.02 | 1.19 | 7.1 |
| 20,000 files | 0.95 | 0.92 | 1.19 |

`python -m experiments.sealed_costs` gave these as root, in three rounds at a load of 65 to 100:

| | not sealed | sealed |
| --- | --- | --- |
| An empty job | 190 to 379 ms | 385 to 761 ms |
| A round trip to a service of the machine | 20 to 34 µs | 54 to 152 µs |
| 2 GiB from the outside | 774 to 1,318 MiB/s | 346 to 412 MiB/s |
| 1 GiB to the outside | 453 to 853 MiB/s | 310 to 366 MiB/s |
| A short connection to the outside | 0.5 to 3.2 ms | 2.6 to 7.4 ms |

At a load of 32, an empty sealed job took 189 to 272 ms. That has not been profiled. It makes about 60 mounts.

### On a quiet machine

These are of commit 47b17c51, on a machine of 32 cores that ran only these ten jobs, each on three cores. Each figure is again a median of three runs under the gate over a median of three in a clone. The worse ones are noise of about 10%, since some are as far below 1.

| job | root: three measurements | median |
| --- | --- | --- |
| click, pytest | 1.03, 0.91, 1.00 | 1.00 |
| Four packages of Go's library | 0.94, **1.12**, 1.01 | 1.01 |
| semver, `cargo test` | 1.00, 0.97, 1.05 | 1.00 |
| qs, tape | 1.04, 0.99, 0.93 | 0.99 |
| Commons CLI, `javac` and JUnit | 0.87, 0.92, 0.99 | 0.92 |
| zlib, `configure` and `make test` | 0.98, 1.00, 0.91 | 0.98 |
| 3,000 forks | 1.05, 1.05, 1.07 | 1.05 |
| 10,000 threads | 1.04, 1.03, 1.06 | 1.04 |
| 3,000 servers, each with a client | 1.13, 1.03, 0.97 | 1.03 |
| 20,000 files | 0.94, 0.94, 0.98 | 0.94 |

Eight workers ran eight jobs at once in all 24 trials, the fixed port included, and lost no build.
I ran the same as an ordinary account, but its jobs ran one at a time, so they were not sealed. The likely cause is that only root may open `/dev/net/tun` on these machines. Those figures say nothing of sealing, and are left out.

Eight workers then had twelve changes whose job slept, wrote in its home, held a fixed port, or ran Go, Cargo, npm or pytest. Under both accounts every change landed, and no build was lost. The script saw eight jobs at once in 11 of those 16 runs, and seven in the other five. It leaves cancelled jobs out, and each of the five had one. Under 0.6.0, most of those jobs ran one at a time.
