"""Shares the event loop. A leader whose loop stands still for a whole lease is replaced."""

import asyncio
import contextlib
import time

TURN_SECONDS = 0.01


class Turns:
    """Has long work yield the event loop every `TURN_SECONDS`. Each yield may cost a planning pass."""

    def __init__(self) -> None:
        self._ends_at = time.monotonic() + TURN_SECONDS
        self._background = asyncio.Lock()

    async def take(self, *, in_background: bool = False) -> bool:
        """Returns whether it gave way. Of all the work in the background, only one has a turn at a time."""
        if time.monotonic() <= self._ends_at:
            return False
        async with self._background if in_background else contextlib.nullcontext():
            await asyncio.sleep(0)
        self._ends_at = time.monotonic() + TURN_SECONDS
        return True
