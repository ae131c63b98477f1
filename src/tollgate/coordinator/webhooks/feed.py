"""The news that some receiver has yet to take, in rows of the store, and each receiver's place in it.

The record is trimmed within hours at a busy gate. These rows are not, so a receiver may be down for any time.
"""

import asyncio
import contextlib
import copy
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from itertools import groupby
from typing import NoReturn

import msgspec
import structlog
from msgspec import Struct
from msgspec.structs import replace

from tollgate.coordinator.storage.engine import Clock
from tollgate.coordinator.webhooks.news import Item, News, is_newsworthy
from tollgate.core.records import Record, Recovered, record_decoder
from tollgate.core.state import State
from tollgate.runtime.tasks import Notifier
from tollgate.store.interface import Store, StoreUnavailable, Term

log = structlog.get_logger()

# A new leader repeats what was delivered in about so long.
SAVE_SECONDS = 1.0
# Without news, the head is saved after so many records, which a new leader must read again.
RECORDS_AT_ONCE = 2000
# Nobody knows what a gate that was taken over had delivered. So its last day's endings are posted again.
RETOLD_SECONDS = 24 * 3600
_PREFIX, _HEAD = "webhooks/", "webhooks/head"

Numbered = tuple[int, Record]


def _as_they_happened(records: Iterable[Numbered]) -> Iterator[Numbered]:
    """A restore brings endings back in the order of their ids."""

    def rank(each: Numbered) -> tuple[float, ...]:
        change = each[1].ending.change if isinstance(each[1], Recovered) else None
        return (change.ended_at or each[1].at, change.place) if change else ()

    for _, run in groupby(records, key=lambda each: isinstance(each[1], Recovered)):
        yield from sorted(run, key=rank)


def _is_history(record: Record) -> bool:
    if not isinstance(record, Recovered):
        return False
    return record.at - (record.ending.change.ended_at or record.at) > RETOLD_SECONDS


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
        self,
        store: Store,
        term: Term,
        state: State,
        now: Clock,
        may_post: Callable[[], bool],
        may_tell_of_outage: Callable[[], bool],
    ) -> None:
        """Call before the term writes any record."""
        self._may_post, self._may_tell_of_outage = may_post, may_tell_of_outage
        # Set once the store has been compared with the origin.
        self.is_open = asyncio.Event()
        # Until then, the only news is that the origin is down. The feed later repeats it under the same id.
        self.outage: asyncio.Future[Item] = asyncio.Future()
        self._store, self._term, self._state, self._now = store, term, state, now
        self._head = _Head(state.index, News.after(state))
        self._inherited_index = self._observed_index = state.index
        self._unread: list[Numbered] = []
        self._has_read_inherited = False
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
        self._unread += (each for each in numbered if is_newsworthy(each[1]))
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
            if self._may_tell_of_outage() and not self.outage.done():
                await self._read_inherited()
                self._look_for_outage()
            return
        self.is_open.set()
        if self._state.known_below is not None:
            # A restore is still bringing endings back, and they can be put in order only once all are here.
            return
        await self._read_inherited()
        for index, record in _as_they_happened(self._unread):
            self._read(index, record)
        self._unread, self._head.index = [], self._observed_index
        self._add(*self._head.news.lasting(self._now()))

    async def _read_inherited(self) -> None:
        """The news of earlier terms that their leaders had yet to add."""
        last, inherited = self._head.index, list[Numbered]()
        while not self._has_read_inherited and (missed := self._inherited_index - last) > 0:
            for index, data in await self._store.read(last, min(missed, RECORDS_AT_ONCE)):
                last = index
                if is_newsworthy(record := record_decoder.decode(data)):
                    inherited.append((index, record))
        self._unread, self._has_read_inherited = inherited + self._unread, True

    def _look_for_outage(self) -> None:
        news = copy.deepcopy(self._head.news)
        items = [item for index, record in self._unread for item in news.read(index, record)]
        for item in [*items, *news.lasting(self._now())]:
            if item.pause and item.pause.kind == "origin" and item.pause in news.pauses:
                self.outage.set_result(item)
                return

    def _read(self, index: int, record: Record) -> None:
        took_over = self._state.took_over
        if not (took_over and _is_history(record)):
            self._add(*self._head.news.read(self._state.event_index(index), record, took_over=took_over))

    def _add(self, *items: Item) -> None:
        for item in items:
            self._unsaved[_row(self._head.count)] = msgspec.json.encode(item)
            self._head.count += 1

    async def _save(self) -> None:
        head, saved = self._head, self._saved
        if head.index - saved.index < RECORDS_AT_ONCE and replace(head, index=saved.index) == saved:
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
