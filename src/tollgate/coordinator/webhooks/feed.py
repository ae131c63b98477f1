"""The news that some receiver has yet to take, in rows of the store, and each receiver's place in it.

The record is trimmed within hours at a busy gate. These rows are not, so a receiver may be down for any time.
"""

import asyncio
import contextlib
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from itertools import groupby
from typing import NoReturn

import msgspec
import structlog
from msgspec import Struct

from tollgate.coordinator.storage.engine import Clock
from tollgate.coordinator.webhooks.news import NEWSWORTHY, Item, News
from tollgate.core.records import Record, Recovered, record_decoder
from tollgate.core.state import State
from tollgate.runtime.notifier import Notifier
from tollgate.store.interface import Store, StoreUnavailable, Term

log = structlog.get_logger()

# A new leader repeats what was delivered in about so long.
SAVE_SECONDS = 1.0
# Without news, the head is saved after so many records, which a new leader must read again.
RECORDS_AT_ONCE = 2000
_PREFIX, _HEAD = "webhooks/", "webhooks/head"

Numbered = tuple[int, Record]


def _as_they_happened(records: Iterable[Numbered]) -> Iterator[Numbered]:
    """A restore brings endings back in the order of their ids."""

    def rank(each: Numbered) -> tuple[float, ...]:
        change = each[1].ending.change if isinstance(each[1], Recovered) else None
        return (change.ended_at or each[1].at, change.place) if change else ()

    for _, run in groupby(records, key=lambda each: isinstance(each[1], Recovered)):
        yield from sorted(run, key=rank)


def _row(number: int) -> str:
    return f"{_PREFIX}item/{number:012}"


class _Head(Struct):
    """One row, so its parts always agree. Items are written first, and count only once it does."""

    # The last record whose news has been added.
    index: int
    news: News
    count: int = 0
    # By receiver, the number of the next item.
    places: dict[str, int] = {}


class Feed:
    def __init__(
        self, store: Store, term: Term, state: State, now: Clock, may_post: Callable[[], bool]
    ) -> None:
        """Call before the term writes any record."""
        self._may_post = may_post
        self._store, self._term, self._state, self._now = store, term, state, now
        self._head = _Head(state.index, News.after(state))
        self._inherited_index = self._observed_index = state.index
        self._unread: list[Numbered] = []
        self._unsaved: dict[str, bytes] = {}
        self._has_news, self._grew = asyncio.Event(), Notifier()
        self._saved = _Head(0, News([], []))
        self._deleted = 0

    @property
    def saved_index(self) -> int:
        """A new leader needs the records after this."""
        return self._saved.index

    async def load(self, receivers: Collection[str]) -> None:
        """A new receiver hears nothing of the past."""
        if row := (await self._store.get([_HEAD]))[0]:
            self._head, self._saved = (msgspec.json.decode(row, type=_Head) for _ in range(2))
        self._head.places = {name: self._head.places.get(name, self._head.count) for name in receivers}
        await self._save()

    async def forget(self) -> None:
        with contextlib.suppress(StoreUnavailable):
            if (await self._store.get([_HEAD]))[0]:
                await self._store.delete(self._term, _PREFIX, f"{_PREFIX}~")

    def observe(self, records: Sequence[Record]) -> None:
        """Takes each of the term's records once it is stored."""
        numbered = enumerate(records, self._observed_index + 1)
        self._unread += (each for each in numbered if isinstance(each[1], NEWSWORTHY))
        self._observed_index += len(records)
        if self._unread:
            self._has_news.set()

    def behind(self, receiver: str) -> int:
        return self._head.count - self._head.places.get(receiver, self._head.count)

    async def next_for(self, receiver: str, most: int) -> list[Item]:
        while (first := self._head.places[receiver]) >= self._saved.count:
            await self._grew.wait()
        rows = await self._store.get(list(map(_row, range(first, self._saved.count)[:most])))
        return [msgspec.json.decode(row or b"", type=Item) for row in rows]

    def advance(self, receiver: str, count: int) -> None:
        self._head.places[receiver] += count

    async def run(self) -> NoReturn:
        while True:
            self._has_news.clear()
            try:
                await self._collect()
                await self._save()
                await self._delete_taken()
            except StoreUnavailable as error:
                log.warning("can't save the news for webhooks", error=str(error))
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(SAVE_SECONDS):
                    await self._has_news.wait()

    async def _collect(self) -> None:
        if not self._may_post():
            # The store may turn out to be a backup, whose new records then get other indexes.
            return
        if self._state.known_below is not None:
            # A restore is still bringing endings back, and they can be put in order only once all are here.
            return
        head, last, inherited = self._head, self._head.index, list[Numbered]()
        while (missed := self._inherited_index - last) > 0:
            for index, data in await self._store.read(last, min(missed, RECORDS_AT_ONCE)):
                last = index
                if isinstance(record := record_decoder.decode(data), NEWSWORTHY):
                    inherited.append((index, record))
        for index, record in _as_they_happened([*inherited, *self._unread]):
            self._read(index, record)
        self._unread, head.index = [], self._observed_index
        self._add(*head.news.lasting(self._now()))

    def _read(self, index: int, record: Record) -> None:
        # Another gate's whole history is no news.
        if not (isinstance(record, Recovered) and self._state.took_over):
            self._add(
                *self._head.news.read(self._state.event_index(index), record, took_over=self._state.took_over)
            )

    def _add(self, *items: Item) -> None:
        for item in items:
            self._unsaved[_row(self._head.count)] = msgspec.json.encode(item)
            self._head.count += 1

    async def _save(self) -> None:
        head, saved = self._head, self._saved
        if (
            head.index - saved.index < RECORDS_AT_ONCE
            and msgspec.structs.replace(head, index=saved.index) == saved
        ):
            return
        if self._unsaved:
            await self._store.put(self._term, self._unsaved)
            self._unsaved = {}
        await self._store.put(self._term, {_HEAD: (row := msgspec.json.encode(head))})
        self._saved = msgspec.json.decode(row, type=_Head)
        self._grew.notify()

    async def _delete_taken(self) -> None:
        if (taken := min(self._saved.places.values())) - self._deleted >= RECORDS_AT_ONCE:
            await self._store.delete(self._term, _row(0), _row(taken))
            self._deleted = taken
