"""Shares the event loop between long work, such as merges, and short work, such as an approval."""

import asyncio
import contextlib
import functools
import math
import time
from collections.abc import Iterator
from contextvars import ContextVar

TURN_SECONDS = 0.005
# One reply from the store or from git wakes about this many callbacks, one in each pass of the loop.
PASSES_BETWEEN_TURNS = 8
# How long all urgent work together may hold one pass of the loop, and for how long one piece stays urgent.
URGENT_TURN_SECONDS, URGENT_SECONDS = 0.02, 0.25
TASKS_A_PASS = 40
# The loop is idle if it has computed for less than this share of a short sleep.
IDLE_SLEEP_SECONDS, IDLE_SHARE = 0.001, 0.3

_urgent_until = ContextVar("urgent_until", default=-math.inf)


@contextlib.contextmanager
def urgently() -> Iterator[None]:
    """Marks work that a build waits for. It stands in no line and has longer turns, unless it proves long."""
    earlier = _urgent_until.set(time.monotonic() + URGENT_SECONDS)
    try:
        yield
    finally:
        _urgent_until.reset(earlier)


async def thin_out() -> None:
    """Spreads a crowd of tasks that woke together over several passes of the loop, in their order."""
    loop = asyncio.get_running_loop()
    await _line(loop).crowd.acquire()
    loop.call_soon(_line(loop).crowd.release)


async def rest_while_busy(seconds: float) -> None:
    """Leaves the loop to other work for so long, or until there is none."""
    ends_at = time.monotonic() + seconds
    while True:
        computed = time.thread_time()
        await asyncio.sleep(IDLE_SLEEP_SECONDS)
        if time.monotonic() >= ends_at or time.thread_time() - computed < IDLE_SHARE * IDLE_SLEEP_SECONDS:
            return


class Turns:
    """Has long work give way every `TURN_SECONDS`. Short work then runs before any other turn."""

    def __init__(self) -> None:
        self._ends_at = time.monotonic() + TURN_SECONDS
        self._background = asyncio.Lock()

    async def take(self, *, in_background: bool = False) -> bool:
        """Returns whether it gave way. All work in the background together gets half of one task's turns."""
        if time.monotonic() <= self._ends_at:
            return False
        line = _line(asyncio.get_running_loop())
        if time.monotonic() < _urgent_until.get():
            return await line.take_urgently()
        # A task may hold several, and one's wait is not another's work.
        self._ends_at = line.turn_ends_at
        if time.monotonic() <= self._ends_at:
            return False
        async with self._background if in_background else contextlib.nullcontext():
            for _ in range(2 if in_background else 1):
                async with line:
                    await _let_short_work_run()
        self._ends_at = line.turn_ends_at = time.monotonic() + TURN_SECONDS
        return True


class _Line(asyncio.Lock):
    def __init__(self) -> None:
        super().__init__()
        self.turn_ends_at = -math.inf
        self.crowd = asyncio.Semaphore(TASKS_A_PASS)
        self._urgent_since: float | None = None
        self._urgent_rest = asyncio.Lock()

    async def take_urgently(self) -> bool:
        # All of it rests together, or short work would get one pass for each of these turns.
        if self._urgent_rest.locked():
            async with self._urgent_rest:
                return True
        if self._urgent_since is None:
            self._urgent_since = time.monotonic()
            asyncio.get_running_loop().call_soon(self._end_urgent_turn)
        if is_over := time.monotonic() > self._urgent_since + URGENT_TURN_SECONDS:
            async with self._urgent_rest:
                await _let_short_work_run()
        return is_over

    def _end_urgent_turn(self) -> None:
        self._urgent_since = None


@functools.lru_cache(maxsize=8)
def _line(loop: asyncio.AbstractEventLoop) -> _Line:
    return _Line()


async def _let_short_work_run() -> None:
    ends_at = time.monotonic() + TURN_SECONDS
    for _ in range(PASSES_BETWEEN_TURNS):
        await asyncio.sleep(0)
        if time.monotonic() > ends_at:
            return
