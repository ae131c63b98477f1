"""Shares the event loop between long work, such as merges, and short work, such as an approval."""

import asyncio
import contextlib
import functools
import math
import time

TURN_SECONDS = 0.005
# One reply from the store or from git wakes about this many callbacks, one in each pass of the loop.
PASSES_BETWEEN_TURNS = 8


class Turns:
    """Has long work give way every `TURN_SECONDS`. Short work then runs before any other turn."""

    def __init__(self) -> None:
        self._ends_at = time.monotonic() + TURN_SECONDS
        self._background = asyncio.Lock()

    async def take(self, *, in_background: bool = False) -> bool:
        """Returns whether it gave way. All work in the background together gets half of one task's turns."""
        if time.monotonic() <= self._ends_at:
            return False
        # A task may hold several, and one's wait is not another's work.
        self._ends_at = (line := _line(asyncio.get_running_loop())).turn_ends_at
        if time.monotonic() <= self._ends_at:
            return False
        async with self._background if in_background else contextlib.nullcontext():
            for _ in range(1 + in_background):
                async with line:
                    await _let_short_work_run()
        self._ends_at = line.turn_ends_at = time.monotonic() + TURN_SECONDS
        return True


class _Line(asyncio.Lock):
    turn_ends_at = -math.inf


@functools.lru_cache(maxsize=8)
def _line(loop: asyncio.AbstractEventLoop) -> _Line:
    return _Line()


async def _let_short_work_run() -> None:
    ends_at = time.monotonic() + TURN_SECONDS
    for _ in range(PASSES_BETWEEN_TURNS):
        await asyncio.sleep(0)
        if time.monotonic() > ends_at:
            return
