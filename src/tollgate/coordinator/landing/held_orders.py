"""Withdrawals and pauses that got 503, because the store had yet to be compared with the origin.

Nothing may land before they are dealt with, so they wait in a row of their own. One is carried out only if it
can mean nothing else. Otherwise the gate pauses and shows it to an admin. It also pauses if the row had no
room for one.
"""

import asyncio
import contextlib

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from tollgate.base.errors import Conflict
from tollgate.coordinator.storage.engine import Engine
from tollgate.core.appeals.returns import in_its_place
from tollgate.core.model import Change, owners_on_record
from tollgate.core.records import Paused
from tollgate.core.requests import LandingUnderWay, Requests
from tollgate.core.state import State
from tollgate.store.backend import BATCH_BYTES
from tollgate.store.interface import Store, Term

HELD_ORDERS_KEY = "held-orders"
MOST_BYTES = BATCH_BYTES // 2
MOST_LISTED, MOST_REASON_SHOWN = 50, 80

NO_ROOM = (
    "the origin has yet to be read, and too many orders wait for that. This one was not kept, so merging will"
    " pause until an admin has looked: repeat it"
)


class HeldWithdrawal(Struct, frozen=True, tag="withdrawal"):
    change: int
    # Empty if the store lacked the change. That id may then have been given only after the order.
    commit: str
    note: str
    by: str
    # For a change that the store lacked. None for a caller who may withdraw it whoever's it is.
    known_as: frozenset[str] | None = None

    def meant(self, state: State) -> Change | None:
        """The change that might land if this order were dropped."""
        if not (change := state.changes.get(self.change)) or self.commit not in ("", change.commit):
            return None
        is_allowed = not self.known_as or not self.known_as.isdisjoint(owners_on_record(change))
        return last if is_allowed and state.may_land(last := in_its_place(state, change)) else None


class HeldPause(Struct, frozen=True, tag="pause"):
    reason: str
    by: str
    start: float | None
    until: float | None
    key: str
    # It may be from the backup of a restored store, whose lost records may have begun and ended this pause.
    is_restored: bool = False


class _Dropped(Struct, frozen=True, tag="dropped"):
    """It stands for all the orders for which the row had no room."""


HeldOrder = HeldWithdrawal | HeldPause
_Held = HeldOrder | _Dropped


class _Entry(Struct, array_like=True):
    order: _Held


class HeldOrders:
    def __init__(self, store: Store, term: Term, engine: Engine) -> None:
        self._store, self._term, self._engine = store, term, engine
        self._orders: list[_Held] = []
        # Those that this term was given. They can't be from a backup.
        self._fresh: set[HeldOrder] = set()
        self._saved = self._row
        self._saving = asyncio.Lock()
        self._is_loaded = False

    @property
    def _row(self) -> bytes:
        return msgspec.json.encode([_Entry(order) for order in self._orders])

    @property
    def takes_more(self) -> bool:
        """Until the row is read, a new order would be written over those of earlier terms."""
        return self._is_loaded

    async def load(self) -> None:
        if row := (await self._store.get([HELD_ORDERS_KEY]))[0]:
            self._saved = row
            self._orders = [entry.order for entry in msgspec.json.decode(row, type=list[_Entry])]
        self._is_loaded = True

    async def note_restore(self) -> None:
        self._orders = [
            replace(order, is_restored=True)
            if isinstance(order, HeldPause) and order not in self._fresh
            else order
            for order in self._orders
        ]
        await self.save()

    def add(self, order: HeldOrder) -> bool:
        """Returns whether there was room for it."""
        has_room = order in self._orders or len(self._row) <= MOST_BYTES
        self._fresh.update([order] if has_room else ())
        if (kept := order if has_room else _Dropped()) not in self._orders:
            self._orders.append(kept)
        return has_room

    def carry_out(self) -> None:
        """Those that are certain, but for the withdrawal of a change whose landing has yet to be settled."""
        for order in list(filter(_is_certain, self._orders)):
            with contextlib.suppress(LandingUnderWay):
                self._submit(order)
                self._orders.remove(order)

    def show_the_rest(self) -> None:
        """Call once the state has all that the origin knows."""
        wanted = [order for order in self._orders if not _is_certain(order) and self._would_matter(order)]
        self._orders = list(filter(_is_certain, self._orders))
        if not wanted:
            return
        reason, now = _listing(wanted), self._engine.now()
        record = Paused(now, reason, restored=True)
        # A restore's pause takes them along, so that one resume ends both.
        if pause := self._engine.state.pause_of("restored"):
            whole = pause.detail if reason in pause.detail else f"{pause.detail} Also, {reason}"
            record = Paused(now, whole, restored=True, first_id=pause.id, first_at=pause.since)
        self._engine.submit(lambda gate, _: gate.write(record))

    def _would_matter(self, order: _Held) -> bool:
        state = self._engine.state
        if not isinstance(order, HeldPause):
            return isinstance(order, _Dropped) or bool(order.meant(state))
        standing = {(each.detail, each.by, each.key) for each in (*state.pauses, *state.planned_pauses)}
        is_over = order.until is not None and order.until <= self._engine.now.time_of_day()
        return not is_over and (order.reason, order.by, order.key) not in standing

    def _submit(self, order: _Held) -> None:
        engine = self._engine
        if isinstance(order, HeldPause):
            given = order.reason, order.by, order.start, order.until
            # It may be over by now.
            with contextlib.suppress(Conflict):
                engine.request(Requests.pause, *given, key=order.key, time_of_day=engine.now.time_of_day())
        elif isinstance(order, HeldWithdrawal) and (meant := order.meant(engine.state)):
            engine.request(Requests.withdraw, meant, order.note, order.by)

    async def save(self) -> None:
        async with self._saving:
            if (row := self._row) != self._saved:
                # An order leaves the row only once it is on record.
                await self._engine.stored()
                # A write that fails may have been made.
                self._saved = b""
                await self._store.put(self._term, {HELD_ORDERS_KEY: row})
                self._saved = row


def _is_certain(order: _Held) -> bool:
    """An id with its commit names one approval in every copy of the store, and no withdrawal is undone."""
    if isinstance(order, _Dropped):
        return False
    return bool(order.commit) if isinstance(order, HeldWithdrawal) else not order.is_restored


def _listing(orders: list[_Held]) -> str:
    dropped_first = sorted(orders, key=lambda each: not isinstance(each, _Dropped))
    words = list(dict.fromkeys(map(_in_words, dropped_first)))
    if len(words) > MOST_LISTED:
        words[MOST_LISTED:] = [f"and {len(words) - MOST_LISTED} more"]
    return (
        "these orders came before the store had caught up from the origin, and were not carried out:"
        f" {'; '.join(words)}. Give again those that still apply, then resume."
    )


def _in_words(order: _Held) -> str:
    if isinstance(order, _Dropped):
        return "further withdrawals or pauses, for which there was no room"
    by = f" (by {order.by})" if order.by else ""
    if isinstance(order, HeldWithdrawal):
        return f"withdraw change {order.change}{by}"
    return f'pause for "{order.reason[:MOST_REASON_SHOWN]}"{by}'
