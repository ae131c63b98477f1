"""Sets of changes as the bits of a number. Ten thousand take a kilobyte, and microseconds to combine."""

from collections.abc import Collection, Iterator
from typing import NamedTuple


class IdSet(NamedTuple):
    # The id for which the lowest bit stands.
    first: int = 0
    bits: int = 0

    @staticmethod
    def of(ids: Collection[int]) -> "IdSet":
        first = min(ids, default=0)
        return IdSet(first, sum(1 << (id - first) for id in ids))

    def ids(self) -> Iterator[int]:
        """From the highest."""
        bits = self.bits
        while bits:
            yield self.first + (top := bits.bit_length() - 1)
            bits ^= 1 << top

    def plus(self, other: "IdSet") -> "IdSet":
        if not (self.bits and other.bits):
            return self if self.bits else other
        first = min(self.first, other.first)
        return IdSet(first, self._bits_from(first) | other._bits_from(first))

    def minus(self, other: "IdSet") -> "IdSet":
        return self._only(self.bits & ~other._bits_from(self.first))

    def shared_with(self, other: "IdSet") -> "IdSet":
        return self._only(self.bits & other._bits_from(self.first))

    def _bits_from(self, first: int) -> int:
        return self.bits << (self.first - first) if first < self.first else self.bits >> (first - self.first)

    def _only(self, bits: int) -> "IdSet":
        """The lowest bit is always set, so that equal sets are equal tuples."""
        unused = (bits & -bits).bit_length() - 1
        return IdSet(self.first + unused, bits >> unused) if bits else IdSet()
