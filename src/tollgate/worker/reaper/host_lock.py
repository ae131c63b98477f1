"""Has a job that is not sealed run alone on its host, whichever worker, gate or account the others belong to.

The leader places jobs so that they seldom wait here. This is what makes the rule hold when it can't know.

Jobs lock bytes of the root folder, which every account can open and none can delete. Such a descriptor allows
only shared locks, so each job first sets its own lock, and then looks for those of others. Only a reaper
holds them, so they end with its job.
"""

import fcntl
import hashlib
import os
import struct
import time
from pathlib import Path

# Names another file or folder to lock. Workers in containers that share a network or an engine need one.
HOST_LOCK_VARIABLE = "TOLLGATE_HOST_LOCK"
# Ranges of bytes. In the first two, each job marks when it asked. In the others, that it runs.
_ASKED_ALONE, _ASKED_SHARED, _RUNS_ALONE, _RUNS_SHARED = (number << 56 for number in range(4))
_RANGE = 2**56


def lock_path() -> Path:
    return Path(os.environ.get(HOST_LOCK_VARIABLE) or "/").absolute()


def host_id(lock: Path) -> str:
    """The same for all workers that wait for each other at that lock."""
    descriptor = os.open(lock, os.O_RDONLY)
    facts = os.fstat(descriptor)
    os.close(descriptor)
    # A service's own /proc may leave that file out.
    boot = file.read_text() if (file := Path("/proc/sys/kernel/random/boot_id")).exists() else ""
    # Machines that were resumed from one snapshot differ in nothing else.
    name = os.uname().nodename if lock == Path("/") else ""
    return hashlib.sha256(f"{boot} {name} {facts.st_dev} {facts.st_ino}".encode()).hexdigest()[:16]


class HostLock:
    """One job's turn. Jobs get theirs in the order in which they asked, so none is overtaken for ever."""

    def __init__(self, path: Path) -> None:
        self._descriptor = os.open(path, os.O_RDONLY)
        self._asked_at = time.monotonic_ns() // 1000

    def close(self) -> None:
        if self._descriptor >= 0:
            os.close(self._descriptor)
        self._descriptor = -1

    def try_turn(self, *, alone: bool) -> bool:
        """Returns whether the job may start. Call it until it may."""
        asked, runs = (_ASKED_ALONE, _RUNS_ALONE) if alone else (_ASKED_SHARED, _RUNS_SHARED)
        self._set(fcntl.F_RDLCK, asked + self._asked_at)
        rival_lines = (_ASKED_ALONE, _ASKED_SHARED) if alone else (_ASKED_ALONE,)
        if any(self._other_lock(line, self._asked_at) is not None for line in rival_lines):
            return False
        self._set(fcntl.F_RDLCK, runs)
        rivals = (_RUNS_ALONE, _RUNS_SHARED) if alone else (_RUNS_ALONE,)
        if any(self._other_lock(rival, 1) is not None for rival in rivals):
            self._set(fcntl.F_UNLCK, runs)
            return False
        return True

    def first_in_line(self) -> int | None:
        """When the job that has been here longest asked. That changes for as long as jobs end."""
        first = _RANGE
        for line in (_ASKED_ALONE, _ASKED_SHARED):
            while (found := self._other_lock(line, first)) is not None:
                first = found - line
        return None if first == _RANGE else first

    def _set(self, kind: int, place: int) -> None:
        fcntl.fcntl(self._descriptor, fcntl.F_OFD_SETLK, struct.pack("hhqqq", kind, os.SEEK_SET, place, 1, 0))

    def _other_lock(self, start: int, length: int) -> int | None:
        """The place of some other job's lock within that range."""
        request = struct.pack("hhqqq", fcntl.F_WRLCK, os.SEEK_SET, start, length, 0)
        kind, _, place, _, _ = struct.unpack(
            "hhqqq", fcntl.fcntl(self._descriptor, fcntl.F_OFD_GETLK, request)
        )
        return None if kind == fcntl.F_UNLCK else int(place)
