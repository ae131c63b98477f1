"""Enters the namespaces that bubblewrap has made, to set them up for the job and to add to them later.

Bubblewrap can't choose process ids or mount a link, and it reads the whole mount table again for each bind.
So its first process waits, while a child of the caller joins it and makes the mounts (`set_up_sandbox`). A
socket that one of the machine's services makes during the job is mounted in the same way (`mount_socket`).
"""

import contextlib
import fcntl
import os
import signal
import socket
import stat
import struct
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple

from tollgate.worker.reaper.mounter import AT_FDCWD, MNT_DETACH, Mounter, Step, check, libc
from tollgate.worker.reaper.services import unix_listeners

# Process 1 of the sandbox. It is given the job's folder and command, and reaps the job's orphans.
INIT = ("/bin/sh", "-c", 'trap "sleep 60" URG; echo >&0 && read -r _ && cd "$0" && "$@"; exit')
# Has it outlast the job's shell, whose children may still be clearing up. Bubblewrap ignores this signal.
LINGER = signal.SIGURG
NS_GET_USERNS = 0xB701
GOLDEN_RATIO = 0.618034

# Both came with Linux 5.2, and have the same numbers on every processor.
OPEN_TREE, MOVE_MOUNT = 428, 429
OPEN_TREE_CLONE, MOVE_MOUNT_F_EMPTY_PATH, UMOUNT_NOFOLLOW = 1, 4, 8
CLONE_NEWNS = 0x20000


def line_to_init() -> tuple[socket.socket, socket.socket]:
    """The caller's end, and the sandbox's standard input."""
    ours, theirs = socket.socketpair()
    ours.setsockopt(socket.SOL_SOCKET, socket.SO_PASSCRED, 1)
    return ours, theirs


def next_sender(line: socket.socket) -> int:
    """The id of the process that writes the next byte, or 0 if all have gone."""
    with contextlib.suppress(ConnectionError):
        greeting, senders, _, _ = line.recvmsg(1, socket.CMSG_SPACE(12))
        return int(struct.unpack("3i", senders[0][2])[0]) if greeting else 0
    return 0


def set_up_sandbox(init: int, steps: Sequence[Step], errors: int) -> bool:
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
        os._exit(0 if worked else 1)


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


class SocketMount(NamedTuple):
    """No folder on its `path` is a link."""

    path: str
    # It has a target if it is only a link to a socket.
    target: str = ""


def mount_socket(init: int, what: SocketMount) -> None:
    """Into the sandbox whose first process is `init`. Whatever the job has put at that path stays."""

    def attempt() -> bool:
        # The service may have gone again, or the job may have blocked the way.
        with contextlib.suppress(OSError):
            _mount_socket(init, Path(what.path), what.target)
        return True

    in_child(attempt, 2)


def _mount_socket(init: int, path: Path, target: str) -> None:
    has_own_network = not Path(f"/proc/{init}/ns/net").samefile("/proc/self/ns/net")
    if has_own_network and any(each.name == bytes(path) for each in unix_listeners(str(init))):
        return
    mounts = os.open(f"/proc/{init}/ns/mnt", os.O_RDONLY)
    parents = {each: each.stat() for each in reversed(path.parents)}
    if (owner := owner_unless_ours(mounts)) is not None:
        # An ordinary account may copy a mount only in a namespace of its own.
        join(owner)
        check(libc.unshare(CLONE_NEWNS), "unshare")
    source = libc.syscall(OPEN_TREE, AT_FDCWD, bytes(path), OPEN_TREE_CLONE)
    if source < 0 or not stat.S_ISSOCK(os.fstat(source).st_mode):
        return
    join(mounts)
    for parent, facts in parents.items():
        if parent.is_symlink():
            return
        if not parent.exists():
            _make_like(parent, facts)
    if target:
        path.symlink_to(target)
        return
    if path.exists() and os.path.samestat(path.stat(), os.fstat(source)):
        return
    was_mounted = libc.umount2(bytes(path), MNT_DETACH | UMOUNT_NOFOLLOW) == 0
    if not (was_mounted or (path.is_socket() and not path.is_symlink())):
        path.touch(exist_ok=False)
    check(libc.syscall(MOVE_MOUNT, source, b"", AT_FDCWD, bytes(path), MOVE_MOUNT_F_EMPTY_PATH), str(path))


def _make_like(folder: Path, facts: os.stat_result) -> None:
    """Whoever can't pass through it on the machine can't in the job either."""
    folder.mkdir(0o700)
    with contextlib.suppress(OSError):
        os.chown(folder, facts.st_uid, facts.st_gid)
    folder.chmod(stat.S_IMODE(facts.st_mode))
