"""Serves numbered jobs a few at a time, the most urgent first, and shares the event loop among them."""

import asyncio
import contextlib
import heapq
import time
from collections.abc import Awaitable, Callable

from tollgate.runtime.notifier import Notifier
from tollgate.runtime.tasks import race

TURN_SECONDS = 0.01


class Turns:
    """Has merges yield the event loop every `TURN_SECONDS`. Each yield may cost a planning pass."""

    def __init__(self) -> None:
        self._ends_at = 0.0
        self._background = asyncio.Lock()

    async def take(self, *, in_background: bool = False) -> bool:
        """Returns whether it gave way. Of all the work in the background, only one has a turn at a time."""
        if time.monotonic() <= self._ends_at:
            return False
        async with self._background if in_background else contextlib.nullcontext():
            await asyncio.sleep(0)
        self._ends_at = time.monotonic() + TURN_SECONDS
        return True


class Lanes:
    """One more lane takes only a job that is more urgent than all under way, so that it waits for none."""

    def __init__(self, count: int, serve: Callable[[int], Awaitable[None]]) -> None:
        self._count, self._serve = count, serve
        self._waiting: list[tuple[int, int]] = []
        self._under_way: list[int] = []
        self._added = Notifier()

    def add(self, priority: int, job: int) -> None:
        """A lower `priority` is served first."""
        heapq.heappush(self._waiting, (priority, job))
        self._added.notify()

    async def run(self) -> None:
        ordinary = (self._lane(lambda _: True) for _ in range(self._count))
        await race(*ordinary, self._lane(lambda priority: priority < min(self._under_way, default=priority)))

    async def _lane(self, takes: Callable[[int], bool]) -> None:
        while True:
            while not (self._waiting and takes(self._waiting[0][0])):
                await self._added.wait()
            priority, job = heapq.heappop(self._waiting)
            self._under_way.append(priority)
            try:
                await self._serve(job)
            finally:
                self._under_way.remove(priority)
