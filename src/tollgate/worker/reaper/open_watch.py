"""Tells whether a job has opened one file. Where it can't tell, it says that the job has."""

import contextlib
import os

from tollgate.worker.reaper.mounter import libc

IN_OPEN = 0x20


class OpenWatch:
    def __init__(self, file: str) -> None:
        self._events = libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)
        libc.inotify_add_watch(self._events, os.fsencode(file), IN_OPEN)
        self._works = False

    def begin(self) -> None:
        """Call it once the check has read the file, in the way that the job would. That proves the watch."""
        self._works = self._take_events()

    def was_opened(self) -> bool:
        return not self._works or self._take_events()

    def close(self) -> None:
        with contextlib.suppress(OSError):
            os.close(self._events)

    def _take_events(self) -> bool:
        with contextlib.suppress(OSError):
            return bool(os.read(self._events, 4096))
        return False
