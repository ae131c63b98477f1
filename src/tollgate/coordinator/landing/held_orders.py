"""Withdrawals and pauses that come before the store has been compared with the origin.

On record in an old copy, they would clash with what the origin knows. So they wait in a row of their own.
"""

import asyncio
import contextlib

import msgspec
from msgspec import Struct

from tollgate.base.errors import Conflict
from tollgate.coordinator.storage.engine import Engine
from tollgate.core.requests import LandingUnderWay, Requests
from tollgate.store.backend import BATCH_BYTES
from tollgate.store.interface import Store, Term

HELD_ORDERS_KEY = "held-orders"


class HeldWithdrawal(Struct, frozen=True, tag="withdrawal"):
    change: int
    commit: str
    note: str
    by: str


class HeldPause(Struct, frozen=True, tag="pause"):
    reason: str
    by: str
    start: float | None
    until: float | None
    key: str


HeldOrder = HeldWithdrawal | HeldPause


class HeldOrders:
    def __init__(self, store: Store, term: Term, engine: Engine) -> None:
        self._store, self._term, self._engine = store, term, engine
        # Each with the epoch in which it was given.
        self._orders: dict[HeldOrder, int] = {}
        self._saved = self._row
        self._saving = asyncio.Lock()
        self._is_loaded = False

    @property
    def _row(self) -> bytes:
        return msgspec.json.encode(list(self._orders.items()))

    @property
    def takes_more(self) -> bool:
        """Until the row is read, a new order would be written over those of earlier terms."""
        return self._is_loaded and len(self._row) <= BATCH_BYTES // 2

    async def load(self, backups_epoch: int) -> None:
        """A pause that came with a backup may have begun and ended since."""
        if row := (await self._store.get([HELD_ORDERS_KEY]))[0]:
            self._saved = row
            for order, epoch in msgspec.json.decode(row, type=list[tuple[HeldOrder, int]]):
                if isinstance(order, HeldWithdrawal) or epoch > backups_epoch:
                    self._orders[order] = epoch
            await self._put(self._row)
        self._is_loaded = True

    def add(self, order: HeldOrder) -> None:
        self._orders[order] = self._term.epoch

    def carry_out(self) -> None:
        """All but the withdrawal of a change whose landing has yet to be settled."""
        for order in list(self._orders):
            with contextlib.suppress(LandingUnderWay):
                self._submit(order)
                del self._orders[order]

    def _submit(self, order: HeldOrder) -> None:
        engine = self._engine
        if isinstance(order, HeldPause):
            given = order.reason, order.by, order.start, order.until
            # It may be over by now.
            with contextlib.suppress(Conflict):
                engine.request(Requests.pause, *given, key=order.key, time_of_day=engine.now.time_of_day())
            return
        change = engine.state.changes.get(order.change)
        if change and (change.state, change.commit) == ("queued", order.commit):
            engine.request(Requests.withdraw, change, order.note, order.by)

    async def save(self) -> None:
        async with self._saving:
            if (row := self._row) != self._saved:
                # An order leaves the row only once it is on record.
                await self._engine.stored()
                await self._put(row)

    async def _put(self, row: bytes) -> None:
        # A write that fails may have been made.
        self._saved = b""
        await self._store.put(self._term, {HELD_ORDERS_KEY: row})
        self._saved = row
