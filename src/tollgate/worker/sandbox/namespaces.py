"""Furnishes the namespaces that bubblewrap has made, before the job starts in them.

Bubblewrap can't choose process ids or mount a link, and it reads the whole mount table again for each bind.
So its first process waits, while a child of the caller joins it and makes the mounts. The reaper imports this
module, which therefore needs only the standard library.
"""

import contextlib
import fcntl
import os
import signal
import socket
import struct
from collections.abc import Callable, Sequence
from pathlib import Path

from tollgate.worker.sandbox.mounter import Mounter, Step, check, libc

# Process 1 of the sandbox. It is given the job's folder and command, and reaps the job's orphans.
INIT = ("/bin/sh", "-c", 'trap "sleep 60" URG; echo >&0 && read -r _ && cd "$0" && "$@"; exit')
# Has it outlast the job's shell, whose children may still be clearing up. Bubblewrap ignores this signal.
LINGER = signal.SIGURG
NS_GET_USERNS = 0xB701
GOLDEN_RATIO = 0.618034


def line_to_init() -> tuple[socket.socket, socket.socket]:
    """The caller's end, and the sandbox's standard input."""
    ours, theirs = socket.socketpair()
    ours.setsockopt(socket.SOL_SOCKET, socket.SO_PASSCRED, 1)
    return ours, theirs


def greeter(line: socket.socket) -> int:
    """The id of the process that writes the next byte, or 0 if all have gone."""
    with contextlib.suppress(ConnectionError):
        greeting, senders, _, _ = line.recvmsg(1, socket.CMSG_SPACE(12))
        return int(struct.unpack("3i", senders[0][2])[0]) if greeting else 0
    return 0


def furnish(init: int, steps: Sequence[Step], errors: int) -> bool:
    """Returns whether all went well, and otherwise says why on `errors`. `INIT` then waits for a line."""
    return in_child(lambda: _join(init, steps, errors), errors)


def owner_unless_ours(namespace: int) -> int | None:
    """The user namespace that must be joined first. Root's sandbox has none of its own."""
    owner = fcntl.ioctl(namespace, NS_GET_USERNS)
    return None if os.path.samestat(os.fstat(owner), Path("/proc/self/ns/user").stat()) else owner


def join(namespace: int) -> None:
    check(libc.setns(namespace, 0), "setns")


def in_child(work: Callable[[], bool], errors: int) -> bool:
    if child := os.fork():
        return os.waitpid(child, 0)[1] == 0
    worked = False
    try:
        worked = work()
    except Exception as error:
        os.write(errors, os.fsencode(f"[tollgate: can't set the sandbox up: {error}]\n"))
    finally:
        os._exit(not worked)


def _join(init: int, steps: Sequence[Step], errors: int) -> bool:
    last_pid = os.open("/proc/sys/kernel/ns_last_pid", os.O_WRONLY)
    kinds, ours = ("mnt", "pid", "net"), Path("/proc/self/ns/net").stat()
    mounts, processes, network = (os.open(f"/proc/{init}/ns/{kind}", os.O_RDONLY) for kind in kinds)
    if (owner := owner_unless_ours(mounts)) is not None:
        join(owner)
    join(mounts)
    join(processes)
    if not os.path.samestat(os.fstat(network), ours):
        join(network)

    def inside() -> bool:
        Mounter(steps).run()
        # Jobs share folders, and name files after their process ids. So each counts from a different id: one
        # that follows from the sandbox's id on the machine, and is far from those of its neighbours.
        ids = int(Path("/proc/sys/kernel/pid_max").read_bytes())
        os.write(last_pid, b"%d" % (init * (int(GOLDEN_RATIO * ids) | 1) % ids))
        return True

    # Only a new process is in the process namespace.
    return in_child(inside, errors)
