"""Under a pace, refs that need no lease ride along with the next push, and never take a landing's turn."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass, field

from tollgate.git.mirror.rate_limit import PushRateLimit
from tollgate.git.mirror.remote import OriginDown
from tollgate.git.origin.push import PushRefused
from tollgate.runtime.tasks import race

# A refusal does not say whose refs the host objects to. So for this many turns, each pushes alone.
TURNS_APART = 6

Push = Callable[[Sequence[str], Mapping[str, str]], Awaitable[None]]


@dataclass(eq=False)
class _Rider:
    refspecs: Sequence[str]
    has_ridden: asyncio.Event = field(default_factory=asyncio.Event)
    error: BaseException | None = None


class SharedPushes:
    def __init__(self, pace: PushRateLimit, push: Push) -> None:
        self._pace, self._push = pace, push
        self._waiting: list[_Rider] = []
        self._apart_until = 0.0

    async def lead(self, refspecs: Sequence[str], leases: Mapping[str, str]) -> None:
        """Takes along all that waits. If the refusal `was_shared`, the next try is alone."""
        async with self._pace.turn():
            riders = list[_Rider]()
            if time.monotonic() >= self._apart_until:
                riders, self._waiting = self._waiting, []
            try:
                await self._push([*refspecs, *(each for rider in riders for each in rider.refspecs)], leases)
            except BaseException as error:
                if riders and isinstance(error, PushRefused):
                    error.was_shared = True
                    self._apart_until = time.monotonic() + TURNS_APART * self._pace.gap_seconds
                for rider in riders:
                    rider.error = error
                raise
            finally:
                for rider in riders:
                    rider.has_ridden.set()

    async def ride(self, refspecs: Sequence[str]) -> None:
        """In the next push, or in its own if nobody else wants the turn. It is refused only by itself."""
        if not self._pace.gap_seconds:
            await self._push(refspecs, {})
            return
        self._waiting.append(rider := _Rider(refspecs))
        try:
            await race(self._until_carried(rider), self._lead_if_still_waiting(rider))
        except PushRefused as refusal:
            if not refusal.was_shared:
                raise
            await self._push(refspecs, {})
        finally:
            if rider in self._waiting:
                self._waiting.remove(rider)

    async def _until_carried(self, rider: _Rider) -> None:
        await rider.has_ridden.wait()
        if isinstance(rider.error, PushRefused | OriginDown):
            raise rider.error
        if rider.error:
            raise OriginDown("can't push to the origin: the push was broken off")

    async def _lead_if_still_waiting(self, rider: _Rider) -> None:
        # It joins the line last, behind any landing that is ready by then.
        await self._pace.until_free()
        async with self._pace.turn():
            if rider in self._waiting:
                self._waiting.remove(rider)
                await self.lead(rider.refspecs, {})
            else:
                await self._until_carried(rider)
