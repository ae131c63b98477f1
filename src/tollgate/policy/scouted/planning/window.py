"""The adaptive window: how many places of the queue may have chain builds."""

import math

from tollgate.base.config import Queue
from tollgate.policy.scouted.inference.rates import Rates

# Less waste than this share of the window's builds, or the pool's, is not worth any wait.
LEAST_WASTE = 0.05
# Beyond a place for each build that the pool can run, so that a small pool can carry changes.
SPARE_PLACES = 64


class Window:
    """Its size is kept in the rates, which survive a failover. Until it first moves, it follows the pool."""

    def __init__(self, settings: Queue, rates: Rates, wasteful: float) -> None:
        self._settings, self._rates, self._wasteful = settings, rates, wasteful
        self._capacity = self._least = 0
        self._shrunk_at = -math.inf
        # In seconds of chain builds, fading over about a run.
        self._spent = self._wasted = 0.0

    @property
    def size(self) -> int:
        return self._bounded(
            self._rates.window or self._settings.window_start or self._capacity + SPARE_PLACES
        )

    def _bounded(self, size: int) -> int:
        size = max(size, self._least, self._settings.window_floor)
        return min(size, self._settings.window_ceiling or size)

    def fit(self, capacity: int, waiting_long: int) -> None:
        """Unless an operator has sized it, it reaches all who have waited long: they set the tail."""
        self._capacity, self._least = capacity, 0 if self._settings.window_start else waiting_long

    def grow(self, merged: int, queued: int) -> None:
        """It grows only while changes wait outside it."""
        if queued + merged > self.size:
            self._rates.window = self._bounded(self.size + self._settings.window_increase * merged)

    def spend(self, builds: int, seconds: float, run: float) -> None:
        """So many chain builds have each run for so much longer."""
        fading = math.exp(-seconds / run)
        self._spent, self._wasted = self._spent * fading + builds * seconds, self._wasted * fading

    def waste(self, seconds: float, now: float, run: float) -> None:
        """A failure has forced a rebuild. It shrinks at most once a run, so a bad spell can't close it."""
        self._wasted += seconds
        least = max(self._wasteful * self._spent, LEAST_WASTE * min(self.size, self._capacity) * run)
        if seconds and self._wasted > least and abs(now - self._shrunk_at) >= run:
            self._shrunk_at = now
            self._rates.window = self._bounded(self.size // self._settings.window_divisor)
