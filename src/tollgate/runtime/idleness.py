"""Lets a gate that has nothing to do look around less often. See journal/idle-gates.md.

Its rests grow with the time since anything happened, and all end at once when something does.
"""

import asyncio
import time
from collections.abc import Callable
from contextvars import ContextVar

# A rest may last this share of the time for which the gate has been idle.
REST_SHARE = 0.5
IDLE_SECONDS = 15.0


class Idleness:
    def __init__(self, has_nothing_to_do: Callable[[], bool] = bool) -> None:
        self._has_nothing_to_do = has_nothing_to_do
        self._busy_at = time.monotonic()
        self._sleepers: set[asyncio.Future[bool]] = set()

    def govern(self) -> None:
        """From now on it decides the rests of this task, and of the tasks that this one starts."""
        _governing.set(self)

    def stir(self) -> bool:
        self._busy_at = time.monotonic()
        for sleeper in self._sleepers:
            _wake(sleeper, False)
        return bool(self._sleepers)

    def stretch(self, seconds: float, longest: float) -> float:
        if not self._has_nothing_to_do():
            self._busy_at = time.monotonic()
        return max(seconds, min(longest, REST_SHARE * (time.monotonic() - self._busy_at)))

    async def sleep(self, seconds: float) -> bool:
        """Returns whether nothing cut it short."""
        loop = asyncio.get_running_loop()
        sleeper: asyncio.Future[bool] = loop.create_future()
        self._sleepers.add(sleeper)
        timer = loop.call_later(seconds, _wake, sleeper, True)
        try:
            return await sleeper
        finally:
            timer.cancel()
            self._sleepers.remove(sleeper)


_governing = ContextVar[Idleness | None]("idleness", default=None)


def stretched(seconds: float, *, if_idle: float) -> float:
    """How long a rest that began now would last."""
    idleness = _governing.get()
    return idleness.stretch(seconds, if_idle) if idleness else seconds


async def rest(seconds: float, *, if_idle: float = IDLE_SECONDS) -> float:
    """Sleeps for `seconds`, or up to `if_idle`. Returns for how long, or 0 if it was woken early."""
    idleness, longer = _governing.get(), stretched(seconds, if_idle=if_idle)
    if not idleness or longer == seconds:
        await asyncio.sleep(seconds)
        return seconds
    return longer if await idleness.sleep(longer) else 0.0


def stir() -> bool:
    """Call whenever the gate may have got something to do. Returns whether it was idle."""
    idleness = _governing.get()
    return bool(idleness and idleness.stir())


def _wake(sleeper: asyncio.Future[bool], has_slept: bool) -> None:
    if not sleeper.done():
        sleeper.set_result(has_slept)
