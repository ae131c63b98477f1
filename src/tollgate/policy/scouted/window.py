"""The adaptive window: how many places of the queue may have chain builds."""

import math
from collections.abc import Iterable

from tollgate.base.config import Queue
from tollgate.core.model import Build

# The window's start and its least size are so many places for each build that the pool can run.
PLACES, LEAST_PLACES = 3.5, 2.0
# So many more let a small pool carry changes.
SPARE_PLACES = 64
# It shrinks when this share of the chain's worker time is thrown away, and this share of the pool's.
WASTEFUL, LEAST_WASTE = 0.4, 0.05


class Window:
    def __init__(self, settings: Queue, remembered: int) -> None:
        self._settings = settings
        # 0 until it first moves. Until then it follows the pool.
        self.moved_to = remembered
        # The builds that the pool can run at once.
        self.capacity = 0
        self._shrunk_at = -math.inf
        # In seconds of chain builds, fading over about a run.
        self._spent = self._wasted = 0.0

    @property
    def size(self) -> int:
        start = self._settings.window_start or int(PLACES * self.capacity) + SPARE_PLACES
        return self._bounded(self.moved_to or start)

    def _bounded(self, size: int) -> int:
        affordable = 0 if self._settings.window_start else int(LEAST_PLACES * self.capacity)
        size = max(size, self._settings.window_floor, affordable)
        return min(size, self._settings.window_ceiling or size)

    def grow(self, merged: int, queued: int) -> None:
        """It grows only while changes wait outside it."""
        if queued + merged > self.size:
            self.moved_to = self._bounded(self.size + self._settings.window_increase * merged)

    def spend(self, builds: int, seconds: float, run: float) -> None:
        """So many chain builds have each run for so much longer."""
        fading = math.exp(-seconds / run)
        self._spent, self._wasted = self._spent * fading + builds * seconds, self._wasted * fading

    def waste(self, builds: Iterable[Build], now: float, run: float) -> None:
        """These builds were in vain. It shrinks at most once a run, so a bad spell can't close it."""
        seconds = sum((each.ended_at or now) - (each.started_at or each.ended_at or now) for each in builds)
        self._wasted += seconds
        least = max(WASTEFUL * self._spent, LEAST_WASTE * min(self.size, self.capacity) * run)
        if seconds and self._wasted > least and abs(now - self._shrunk_at) >= run:
            self._shrunk_at = now
            self.moved_to = self._bounded(self.size // self._settings.window_divisor)
