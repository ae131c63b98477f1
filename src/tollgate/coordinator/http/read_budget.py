"""Keeps a crowd of readers to a share of a coordinator's time and memory, so that writes get the rest."""

import asyncio
import time
import types
from collections.abc import Callable, Coroutine, Generator
from functools import partial
from typing import Any, TypeVar

from tollgate.base.errors import Unavailable
from tollgate.coordinator.http.lane import Lane

T = TypeVar("T")

# How much work may be done at a stretch, after a quiet spell.
BURST_SECONDS = 0.005
LONGEST_WAIT_SECONDS = 10.0
TOO_MANY = "the gate has more readers than it has time for: try again"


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
