"""Watches a running job: times it and its silences, says when to give up on it, and gathers its symptoms."""

import asyncio
import contextlib
import time
from collections.abc import Callable

from tollgate.core.health.hangs import UNLEARNT, HangLimit, fixed_limit
from tollgate.core.model import MAX_SYMPTOMS, Symptom
from tollgate.protocol.messages import Start

# After a stall of this process, output that is waiting gets this long to be read.
RECHECK_SECONDS = 0.1

TEST_NAME_CHARACTERS = 300


class Watchdog:
    def __init__(self, start: Start) -> None:
        self._limit = start.held.limit or UNLEARNT
        # If a control had longer than its suspect, an outage that slows every tree would fail that.
        factor = 1 if start.ticket.kind == "main" else start.patience
        self.fixed_limit = fixed_limit(start.job, factor, self._limit)
        self._start = start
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
        """Whether a test that is still running has run unusually long.

        It counts as a silence, which it would be if it ran last.
        """
        seconds = min(test_seconds, self.seconds)
        self._longest_silence = max(self._longest_silence, seconds)
        return seconds >= self._limit.silence

    async def until_hung(self, on_silence: Callable[[], None]) -> None:
        """A job that has a timeout of its own is never hung, but its silence is a symptom all the same."""
        await self._until(lambda: min(self._limit.silent_at(self._last_output), self._hung_at()))
        on_silence()
        await self._until(self._hung_at)

    def _hung_at(self) -> float:
        return self._limit.hung_at(self._start.job, self._last_output, self._start.patience)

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


def short_name(test: str | None) -> str | None:
    return test[:TEST_NAME_CHARACTERS] if test else None


class Symptoms:
    """Gathers the symptoms of one running shard, within a bound. The worker and the simulator both use it."""

    def __init__(self, shard: int) -> None:
        self.seen: tuple[Symptom, ...] = ()
        self._shard = shard
        self._tests: set[str | None] = set()

    def add(self, seconds: float, test: str | None) -> bool:
        """Returns whether it is news. Each test is kept once, and so is a silence, which has no test."""
        # The last place is kept for a silence.
        if test is not None and (not test or len(self.seen) >= MAX_SYMPTOMS - 1):
            return False
        if (test := short_name(test)) in self._tests:
            return False
        self._tests.add(test)
        self.seen += (Symptom(self._shard, round(seconds, 3), test),)
        return True
