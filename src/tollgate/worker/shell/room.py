"""Tells whether a disk ran short while a job ran. The job may have freed it again on its way out."""

import asyncio
import contextlib
import errno
import os
from collections.abc import Sequence
from pathlib import Path

from tollgate.worker.checkout.leftovers import TIGHT_BYTES, free_bytes, is_full

# No writer takes TIGHT_BYTES between two close looks, or ROOMY_BYTES between two others.
CLOSE_LOOK_SECONDS, LOOK_SECONDS = 0.02, 0.25
ROOMY_BYTES = 16 * TIGHT_BYTES
# What a job leaves is deleted at once, unless the disk has room for so many more like it.
SPARE_LEFTOVERS = 8
_COMPLAINTS = [os.strerror(number).lower().encode() for number in (errno.ENOSPC, errno.EDQUOT)]


class RoomWatch:
    """The first of `folders` is the checkout's."""

    def __init__(self, folders: Sequence[Path]) -> None:
        self._folders = folders
        self._most_free = 0
        self._was_tight = self._was_full = self._has_complained = False
        self._last_output = b""

    @property
    def may_have_run_out(self) -> bool:
        """A large reservation can fail on a disk that never gets tight."""
        return self._was_tight or self._was_full or self._has_complained

    @property
    def ran_out(self) -> bool:
        return self._was_full or (self._was_tight and self._has_complained)

    @property
    def left_much(self) -> bool:
        """Whether what the job may have left in its checkout could crowd out a neighbour."""
        free = free_bytes(self._folders[0])
        return (self._most_free - free) * SPARE_LEFTOVERS > free

    async def run(self) -> None:
        while True:
            await asyncio.sleep(LOOK_SECONDS if self.look() > ROOMY_BYTES else CLOSE_LOOK_SECONDS)

    def look(self) -> float:
        """Returns the least room that any of the disks has."""
        least = float("inf")
        for folder in self._folders:
            with contextlib.suppress(OSError):
                least = min(least, free := free_bytes(folder))
                self._was_full |= is_full(folder)
                if folder == self._folders[0]:
                    self._most_free = max(self._most_free, free)
        self._was_tight |= least < TIGHT_BYTES
        return least

    def printed(self, data: bytes) -> None:
        text = self._last_output + data.lower()
        self._has_complained |= any(complaint in text for complaint in _COMPLAINTS)
        self._last_output = text[-max(map(len, _COMPLAINTS)) :]
