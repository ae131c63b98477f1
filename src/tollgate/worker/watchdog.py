"""Times a running job and its silences, and says when to give up on it."""

import asyncio
import contextlib
import time
from collections.abc import Callable

from tollgate.core.verdicts.hangs import UNLEARNT, HangLimit, fixed_limit
from tollgate.protocol.messages import Start

# After a stall of this process, output that is waiting gets this long to be read.
RECHECK_SECONDS = 0.1


class Watchdog:
    def __init__(self, order: Start) -> None:
        self._limit = order.held.limit or UNLEARNT
        # If a control had longer than its suspect, an outage that slows every tree would fail that.
        factor = 1 if order.ticket.kind == "main" else order.patience
        self.fixed_limit = fixed_limit(order.job, factor, self._limit)
        self._order = order
        self._began = self._last_output = self._longest_silence = 0.0
        self._limit_changed = asyncio.Event()

    def begin(self) -> None:
        self._began = time.monotonic()
        self._last_output = self._longest_silence = 0.0

    @property
    def seconds(self) -> float:
        return time.monotonic() - self._began

    @property
    def silence(self) -> float:
        return self.seconds - self._last_output

    @property
    def longest_silence(self) -> float:
        return max(self._longest_silence, self.silence)

    def set_limit(self, limit: HangLimit) -> None:
        self._limit = limit
        self._limit_changed.set()

    def printed(self) -> None:
        self._longest_silence, self._last_output = self.longest_silence, self.seconds

    def is_stuck(self, test_seconds: float) -> bool:
        """Of a test that is still running. It counts as a silence, which it would be if it ran last."""
        seconds = min(test_seconds, self.seconds)
        self._longest_silence = max(self._longest_silence, seconds)
        return seconds >= self._limit.silence

    async def until_hung(self, on_silence: Callable[[], None]) -> None:
        """A job that has a timeout of its own is never hung, but its silence is a symptom all the same."""
        await self._until(lambda: min(self._limit.silent_at(self._last_output), self._hung_at()))
        on_silence()
        await self._until(self._hung_at)

    def _hung_at(self) -> float:
        return self._limit.hung_at(self._order.job, self._last_output, self._order.patience)

    async def _until(self, due: Callable[[], float]) -> None:
        while True:
            self._limit_changed.clear()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(min(due() - self.seconds, self.fixed_limit)):
                    await self._limit_changed.wait()
            if self.seconds >= due():
                await asyncio.sleep(RECHECK_SECONDS)
                if self.seconds >= due():
                    return
