"""Finds the socket files that the machine's services make, or make anew, while a job runs.

A copy of a folder does not pass a socket on, and a mount keeps the one that it was given. So each new one is
judged as at the job's start, and the reaper then mounts it. See journal/sealed-jobs.md.
"""

import asyncio
import contextlib
import os
import threading
import time
from collections.abc import Callable, Iterable
from pathlib import Path

from tollgate.packs.faults import MachineFault
from tollgate.worker.reaper.namespaces import SocketMount
from tollgate.worker.reaper.network import POLL_SECONDS
from tollgate.worker.reaper.services import socket_files, socket_files_stamp
from tollgate.worker.sandbox.mounts import Mounts

# By path: the device, the inode and its time, since a socket that is made anew may get the same number.
Found = dict[Path, tuple[int, int, int]]
# A server may link its socket into place a moment after it has begun to listen.
SEARCHES_PER_CHANGE = 3
# What one job's polls may cost, on a machine that makes sockets all the time.
MOST_OF_A_CORE = 0.05


def identified(paths: Iterable[Path]) -> Found:
    found = {}
    for path in paths:
        with contextlib.suppress(OSError):
            facts = path.stat()
            found[path] = facts.st_dev, facts.st_ino, facts.st_ctime_ns
    return found


class _Survey:
    """It serves all the jobs of a process, since a busy machine has thousands of sockets to read through."""

    def __init__(self) -> None:
        self._lock, self._next_at = threading.Lock(), 0.0
        self._stamp: object = None
        self._searches_left, self._found = 0, Found()

    def present(self) -> Found:
        # A search may be stuck in a mount that has just died, and must not take more threads along.
        if not self._lock.acquire(blocking=False):
            return self._found
        try:
            if time.monotonic() >= self._next_at:
                if (stamp := socket_files_stamp()) != self._stamp:
                    self._stamp, self._searches_left = stamp, SEARCHES_PER_CHANGE
                if self._searches_left:
                    self._searches_left -= 1
                    self._found = identified(socket_files())
                self._next_at = time.monotonic() + POLL_SECONDS
            return self._found
        finally:
            self._lock.release()


_survey = _Survey()


class LateSockets:
    def __init__(self, first: Found, mounts: Mounts, anew: Callable[[set[Path]], Mounts]) -> None:
        """The job's `mounts` were made for the `first`. `anew` gives those that it would get now."""
        self._known, self._mounts, self._anew = first, mounts, anew

    async def keep_passing_on(self, mount_socket: Callable[[SocketMount], None]) -> None:
        rest_seconds = POLL_SECONDS
        while True:
            await asyncio.sleep(rest_seconds)
            # The next poll tries again. Meanwhile nothing new is shown.
            with contextlib.suppress(OSError, MachineFault):
                socket_mounts, cpu_seconds = await asyncio.to_thread(self._poll)
                for each in socket_mounts:
                    mount_socket(each)
                rest_seconds = max(POLL_SECONDS, cpu_seconds / MOST_OF_A_CORE)

    def _poll(self) -> tuple[list[SocketMount], float]:
        began, present = time.thread_time(), _survey.present()
        socket_mounts = self._socket_mounts({path for path, _ in present.items() - self._known.items()})
        self._known |= present
        return socket_mounts, time.thread_time() - began

    def _socket_mounts(self, new: set[Path]) -> list[SocketMount]:
        if not new:
            return []
        shown, socket_mounts = self._anew(new).sockets_in_reach(), set[SocketMount]()
        for path in new:
            if (real := os.path.realpath(path)) in shown:
                socket_mounts.add(SocketMount(real))
                if path.is_symlink():
                    link = os.path.join(os.path.realpath(path.parent), path.name)  # noqa: PTH118
                    socket_mounts.add(SocketMount(link, real))
        return [each for each in sorted(socket_mounts) if not self._mounts.is_in_machines_folder(each.path)]
