"""The little that SQLite and etcd each have to provide: sorted rows, and one conditional write."""

import contextlib
import math
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator, Sequence
from functools import partial
from typing import Protocol

import msgspec
from msgspec.structs import replace

from tollgate.base.gates import DEFAULT_GATE
from tollgate.store.layout import LOG_END, log_key

Row = tuple[bytes, bytes]
Scan = Callable[[bytes, bytes, int], Awaitable[list[Row]]]

# etcd takes 128 operations in a transaction. A large one also holds up the writes behind it.
BATCH_ROWS = 120
BATCH_BYTES = 512 * 2**10
# What a leader writes at once over a slow link, unless one record or row is larger. Its lease is renewed
# behind each write, and this much crosses 2 Mbit/s in a third of a second.
PIECE_BYTES = 64 * 2**10
MAX_VALUE_BYTES = 4 * 2**20
DELETE_ROWS = 2000
EVERY_KEY = (b"\x00", b"\xff")
# What a scan of a walk aims at. etcd can limit only its rows, so those are chosen by the size of the last.
PAGE_BYTES = 2**20
FIRST_ROWS, LEAST_ROWS = 4, 2
# Where each part of a dump ends, and the most rows of its pages.
DUMP_PARTS = ((log_key(0), 2000), (LOG_END, 200), (EVERY_KEY[1], 4))

# A leader's lease is renewed behind each of its writes, so they grow only while they take less than this.
QUICK_WRITE_SECONDS = 0.5


class Write(msgspec.Struct, frozen=True, kw_only=True):
    """Applies whole if every `expect`ed row is as given (None: absent). No key is both put and deleted."""

    expect: Sequence[tuple[bytes, bytes | None]] = ()
    put: Sequence[Row] = ()
    delete: Sequence[tuple[bytes, bytes]] = ()
    # A large part of a snapshot or of the archive. It takes longer than others, and no answer waits for it.
    is_bulk: bool = False


class Backend(Protocol):
    """Each call is linearizable, or raises StoreUnavailable. Ranges include the start but not the end."""

    async def get(self, keys: Sequence[bytes]) -> list[bytes | None]:
        """Up to BATCH_ROWS rows, as of one moment."""

    async def scan(
        self, start: bytes, end: bytes, limit: int, values: bool = True, *, is_bulk: bool = False
    ) -> list[Row]:
        """A bulk one may span millions of keys, and is given the time for that."""

    async def commit(self, write: Write) -> bool:
        """Copies of a write may arrive at any later time, and False may mean that a copy came first."""

    def dump(self, prefix: bytes = b"") -> AsyncIterator[list[Row]]:
        """Every row with that prefix before `EVERY_KEY`, as of one moment, in pages."""

    async def close(self) -> None: ...


def batches(rows: Iterable[Row], most_bytes: int = BATCH_BYTES) -> Iterator[list[Row]]:
    """Groups rows so that each group fits one write."""
    batch: list[Row] = []
    size = 0
    for key, value in rows:
        if batch and (len(batch) == BATCH_ROWS or size + len(key) + len(value) > most_bytes):
            yield batch
            batch, size = [], 0
        batch.append((key, value))
        size += len(key) + len(value)
    if batch:
        yield batch


def just_after(key: bytes) -> bytes:
    return key + b"\x00"


async def pages(
    scan: Scan, start: bytes, end: bytes, most_rows: int, prefix: bytes = b""
) -> AsyncIterator[list[Row]]:
    """Walks a range. etcd visits every key that a scan spans, whatever its limit, and holds up writes
    meanwhile. So each scan spans only the keys with the prefix that the last full page had in common.
    """
    rows = min(most_rows, FIRST_ROWS)
    while start < end:
        # Keys are UTF-8, so no byte is 0xff.
        stop = min(end, prefix + b"\xff")
        if page := await scan(start, stop, rows):
            yield page
        if len(page) == rows:
            start, prefix = just_after(page[-1][0]), _common_prefix(page[0][0], page[-1][0])
        else:
            start, prefix = stop, prefix[:-1]
        if page:
            largest = max(len(key) + len(value) for key, value in page)
            rows = min(most_rows, max(LEAST_ROWS, PAGE_BYTES // largest))


async def every_page(scan: Scan, prefix: bytes) -> AsyncIterator[list[Row]]:
    start = EVERY_KEY[0]
    for end, rows in DUMP_PARTS:
        async for page in pages(scan, prefix + start, prefix + end, rows, prefix):
            yield page
        start = end


async def spans_to_delete(
    backend: Backend, start: bytes, end: bytes, *, is_bulk: bool = False
) -> AsyncIterator[tuple[bytes, bytes]]:
    """Cuts a range into parts so small that deleting one does not hold up the lease."""
    async for page in pages(partial(backend.scan, values=False, is_bulk=is_bulk), start, end, DELETE_ROWS):
        yield page[0][0], just_after(page[-1][0])


def _common_prefix(first: bytes, last: bytes) -> bytes:
    while not last.startswith(first):
        first = first[:-1]
    return first


def prefix_of(gate: str) -> bytes:
    """Those of the other gates lie past every key of the default one, whose backups so never meet them."""
    return b"" if gate == DEFAULT_GATE else EVERY_KEY[1] + gate.encode() + b"/"


def rows_of(gate: str, backend: Backend) -> Backend:
    return Prefixed(backend, prefix) if (prefix := prefix_of(gate)) else backend


def whole_of(backend: Backend) -> Backend:
    return backend.whole if isinstance(backend, Prefixed) else backend


class Prefixed:
    """One gate's rows, in a store that several share."""

    def __init__(self, backend: Backend, prefix: bytes) -> None:
        self.whole, self._prefix = backend, prefix

    async def get(self, keys: Sequence[bytes]) -> list[bytes | None]:
        return await self.whole.get([self._prefix + key for key in keys])

    async def scan(
        self, start: bytes, end: bytes, limit: int, values: bool = True, *, is_bulk: bool = False
    ) -> list[Row]:
        own = self._prefix
        return self._bare(await self.whole.scan(own + start, own + end, limit, values, is_bulk=is_bulk))

    async def commit(self, write: Write) -> bool:
        own = self._prefix
        return await self.whole.commit(
            replace(
                write,
                expect=[(own + key, value) for key, value in write.expect],
                put=[(own + key, value) for key, value in write.put],
                delete=[(own + start, own + end) for start, end in write.delete],
            )
        )

    async def dump(self, prefix: bytes = b"") -> AsyncIterator[list[Row]]:
        async for page in self.whole.dump(self._prefix + prefix):
            yield self._bare(page)

    async def close(self) -> None:
        await self.whole.close()

    def _bare(self, rows: list[Row]) -> list[Row]:
        return [(key.removeprefix(self._prefix), value) for key, value in rows]


class Stride:
    """How much of a transfer to move at once. It starts small, so a link that keeps breaking carries some."""

    def __init__(self, least: int, most: int, *, writes: bool = False) -> None:
        self._least, self._most, self._size = least, most, least
        self._quick_seconds = QUICK_WRITE_SECONDS if writes else math.inf

    @contextlib.contextmanager
    def piece(self) -> Iterator[int]:
        size, self._size, began = self._size, self._least, time.monotonic()
        yield size
        if time.monotonic() - began < self._quick_seconds:
            self._size = min(2 * size, self._most)
