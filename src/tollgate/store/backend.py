"""The little that SQLite and etcd each have to provide: sorted rows, and one conditional write."""

from collections.abc import AsyncIterator, Iterable, Iterator, Sequence
from typing import Protocol

import msgspec

Row = tuple[bytes, bytes]

# etcd takes 128 operations in a transaction. A large one also holds up the writes behind it.
BATCH_ROWS = 120
BATCH_BYTES = 512 * 2**10
MAX_VALUE_BYTES = 4 * 2**20
EVERY_KEY = (b"\x00", b"\xff")


class Write(msgspec.Struct, frozen=True, kw_only=True):
    """Applies whole if every `expect`ed row is as given (None: absent). No key is both put and deleted."""

    expect: Sequence[tuple[bytes, bytes | None]] = ()
    put: Sequence[Row] = ()
    delete: Sequence[tuple[bytes, bytes]] = ()


class Backend(Protocol):
    """Each call is linearizable, or raises StoreUnavailable. Ranges include the start but not the end."""

    async def get(self, keys: Sequence[bytes]) -> list[bytes | None]:
        """Up to BATCH_ROWS rows, as of one moment."""

    async def scan(self, start: bytes, end: bytes, limit: int, values: bool = True) -> list[Row]: ...

    async def commit(self, write: Write) -> bool:
        """Copies of a write may arrive at any later time, and False may mean that a copy came first."""

    def dump(self) -> AsyncIterator[list[Row]]:
        """Every row as of one moment, in pages."""

    async def close(self) -> None: ...


def batches(rows: Iterable[Row]) -> Iterator[list[Row]]:
    """Groups rows so that each group fits one write."""
    batch: list[Row] = []
    size = 0
    for key, value in rows:
        if batch and (len(batch) == BATCH_ROWS or size + len(key) + len(value) > BATCH_BYTES):
            yield batch
            batch, size = [], 0
        batch.append((key, value))
        size += len(key) + len(value)
    if batch:
        yield batch


def just_after(key: bytes) -> bytes:
    return key + b"\x00"
