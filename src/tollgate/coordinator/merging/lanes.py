"""Serves numbered jobs a few at a time, the most urgent first."""

import heapq
from collections.abc import Awaitable, Callable

from tollgate.runtime.tasks import Notifier, race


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

    def next_up(self, count: int) -> list[int]:
        return [job for _, job in heapq.nsmallest(count, self._waiting)]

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
