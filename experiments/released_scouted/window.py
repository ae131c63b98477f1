"""The adaptive window: how many places of the queue may have chain builds."""

import math

from experiments.released_scouted.rates import Rates
from tollgate.base.config import Queue

# Unless configured, it starts at this many places for each build that the pool can run.
PLACES_PER_BUILD = 2


class Window:
    """Its size is kept in the rates, which survive a failover."""

    def __init__(self, settings: Queue, rates: Rates) -> None:
        self._settings, self._rates = settings, rates
        self._ceiling = settings.window_ceiling
        self._shrunk_at = -math.inf
        self._resize(rates.window or settings.window_start or 0)

    @property
    def size(self) -> int:
        return self._rates.window

    def _resize(self, size: int) -> None:
        self._rates.window = max(self._settings.window_floor, min(size, self._ceiling or size))

    def fit(self, capacity: int, max_carry: int) -> None:
        """Workers that join widen it at once. It never grows past what the pool could build."""
        settings, rates = self._settings, self._rates
        joined, rates.capacity = max(0, capacity - rates.capacity), max(capacity, rates.capacity)
        afforded = rates.capacity * max(PLACES_PER_BUILD, max_carry // 2)
        self._ceiling = settings.window_ceiling or max(afforded, settings.window_start or 0)
        self._resize(self.size + (0 if settings.window_start else PLACES_PER_BUILD * joined))

    def grow(self, merged: int) -> None:
        self._resize(self.size + self._settings.window_increase * merged)

    def shrink(self, now: float, run_seconds: float) -> None:
        """At most once a run: it takes a run's merges to grow back, and one bad spell must not close it."""
        if abs(now - self._shrunk_at) >= run_seconds:
            self._shrunk_at = now
            self._resize(self.size // self._settings.window_divisor)
