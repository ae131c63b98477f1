"""Finds known secrets in output. A job can make them many thousands, so few are searched for at a time."""

import bisect
from collections.abc import Iterable, Iterator

from tollgate.worker.printed_secrets import MASK

# So many searches cost less than listing the pieces of the output.
FEW = 50
PIECE_BYTES = 4


class _Alike:
    """Secrets with the same first piece."""

    __slots__ = ("_longest", "_sorted")

    def __init__(self) -> None:
        self._sorted: list[bytes] = []
        self._longest = 0

    def add(self, secret: bytes) -> None:
        bisect.insort(self._sorted, secret)
        self._longest = max(self._longest, len(secret))

    def candidates(self, data: bytes) -> Iterable[bytes]:
        """Any other is neither in `data`, nor begun at its end."""
        return self._sorted if len(self._sorted) <= FEW else set(self._begun_in(data))

    def _begun_in(self, data: bytes) -> Iterator[bytes]:
        piece, start = self._sorted[0][:PIECE_BYTES], -1
        while (start := data.find(piece, start + 1)) >= 0:
            part = data[start : start + self._longest]
            place = bisect.bisect_right(self._sorted, part)
            if place < len(self._sorted) and self._sorted[place].startswith(part):
                yield self._sorted[place]
            # Any secret that begins `part` also begins the last one that sorts before it.
            while place:
                if part.startswith(before := self._sorted[place - 1]):
                    yield before
                    part = before[:-1]
                else:
                    part = part[: _shared_length(part, before)]
                place = bisect.bisect_right(self._sorted, part, hi=place - 1)


def _shared_length(one: bytes, other: bytes) -> int:
    size = min(len(one), len(other))
    return size - ((int.from_bytes(one[:size]) ^ int.from_bytes(other[:size])).bit_length() + 7) // 8


class KnownSecrets:
    def __init__(self) -> None:
        self._all: set[bytes] = set()
        self._by_first_piece: dict[int, _Alike] = {}
        self._short: list[bytes] = []
        # Those that are shorter than a piece.
        self._beginnings: set[bytes] = set()

    def __len__(self) -> int:
        return len(self._all)

    def add(self, secrets: Iterable[bytes]) -> None:
        for secret in set(secrets) - self._all:
            self._all.add(secret)
            self._beginnings.update(secret[:size] for size in range(1, min(len(secret), PIECE_BYTES)))
            if len(secret) < PIECE_BYTES:
                self._short.append(secret)
            for piece in _pieces(secret[:PIECE_BYTES]):
                self._by_first_piece.setdefault(piece, _Alike()).add(secret)

    def candidates(self, data: bytes) -> list[bytes]:
        """Longest first. Any other is not in `data`, and has less than its first piece at the end."""
        found: Iterable[bytes] = self._all
        if len(self._all) > FEW:
            pieces = self._by_first_piece.keys() & _pieces(data)
            alike = (self._by_first_piece[piece] for piece in pieces)
            found = [*self._short, *(secret for each in alike for secret in each.candidates(data))]
        return sorted(found, key=len, reverse=True)

    def hide(self, data: bytes) -> bytes:
        for secret in self.candidates(data):
            data = data.replace(secret, MASK)
        return data

    def start_of_last(self, data: bytes) -> int:
        """Where a secret may start at the end of `data`, or else the end. It is never inside a whole one."""
        secrets, last = self.candidates(data), range(max(len(data) - PIECE_BYTES, 0), len(data))
        cut = next((start for start in last if data[start:] in self._beginnings), len(data))
        cut = min([cut, *(_start_of_part(secret, data) for secret in secrets)])
        for secret in secrets:
            start = data.find(secret, max(cut - len(secret) + 1, 0), cut + len(secret) - 1)
            cut = start if start >= 0 else cut
        return cut


def _pieces(data: bytes) -> set[int]:
    found: set[int] = set()
    for start in range(min(PIECE_BYTES, len(data) - PIECE_BYTES + 1)):
        found.update(memoryview(data)[start : len(data) - (len(data) - start) % PIECE_BYTES].cast("I"))
    return found


def _start_of_part(secret: bytes, data: bytes) -> int:
    """Where `data` ends with the beginning of `secret`, or else the end."""
    start = max(len(data) - len(secret) + 1, 0)
    while (start := data.find(secret[0], start)) >= 0 and not secret.startswith(data[start:]):
        start += 1
    return start if start >= 0 else len(data)
