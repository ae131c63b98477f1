"""Tells whether a disk ran short while a job ran. The job may have freed it again on its way out."""

import asyncio
import contextlib
import math
import os
import shutil
import time
from collections.abc import Iterator
from pathlib import Path

from tollgate.packs.room import NO_ROOM, TIGHT_BYTES, free_bytes, is_full, is_nearly_full
from tollgate.worker.reaper.silent_mounts import answering
from tollgate.worker.runner import PATIENT_ATTEMPTS
from tollgate.worker.sandbox.own_folders import mount_points

# No writer takes TIGHT_BYTES between two close polls, or ROOMY_BYTES between two others.
CLOSE_POLL_SECONDS, POLL_SECONDS = 0.02, 0.25
ROOMY_BYTES = 16 * TIGHT_BYTES
# What a job leaves is deleted at once, unless the disk has room for so many more like it.
SPARE_LEFTOVERS = 8
# So many builds of a tree are excused by a disk that has room left, and that the job shows no sign of using.
DOUBTFUL_ATTEMPTS = 2
MOST_COMPLAINT_BYTES = 2**16
_SYSTEMS_OWN = ("/boot/", "/efi/", "/proc/", "/run/", "/sys/")
_COMPLAINTS = [
    *(os.strerror(number).lower().encode() for number in NO_ROOM),
    # SQLite's words.
    b"database or disk is full",
]


class RoomWatch:
    def __init__(self, checkouts: Path, temporary: Path, cache: Path) -> None:
        self._checkouts, self._temporary = checkouts, temporary
        device = checkouts.stat().st_dev
        others = [each for each in (temporary, cache) if each.exists() and each.stat().st_dev != device]
        # These were short before the job, which is not to blame for that, and may not even use them.
        self._free_at_first = {each: free_bytes(each) for each in others if is_nearly_full(each)}
        self._folders = [checkouts, *(each for each in others if each not in self._free_at_first)]
        self._used_up: Path | None = None
        # If the job runs out of room all the same, that is more likely its own doing.
        self.had_ample_room = all(
            disk.free >= min(ROOMY_BYTES, disk.total / 2) for disk in map(shutil.disk_usage, self._folders)
        )
        self._most_free, self._least_free = 0, math.inf
        self._was_full = self._has_complained = False
        self._last_output = self._complaints = b""
        self._began = time.time()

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

    async def other_full_disk(self, attempt: int) -> Path | None:
        """One that was short before the job and has run out, or any that may explain the job's complaint."""
        if self._used_up or not self._has_complained or self.ran_out:
            return self._used_up
        # A test may print those words, so in the end its failure counts. A control then tells whose it is.
        return await asyncio.to_thread(self._likely_disk, attempt) if attempt < PATIENT_ATTEMPTS else None

    def _likely_disk(self, attempt: int) -> Path | None:
        for disk in (*self._free_at_first, *_short_disks(self._checkouts)):
            with contextlib.suppress(OSError):
                is_used = (
                    bytes(disk).lower() + b"/" in self._complaints or disk.stat().st_ctime >= self._began
                )
                if is_used or is_full(disk) or disk in self._free_at_first or attempt <= DOUBTFUL_ATTEMPTS:
                    return disk
        return None

    async def run(self) -> None:
        while True:
            await asyncio.sleep(POLL_SECONDS if self.poll() > ROOMY_BYTES else CLOSE_POLL_SECONDS)

    def poll(self) -> float:
        """Returns the least room that any of the disks has."""
        least = math.inf
        for folder in self._folders:
            with contextlib.suppress(OSError):
                least = min(least, free := free_bytes(folder))
                self._was_full |= is_full(folder)
                if folder == self._checkouts:
                    self._most_free = max(self._most_free, free)
        self._least_free = min(self._least_free, least)
        for folder, at_first in self._free_at_first.items():
            with contextlib.suppress(OSError):
                least = min(least, free := free_bytes(folder))
                # Nearly every job needs the temporary folder.
                if free < at_first / 2 or (folder == self._temporary and is_full(folder)):
                    self._used_up = folder
        return least

    def printed(self, data: bytes) -> None:
        text = self._last_output + data.lower()
        if any(complaint in text for complaint in _COMPLAINTS):
            self._has_complained = True
            self._complaints = (self._complaints + text)[-MOST_COMPLAINT_BYTES:]
        self._last_output = text[-max(map(len, _COMPLAINTS)) :]


def _short_disks(but_for: Path) -> Iterator[Path]:
    points = mount_points()
    for point in answering(points):
        if points[point] and not f"{point}/".startswith(_SYSTEMS_OWN):
            with contextlib.suppress(OSError):
                folder = Path(point)
                is_usable = folder.is_dir() and folder.stat().st_dev != but_for.stat().st_dev
                if is_usable and is_nearly_full(folder):
                    yield folder
