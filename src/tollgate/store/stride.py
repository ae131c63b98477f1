"""Cuts a long transfer into pieces that suit the link."""

import contextlib
import math
import time
from collections.abc import Iterator

# A leader's lease is renewed behind each of its writes, so they grow only while they take less than this.
QUICK_WRITE_SECONDS = 0.5


class Stride:
    """How much to move at once. It starts small, so that even a link which keeps breaking carries some."""

    def __init__(self, least: int, most: int, *, writes: bool = False) -> None:
        self._least, self._most, self._size = least, most, least
        self._quick_seconds = QUICK_WRITE_SECONDS if writes else math.inf

    @contextlib.contextmanager
    def piece(self) -> Iterator[int]:
        size, self._size, began = self._size, self._least, time.monotonic()
        yield size
        if time.monotonic() - began < self._quick_seconds:
            self._size = min(2 * size, self._most)
