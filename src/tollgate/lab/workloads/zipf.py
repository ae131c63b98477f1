"""Ranks that are drawn by Zipf's law."""

from bisect import bisect_right
from itertools import accumulate


class Zipf:
    def __init__(self, size: int, exponent: float, offset: int = 0) -> None:
        """An `offset` makes the most popular less dominant."""
        self._bounds = list(accumulate((rank + offset) ** -exponent for rank in range(1, size + 1)))

    def pick(self, draw: float) -> int:
        """The rank, from 0, for a uniform draw in [0, 1)."""
        return min(bisect_right(self._bounds, draw * self._bounds[-1]), len(self._bounds) - 1)
