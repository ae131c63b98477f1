"""Mounts one of the machine's sockets into a sandbox whose job is already running.

The reaper imports this module, which therefore needs only the standard library.
"""

import contextlib
import os
import stat
from pathlib import Path
from typing import NamedTuple

from tollgate.worker.sandbox.mounter import MNT_DETACH, check, libc
from tollgate.worker.sandbox.namespaces import in_child, join, owner_unless_ours
from tollgate.worker.sandbox.services import unix_listeners

# Both came with Linux 5.2, and have the same numbers on every processor.
OPEN_TREE, MOVE_MOUNT = 428, 429
OPEN_TREE_CLONE, MOVE_MOUNT_F_EMPTY_PATH, UMOUNT_NOFOLLOW = 1, 4, 8
AT_FDCWD, CLONE_NEWNS = -100, 0x20000


class Graft(NamedTuple):
    """No folder on its `path` is a link."""

    path: str
    # Set if it is only a link to a socket.
    target: str = ""


def graft(init: int, what: Graft) -> None:
    """Into the sandbox whose first process is `init`. Whatever the job has put at that path stays."""

    def attempt() -> bool:
        # The service may have gone again, or the job may have blocked the way.
        with contextlib.suppress(OSError):
            _graft(init, Path(what.path), what.target)
        return True

    in_child(attempt, 2)


def _graft(init: int, path: Path, target: str) -> None:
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
