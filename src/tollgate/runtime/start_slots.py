"""Lets only a few of a coordinator's gates start or take over at once. See journal/idle-gates.md.

Hundreds at once starve each other of the processor, lose their leases, and begin again without end.
"""

import asyncio
import os
import random
import time
from fcntl import LOCK_EX, LOCK_NB, flock
from pathlib import Path

# A place is given up by then, as when the origin is silent. Only a frozen gate holds one for twice that.
HOLD_SECONDS = 10.0
FIRST_RETRY_SECONDS, LONGEST_RETRY_SECONDS = 0.1, 3.0


class StartSlots:
    """Each is a lock on a file, so it is freed when its holder dies. With no folder there is no limit."""

    def __init__(self, folder: Path | None = None) -> None:
        count = max(2, len(os.sched_getaffinity(0)))
        self._files = [folder / f"place-{number}" for number in range(count)] if folder else []
        self._held: tuple[int, asyncio.TimerHandle] | None = None

    async def enter(self) -> None:
        seconds = FIRST_RETRY_SECONDS
        while not self.try_to_enter():
            await asyncio.sleep(random.uniform(0, seconds))
            seconds = min(1.2 * seconds, LONGEST_RETRY_SECONDS)

    def try_to_enter(self) -> bool:
        try:
            return bool(self._held) or any(map(self._take, self._files)) or all(map(_is_stuck, self._files))
        except OSError:
            # A full disk must not keep a gate from leading.
            return True

    def leave(self) -> None:
        if self._held:
            os.close(self._held[0])
            self._held[1].cancel()
        self._held = None

    def _take(self, file: Path) -> bool:
        descriptor = os.open(file, os.O_RDONLY | os.O_CREAT, 0o600)
        try:
            flock(descriptor, LOCK_EX | LOCK_NB)
            os.utime(descriptor)
            self._held = descriptor, asyncio.get_running_loop().call_later(HOLD_SECONDS, self.leave)
        except BlockingIOError:
            pass
        finally:
            if not self._held:
                os.close(descriptor)
        return bool(self._held)


def _is_stuck(file: Path) -> bool:
    return abs(time.time() - file.stat().st_mtime) > 2 * HOLD_SECONDS
