"""Readers who ask the same thing share one answer, so that one more of them costs no more work."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

from tollgate.runtime.tasks import shared_task

# The longest that a read waits for the one before it, while it gathers readers.
GATHER_SECONDS = 0.5

T = TypeVar("T")
Fetch = Callable[[], Awaitable[T]]


class SharedReads(Generic[T]):
    def __init__(self) -> None:
        self._gathering: dict[str, asyncio.Task[T]] = {}
        self._under_way: dict[str, asyncio.Task[T]] = {}
        # Each with the time at which it was asked for.
        self._recent: dict[str, tuple[float, asyncio.Task[T]]] = {}

    async def fresh(self, key: str, fetch: Fetch[T]) -> T:
        """From a read that begins after this call, and so reflects every earlier answer of the gate."""
        return await asyncio.shield(self._next(key, fetch))

    async def recent(self, key: str, fetch: Fetch[T], seconds: float) -> T:
        """From a read that began at most so long ago. The last reply to each key is kept."""
        now = time.monotonic()
        if key not in self._recent or self._recent[key][0] < now - seconds:
            self._recent[key] = now, self._next(key, fetch)
        return await asyncio.shield(self._recent[key][1])

    def _next(self, key: str, fetch: Fetch[T]) -> asyncio.Task[T]:
        if key not in self._gathering:
            self._gathering[key] = shared_task(self._read(key, fetch))
        return self._gathering[key]

    async def _read(self, key: str, fetch: Fetch[T]) -> T:
        if before := self._under_way.get(key):
            await asyncio.wait([before], timeout=GATHER_SECONDS)
        own = self._under_way[key] = self._gathering.pop(key)
        try:
            return await fetch()
        finally:
            if self._under_way.get(key) is own:
                del self._under_way[key]
