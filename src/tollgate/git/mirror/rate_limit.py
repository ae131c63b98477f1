"""Spaces pushes out, for a host that allows only so many a minute."""

import asyncio
import contextlib
import math
import time
from collections import deque
from collections.abc import AsyncIterator

# A push takes a varying time to reach the host, which must still never count one too many.
MARGIN = 1.03
# A slow one can outlast that margin. So a push also waits out this many gaps from the end of an earlier one.
WINDOW_PUSHES = 6
LEASE_LOOK_SECONDS = 0.1


class PushRateLimit:
    """Turns are given in order of asking, so neither pins nor landings can starve the other."""

    def __init__(self, pushes_per_minute: float | None) -> None:
        self.gap_seconds = MARGIN * 60 / pushes_per_minute if pushes_per_minute else 0.0
        self._line = asyncio.Lock()
        self._holder: object = None
        self._free_at = 0.0
        self._leads_until = math.inf
        self._ends: deque[float] = deque(maxlen=min(WINDOW_PUSHES, int(pushes_per_minute or 1)))

    @contextlib.asynccontextmanager
    async def turn(self) -> AsyncIterator[None]:
        """Waits until a push is allowed, and keeps it for this task, which can then fill it."""
        if not self.gap_seconds or self._holder is asyncio.current_task():
            yield
            return
        async with self._line:
            await self.until_free()
            self._holder = asyncio.current_task()
            try:
                yield
            finally:
                self._holder = None

    async def spend(self) -> None:
        """Call just before each push."""
        async with self.turn():
            await self.until_free()
            while self.gap_seconds and time.monotonic() > self._leads_until:
                await asyncio.sleep(LEASE_LOOK_SECONDS)
            self._free_at = time.monotonic() + self.gap_seconds

    def note_end(self) -> None:
        """Call after each push, whatever became of it. The host counted it by then at the latest."""
        self._ends.append(time.monotonic())
        if len(self._ends) == self._ends.maxlen:
            self._free_at = max(self._free_at, self._ends[0] + len(self._ends) * self.gap_seconds / MARGIN)

    def note_lease(self, seconds: float = math.inf) -> None:
        """After so long the turns may be another leader's, as when this one wakes from a freeze."""
        self._leads_until = time.monotonic() + seconds

    def note_other_pusher(self) -> None:
        """The last leader may have pushed until a moment ago."""
        self._free_at = max(self._free_at, time.monotonic() + self.gap_seconds)

    async def until_free(self, *, sooner: float = 0.0) -> None:
        """Or until so many seconds before that. It keeps no place in the line."""
        while (wait := self._free_at - sooner - time.monotonic()) > 0:
            await asyncio.sleep(wait)
