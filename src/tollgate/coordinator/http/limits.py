"""Keeps a crowd of requests from slowing the gate: lanes, a budget for reads, and a pace for refusals."""

import asyncio
import contextlib
import random
import time
import types
from collections import OrderedDict
from collections.abc import AsyncIterator, Callable, Coroutine, Generator
from functools import partial
from typing import Any, TypeVar

from tollgate.base.errors import Unavailable
from tollgate.core.classes.turns import GRACE_SECONDS

T = TypeVar("T")

# How much work may be done at a stretch, after a quiet spell.
BURST_SECONDS = 0.005
LONGEST_WAIT_SECONDS = 10.0
TOO_MANY = "the gate has more readers than it has time for: try again"

# Each caller gets its refusals at this rate, after a first burst that is not held at all.
REFUSALS_A_SECOND, BURST = 100, 100
# A client that then rests as it was told must still be in time to keep its turn.
LONGEST_SECONDS = GRACE_SECONDS - 1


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


def lane_for_reads(places: int) -> Lane:
    return Lane(places, LONGEST_WAIT_SECONDS, partial(Unavailable, TOO_MANY))


class Budget:
    """Readers take turns. `is_crowded` says whether they must: a few may use all the time there is."""

    def __init__(self, share: float, is_crowded: Callable[[], bool]) -> None:
        self._share, self._is_crowded = share, is_crowded
        self._paid_at = 0.0
        self._line = asyncio.Lock()

    async def wait_turn(self) -> None:
        deadline = time.monotonic() + LONGEST_WAIT_SECONDS
        async with self._line:
            while (wait := self._paid_at - time.monotonic()) > 0:
                if self._paid_at > deadline:
                    raise Unavailable(TOO_MANY)
                await asyncio.sleep(wait + BURST_SECONDS)

    def charge(self, seconds: float) -> None:
        if self._is_crowded():
            since = max(self._paid_at, time.monotonic() - BURST_SECONDS / self._share)
            self._paid_at = since + seconds / self._share

    @types.coroutine
    def metered(self, work: Coroutine[Any, Any, T]) -> Generator[Any, Any, T]:
        """Awaits the work, and charges the CPU time of its own steps."""
        resume: Callable[[Any], Any] = work.send
        given = None
        while True:
            began = time.thread_time()
            try:
                awaited = resume(given)
            except StopIteration as end:
                result: T = end.value
                return result
            finally:
                self.charge(time.thread_time() - began)
            try:
                resume, given = work.send, (yield awaited)
            except BaseException as error:
                resume, given = work.throw, error


class RefusalPace:
    """Slows a client that ignores `Retry-After`, by holding its refusals back. See journal/classes.md.

    The coordinator that the client is connected to does this, after the request has left every lane. So a
    held refusal costs only its connection, and nobody else waits behind it.
    """

    def __init__(self) -> None:
        # By caller, when the last refusal may leave.
        self._last_at: dict[str, float] = {}

    def seconds_to_hold(self, caller: str, now: float) -> float:
        at = max(self._last_at.get(caller, 0), now - BURST / REFUSALS_A_SECOND) + 1 / REFUSALS_A_SECOND
        if at > now + LONGEST_SECONDS:
            # Those that came together must not come back together.
            return LONGEST_SECONDS * random.uniform(0.5, 1)
        self._last_at[caller] = at
        return max(0, at - now)

    async def hold(self, caller: str) -> None:
        await asyncio.sleep(self.seconds_to_hold(caller, time.monotonic()))
