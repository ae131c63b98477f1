"""Bounds the requests of one kind that are under way, so that more of them can't make each cost more."""

import asyncio
import contextlib
import time
from collections import OrderedDict
from collections.abc import AsyncIterator, Callable

from tollgate.base.errors import Unavailable


class Lane:
    """Lets so many be under way. The others wait in line, and hold nothing meanwhile.

    One that gets no place in time is refused, before any work has been spent on it. So is a newcomer, at
    once, while the first in line has waited for half of that time.
    """

    def __init__(self, places: int, longest_wait_seconds: float, refusal: Callable[[], Unavailable]) -> None:
        self._places = asyncio.Semaphore(places)
        self._longest_wait_seconds, self._refusal = longest_wait_seconds, refusal
        self._waiting_since = OrderedDict[object, float]()
        self.under_way = 0

    @contextlib.asynccontextmanager
    async def place(self) -> AsyncIterator[None]:
        now, ticket = time.monotonic(), object()
        if now - next(iter(self._waiting_since.values()), now) > self._longest_wait_seconds / 2:
            raise self._refusal()
        self._waiting_since[ticket] = now
        try:
            async with asyncio.timeout(self._longest_wait_seconds):
                await self._places.acquire()
        except TimeoutError:
            raise self._refusal() from None
        finally:
            del self._waiting_since[ticket]
        self.under_way += 1
        try:
            yield
        finally:
            self.under_way -= 1
            self._places.release()
