"""The format of the rows that have moved to the origin, and the index that finds one among millions.

A segment is a table of contents and then blocks of rows. Each is compressed, and encrypted with a secret
that only the store has: anyone who can fetch can read the origin, and a row may hold a job's output.
"""

import hashlib
import os
import zlib
from collections.abc import Iterable, Iterator, Mapping, Sequence

import msgspec
import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from msgspec import Struct
from numpy.typing import NDArray

from tollgate.coordinator.storage.archive import require_format
from tollgate.core.records import FORMAT
from tollgate.store.interface import StoreUnreadable

BLOCK_BYTES = 64 * 2**10
# An entry of the index is part of a hash, above the number of a block.
BLOCK_BITS = 24
MOST_ENTRIES_A_RUN = 2**20
_NONCE_BYTES = 12
# These rows are compressed one by one. Unpacked and compressed together, they take a third of that.
_PACKED = ("change/", "decider/")
_BY_NUMBER = (*_PACKED, "webhooks/item/")

Entries = NDArray[np.uint64]


class Contents(Struct, frozen=True):
    # The segment before this one.
    earlier: str | None
    # Of the index, with blocks counted from this segment's first.
    entries: bytes
    format: int = FORMAT


def unpacked(key: str, value: bytes) -> bytes:
    return zlib.decompress(value) if key.startswith(_PACKED) else value


def packed(key: str, value: bytes) -> bytes:
    return zlib.compress(value, 1) if key.startswith(_PACKED) else value


def make_segment(secret: bytes, earlier: str | None, rows: Mapping[str, bytes]) -> list[bytes]:
    """The blobs, from unpacked rows."""
    blocks = list(_blocks(rows))
    entries = np.concatenate([np.unique(_hashes(block)) + np.uint64(n) for n, block in enumerate(blocks)])
    return [_seal(secret, each) for each in (Contents(earlier, entries.astype("<u8").tobytes()), *blocks)]


def read_contents(secret: bytes, blob: bytes) -> Contents:
    contents = msgspec.msgpack.decode(_open(secret, blob), type=Contents)
    require_format(contents.format)
    return contents


def read_block(secret: bytes, blob: bytes) -> dict[str, bytes]:
    return msgspec.msgpack.decode(_open(secret, blob), type=dict[str, bytes])


class Index:
    """Finds a row in one chain of segments. It takes 8 bytes for each row that is named by a hash."""

    def __init__(self) -> None:
        self._runs: list[Entries] = []
        self._blocks = bytearray()
        # By segment, oldest first: the number of blocks up to its end.
        self.ends: dict[str, int] = {}

    @property
    def newest(self) -> str | None:
        return next(reversed(self.ends), None)

    def up_to(self, segment: str) -> list[str]:
        return [each for each, end in self.ends.items() if end <= self.ends[segment]]

    def add(self, segment: str, entries: bytes, blocks: Sequence[bytes]) -> None:
        first = self.ends[self.newest] if self.newest else 0
        if first + len(blocks) > 2**BLOCK_BITS:
            raise StoreUnreadable("the archive has more blocks than this release can index")
        runs, run = self._runs, np.frombuffer(entries, "<u8") + np.uint64(first)
        while runs and len(runs[-1]) <= min(2 * len(run), MOST_ENTRIES_A_RUN - len(run)):
            run = np.concatenate([runs.pop(), run])
        runs.append(np.sort(run))
        self._blocks += b"".join(blocks)
        self.ends[segment] = first + len(blocks)

    def blocks_with(self, keys: Sequence[str], segment: str) -> dict[bytes, list[str]]:
        """The blocks up to that segment's end which may have these keys, the oldest first."""
        hashes, end, found = _hashes(keys), np.uint64(self.ends[segment]), dict[int, list[str]]()
        for run in self._runs:
            firsts, stops = run.searchsorted(hashes), run.searchsorted(hashes + end)
            for place in np.flatnonzero(firsts < stops).tolist():
                for block in (run[firsts[place] : stops[place]] - hashes[place]).tolist():
                    found.setdefault(block, []).append(keys[place])
        return {bytes(self._blocks[20 * block : 20 * block + 20]): found[block] for block in sorted(found)}


def _hashes(keys: Iterable[str]) -> Entries:
    """A hundred numbered rows lie side by side, so they share their entries."""
    names = (key[:-2] if key.startswith(_BY_NUMBER) else key for key in keys)
    digests = b"".join(hashlib.blake2b(name.encode(), digest_size=8).digest() for name in names)
    # The top bit stays clear, so that adding any number of blocks can't overflow.
    hashes: Entries = np.frombuffer(digests, "<u8") & np.uint64(2**63 - 2**BLOCK_BITS)
    return hashes


def _blocks(rows: Mapping[str, bytes]) -> Iterator[dict[str, bytes]]:
    block, size = dict[str, bytes](), 0
    for key, value in rows.items():
        if size >= BLOCK_BYTES:
            yield block
            block, size = {}, 0
        block[key], size = value, size + len(key) + len(value)
    yield block


def _seal(secret: bytes, content: object) -> bytes:
    nonce = os.urandom(_NONCE_BYTES)
    return nonce + AESGCM(secret).encrypt(nonce, zlib.compress(msgspec.msgpack.encode(content)), None)


def _open(secret: bytes, blob: bytes) -> bytes:
    try:
        return zlib.decompress(AESGCM(secret).decrypt(blob[:_NONCE_BYTES], blob[_NONCE_BYTES:], None))
    except InvalidTag:
        raise StoreUnreadable("the store's secret does not open its archive") from None
