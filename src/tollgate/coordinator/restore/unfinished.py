"""Where the record stood before the terms that never took hold of the branch, as in an outage of the origin.

Each such term adds an epoch and some records. They must not make an old copy of the store look current.
"""

import msgspec
from msgspec import Struct

from tollgate.store.interface import Store, Term

UNFINISHED_KEY = "unfinished-takeover"


class Start(Struct, frozen=True):
    epoch: int
    # This is the index of the last event before those terms.
    index: int


class _Row(Struct, frozen=True):
    # This term wrote the row. A later term of an earlier release would have left it there.
    epoch: int
    # Nobody has adopted the pins of this epoch, or of any later one.
    pins_from: int
    # Nothing has been pushed since. None once a term has compared the store with the origin.
    uncompared: Start | None = None


def is_uncompared(row: bytes | None) -> bool:
    return bool(row and msgspec.json.decode(row, type=_Row).uncompared)


def start_of(row: bytes | None, end: Start) -> Start:
    """Returns where a record that has got to `end` stood before its unfinished terms."""
    found = msgspec.json.decode(row, type=_Row) if row else None
    return found.uncompared if found and found.uncompared and found.epoch >= end.epoch else end


class UnfinishedTakeover:
    def __init__(self, store: Store, term: Term, start: Start) -> None:
        self._store, self._term = store, term
        self.start, self.pins_from = start, start.epoch

    async def begin(self) -> None:
        """Call before the term stores any record."""
        if found := (await self._store.get([UNFINISHED_KEY]))[0]:
            row = msgspec.json.decode(found, type=_Row)
            if row.epoch >= self.start.epoch:
                self.start, self.pins_from = start_of(found, self.start), row.pins_from
        await self._save(_Row(self._term.epoch, self.pins_from, self.start))

    async def note_compared(self) -> None:
        await self._save(_Row(self._term.epoch, self.pins_from))

    async def finish(self) -> None:
        await self._store.delete(self._term, UNFINISHED_KEY, UNFINISHED_KEY + "\0")

    async def _save(self, row: _Row) -> None:
        await self._store.put(self._term, {UNFINISHED_KEY: msgspec.json.encode(row)})
