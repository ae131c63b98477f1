"""Ids that were withdrawn before they existed. A backup may hold that order, so no change must get one."""

import itertools
from collections.abc import Iterable

import msgspec

from tollgate.store.interface import Store, Term

BARRED_IDS_KEY = "barred-ids"
MOST_BARRED = 10_000


class BarredIds:
    def __init__(self, store: Store, term: Term) -> None:
        self._store, self._term = store, term
        self._ids: set[int] = set()

    async def load(self) -> None:
        if row := (await self._store.get([BARRED_IDS_KEY]))[0]:
            self._ids = msgspec.json.decode(row, type=set[int])

    async def add(self, ids: Iterable[int], next_change: int) -> None:
        unused = sorted(id for id in {*self._ids, *ids} if id >= next_change)[:MOST_BARRED]
        if not self._ids.issuperset(unused):
            await self._store.put(self._term, {BARRED_IDS_KEY: msgspec.json.encode(unused)})
            self._ids = set(unused)

    def first_free(self, lowest: int) -> int:
        return next(id for id in itertools.count(lowest) if id not in self._ids)
