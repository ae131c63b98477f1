"""Spaces pushes out, for a host that allows only so many a minute."""

import asyncio
import contextlib
import math
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from contextvars import ContextVar

# The host's clock and another leader's differ from ours, and the host must still never count one too many.
MARGIN = 1.03
LEASE_LOOK_SECONDS = 0.1

_confirm_loan: ContextVar[Callable[[], Awaitable[None]]] = ContextVar("confirm_loan")


class PushRateLimit:
    """Turns are given in order of asking, so neither pins nor landings can starve the other."""

    def __init__(self, pushes_per_minute: float | None) -> None:
        self.gap_seconds = MARGIN * 60 / pushes_per_minute if pushes_per_minute else 0.0
        self._line = asyncio.Lock()
        self._holder: object = None
        self._free_at = 0.0
        self._leads_until = math.inf
        self._began_at = self._push_seconds = 0.0

    @property
    def turn_seconds(self) -> float:
        """From one push to the next, if they take as long as the last. One that hung counts as one gap."""
        return self.gap_seconds + min(self._push_seconds, self.gap_seconds)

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
            if self.gap_seconds and (confirm := _confirm_loan.get(None)):
                await confirm()
            self._began_at = time.monotonic()
            self._free_at = self._began_at + self.gap_seconds

    def note_end(self) -> None:
        """Call after each push, whatever became of it. It may have reached the host only just now."""
        self._push_seconds = time.monotonic() - self._began_at
        self._free_at = max(self._free_at, time.monotonic() + self.gap_seconds / MARGIN)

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


@contextlib.contextmanager
def borrowed_turns(confirm: Callable[[], Awaitable[None]]) -> Iterator[None]:
    """For pushes in another process's turns. `confirm` runs just before each, and raises to stop it."""
    token = _confirm_loan.set(confirm)
    try:
        yield
    finally:
        _confirm_loan.reset(token)
