"""Tells whether a disk ran short while a job ran. The job may have freed it again on its way out."""

import asyncio
import contextlib
import errno
import math
import os
from collections.abc import Sequence
from pathlib import Path

import psutil

from tollgate.worker.checkout.leftovers import TIGHT_BYTES, free_bytes, is_full, is_nearly_full

# No writer takes TIGHT_BYTES between two close looks, or ROOMY_BYTES between two others.
CLOSE_LOOK_SECONDS, LOOK_SECONDS = 0.02, 0.25
ROOMY_BYTES = 16 * TIGHT_BYTES
# What a job leaves is deleted at once, unless the disk has room for so many more like it.
SPARE_LEFTOVERS = 8
_SYSTEMS_OWN = ("/boot/", "/efi/", "/proc/", "/run/", "/sys/")
_COMPLAINTS = [os.strerror(number).lower().encode() for number in (errno.ENOSPC, errno.EDQUOT)]


class RoomWatch:
    """The first of `folders` is the checkout's."""

    def __init__(self, folders: Sequence[Path]) -> None:
        self._checkouts = folders[0]
        # A disk that is full already says nothing about this job, which may not even use it.
        self._folders = [
            folders[0],
            *(each for each in folders[1:] if each.exists() and not is_nearly_full(each)),
        ]
        self._most_free, self._least_free = 0, math.inf
        self._was_full = self._has_complained = False
        self._last_output = b""

    @property
    def may_have_run_out(self) -> bool:
        """A large reservation can fail on a disk that never gets tight."""
        return self._was_full or self._least_free < (ROOMY_BYTES if self._has_complained else TIGHT_BYTES)

    @property
    def ran_out(self) -> bool:
        return self._was_full or (self._has_complained and self._least_free < TIGHT_BYTES)

    @property
    def left_much(self) -> bool:
        """Whether what the job may have left in its checkout could crowd out a neighbour."""
        free = free_bytes(self._checkouts)
        return (self._most_free - free) * SPARE_LEFTOVERS > free

    async def other_full_disk(self) -> str | None:
        """If the job has complained, and no watched disk explains it. Its caches may be on any."""
        is_unexplained = self._has_complained and not self.ran_out
        return await asyncio.to_thread(_full_disk, self._checkouts) if is_unexplained else None

    async def run(self) -> None:
        while True:
            await asyncio.sleep(LOOK_SECONDS if self.look() > ROOMY_BYTES else CLOSE_LOOK_SECONDS)

    def look(self) -> float:
        """Returns the least room that any of the disks has."""
        least = math.inf
        for folder in self._folders:
            with contextlib.suppress(OSError):
                least = min(least, free := free_bytes(folder))
                self._was_full |= is_full(folder)
                if folder == self._checkouts:
                    self._most_free = max(self._most_free, free)
        self._least_free = min(self._least_free, least)
        return least

    def printed(self, data: bytes) -> None:
        text = self._last_output + data.lower()
        self._has_complained |= any(complaint in text for complaint in _COMPLAINTS)
        self._last_output = text[-max(map(len, _COMPLAINTS)) :]


def _full_disk(but_for: Path) -> str | None:
    for disk in psutil.disk_partitions(all=True):
        is_for_jobs = "rw" in disk.opts.split(",") and not f"{disk.mountpoint}/".startswith(_SYSTEMS_OWN)
        # A look at an automount point would mount it.
        if is_for_jobs and disk.fstype != "autofs":
            with contextlib.suppress(OSError):
                folder = Path(disk.mountpoint)
                is_usable = folder.is_dir() and folder.stat().st_dev != but_for.stat().st_dev
                if is_usable and is_nearly_full(folder):
                    return disk.mountpoint
    return None
