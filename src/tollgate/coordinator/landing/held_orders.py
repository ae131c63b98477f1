"""Withdrawals and pauses that come before the store has been compared with the origin.

On record in an old copy, they would clash with what the origin knows. So they wait in a row of their own.
"""

import asyncio
import contextlib
from collections.abc import Iterable

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from tollgate.base.errors import Conflict
from tollgate.coordinator.landing.barred_ids import BarredIds
from tollgate.coordinator.storage.engine import Engine
from tollgate.core.model import Change
from tollgate.core.owners import owners_on_record
from tollgate.core.requests import LandingUnderWay, Requests
from tollgate.git.origin.pins import Pin
from tollgate.store.backend import BATCH_BYTES
from tollgate.store.interface import Store, Term

HELD_ORDERS_KEY = "held-orders"


class HeldWithdrawal(Struct, frozen=True, tag="withdrawal"):
    change: int
    # Empty if the store lacked the change. Who may withdraw it is then checked later, by `known_as`.
    commit: str
    note: str
    by: str
    # None for a caller who may withdraw it whoever's it is.
    known_as: frozenset[str] | None = None
    # Given to an older copy, whose epochs say nothing of which pins came before it.
    after_restore: bool = False

    def applies_to(self, change: Change) -> bool:
        is_allowed = not self.known_as or not self.known_as.isdisjoint(owners_on_record(change))
        return is_allowed and change.state == "queued" and self.commit in ("", change.commit)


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
        self.barred_ids = BarredIds(store, term)

    @property
    def _row(self) -> bytes:
        return msgspec.json.encode(list(self._orders.items()))

    @property
    def takes_more(self) -> bool:
        """Until the row is read, a new order would be written over those of earlier terms."""
        return self._is_loaded and len(self._row) <= BATCH_BYTES // 2

    async def load(self) -> None:
        await self.barred_ids.load()
        if row := (await self._store.get([HELD_ORDERS_KEY]))[0]:
            self._saved = row
            self._orders = dict(msgspec.json.decode(row, type=list[tuple[HeldOrder, int]]))
        self._is_loaded = True

    async def drop_pauses(self, last_epoch: int) -> None:
        self._orders = {
            order: epoch
            for order, epoch in self._orders.items()
            if isinstance(order, HeldWithdrawal) or epoch > last_epoch
        }
        await self.save()

    async def drop_premature(self, pins: Iterable[Pin], last_epoch: int) -> None:
        """The withdrawals, up to `last_epoch`, of ids that were given only after them."""
        pinned_in = {pin.approval.id: pin.epoch for pin in pins}
        for order, epoch in list(self._orders.items()):
            if isinstance(order, HeldPause) or order.commit or order.after_restore:
                continue
            if epoch <= min(last_epoch, pinned_in.get(order.change, 0)):
                del self._orders[order]
        await self.save()

    async def keep_through_restore(self) -> None:
        """Once the store has caught up, no later leader could tell that these epochs are an older copy's."""
        self._orders = {
            replace(order, after_restore=True) if isinstance(order, HeldWithdrawal) else order: epoch
            for order, epoch in self._orders.items()
        }
        await self.save()

    def add(self, order: HeldOrder) -> None:
        self._orders[order] = self._term.epoch

    def carry_out(self, *, knows_all_pins: bool) -> None:
        """All but the withdrawal of a change whose landing has yet to be settled, or whose pin to be read."""
        for order in list(self._orders):
            if isinstance(order, HeldWithdrawal) and not (order.commit or knows_all_pins):
                continue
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
        if change and order.applies_to(change):
            engine.request(Requests.withdraw, change, order.note, order.by)

    async def save(self) -> None:
        async with self._saving:
            if (row := self._row) != self._saved:
                ids = [order.change for order in self._orders if isinstance(order, HeldWithdrawal)]
                await self.barred_ids.add(ids, self._engine.state.next_change)
                # An order leaves the row only once it is on record.
                await self._engine.stored()
                # A write that fails may have been made.
                self._saved = b""
                await self._store.put(self._term, {HELD_ORDERS_KEY: row})
                self._saved = row
