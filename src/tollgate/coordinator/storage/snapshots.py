"""Loads the state for a new leader, and keeps that quick: archive, snapshot, trim."""

import asyncio
import io
import itertools
import math
import zlib
from collections.abc import AsyncIterator, Callable, Iterator
from typing import NamedTuple

import msgspec
import structlog

from tollgate.base.config import Retention
from tollgate.base.errors import TollgateError
from tollgate.coordinator.faults import Fault
from tollgate.coordinator.storage.archive import Archive, build_rows, change_rows, require_format
from tollgate.coordinator.storage.engine import Engine
from tollgate.core.apply import apply
from tollgate.core.records import Elected, Record, record_decoder
from tollgate.core.state import State
from tollgate.migrate.snapshot import recall_landings, upgrade_snapshot
from tollgate.migrate.term import begin_format
from tollgate.runtime.idleness import rest
from tollgate.runtime.turns import Turns
from tollgate.store.backend import Stride
from tollgate.store.interface import Store, StoreUnavailable, Term

log = structlog.get_logger()

_Page = list[tuple[int, bytes]]

LEAST_PAGE, MOST_PAGE = 100, 5000
CHECK_SECONDS = 1.0
# A snapshot reads the whole state again, which would hold up a new leader's first builds and merges.
FIRST_CHECKS_SKIPPED = 10
RECORDS_BETWEEN_SNAPSHOTS = 5000
CHANGES_PER_BATCH = 100
FAULT_REST_SECONDS = 10.0
# A snapshot is lines of JSON, each a `State`. The later ones hold only so many entries of one of these.
TABLES = ("changes", "candidates", "builds", "keys", "holders", "attempts", "appeals")
ENTRIES_PER_LINE = 1000


class RecordsMissing(TollgateError):
    pass


def snapshot_lines(state: State) -> Iterator[bytes]:
    yield msgspec.json.encode(msgspec.structs.replace(state, **{table: {} for table in TABLES}))
    for table in TABLES:
        entries = iter(getattr(state, table).items())
        while part := dict(itertools.islice(entries, ENTRIES_PER_LINE)):
            yield msgspec.json.encode({table: part})


async def load_snapshot(store: Store) -> State:
    if not (snapshot := await store.load_snapshot()):
        return State()
    lines = io.BytesIO(await asyncio.to_thread(zlib.decompress, snapshot))
    state = msgspec.json.decode(first_line := next(lines), type=State)
    require_format(state.format)
    turns = Turns()
    for line in lines:
        part = msgspec.json.decode(line, type=State)
        for table in TABLES:
            getattr(state, table).update(getattr(part, table))
        await turns.take()
    for _ in state.make_indexes():
        await turns.take()
    upgrade_snapshot(state, first_line)
    await recall_landings(state, Archive(store, state).changes)
    return state


async def discard(state: State) -> None:
    """Frees it in turns. All at once, that would hold the loop as long as a third of reading it."""
    turns = Turns()
    for table in (getattr(state, name) for name in TABLES):
        while table:
            for _ in range(min(len(table), ENTRIES_PER_LINE)):
                table.popitem()
            await turns.take()


async def has_record(store: Store, index: int, data: bytes) -> bool:
    """The store may have gone back to an older disk. Each record holds its time, so one will tell."""
    return await store.read(index - 1, 1) == [(index, data)]


async def load_state(store: Store) -> State:
    return await Loader(store).load()


async def replay(store: Store, state: State) -> AsyncIterator[Record]:
    """The records that the state lacks, each once it is applied."""
    async for page in pages(store, state.index, math.inf):
        async for record in _apply_all(state, page):
            yield record


class Loader:
    """Keeps the records that it has fetched, so that after a failure or a lost term it goes on from there."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._fetched: _Page = []

    async def load(self, through: float = math.inf) -> State:
        """Reads on until it has the record `through`, or the last."""
        state = await load_snapshot(self._store)
        self._fetched = fetched = [each for each in self._fetched if each[0] > state.index]
        if fetched and not await has_record(self._store, *fetched[-1]):
            fetched.clear()
        async for page in pages(self._store, state.index + len(fetched), through):
            fetched += page
        async for _ in _apply_all(state, fetched):
            pass
        return state

    async def last_record(self, state: State) -> bytes | None:
        """Of the state that it has just loaded, unless the store no longer has that."""
        page = self._fetched[-1:] or await self._store.read(state.index - 1, 1)
        return dict(page).get(state.index)


async def pages(store: Store, after: int, through: float) -> AsyncIterator[_Page]:
    stride = Stride(LEAST_PAGE, MOST_PAGE)
    while after < through:
        with stride.piece() as limit:
            page = await store.read(after, limit)
        if not page:
            return
        for index, _ in page:
            if index != after + 1:
                raise RecordsMissing(f"the store lacks records {after + 1} to {index - 1}: restore a backup")
            after = index
        yield page


def apply_stored(state: State, data: bytes) -> Record:
    record = record_decoder.decode(data)
    if isinstance(record, Elected):
        require_format(record.format)
        begin_format(state, record.format)
    apply(state, record)
    return record


async def _apply_all(state: State, page: _Page) -> AsyncIterator[Record]:
    turns = Turns()
    for _, data in page:
        yield apply_stored(state, data)
        await turns.take()


class _Packed(NamedTuple):
    last_index: int
    oldest_build: int
    data: bytes


class Snapshots:
    def __init__(
        self,
        store: Store,
        term: Term,
        engine: Engine,
        archive: Archive,
        retention: Retention,
        trimmable: Callable[[int], int],
    ) -> None:
        self._store, self._term, self._engine = store, term, engine
        self._archive, self._retention, self._trimmable = archive, retention, trimmable
        self._loader = Loader(store)
        # A save that failed is repeated with the same bytes, so that the store can go on from there.
        self._unsaved: _Packed | None = None

    async def run(self) -> None:
        state, saved_index = self._engine.state, 0
        await asyncio.sleep(FIRST_CHECKS_SKIPPED * CHECK_SECONDS)
        while True:
            await rest(CHECK_SECONDS)
            # A large state is saved less often, so that the cost per record stays the same.
            if state.index - saved_index >= max(RECORDS_BETWEEN_SNAPSHOTS, len(state.candidates)):
                try:
                    with self._engine.faults.contained("archiving"):
                        saved_index = await self.save()
                except Fault:
                    await asyncio.sleep(FAULT_REST_SECONDS)
                except StoreUnavailable as error:
                    log.warning("can't save a snapshot", error=str(error))

    async def save(self) -> int:
        while await self._archive_ended():
            pass
        packed = self._unsaved = self._unsaved or await self._pack()
        await self._store.save_snapshot(self._term, packed.data)
        self._unsaved = None
        if (through := self._trimmable(packed.last_index - self._retention.records)) > 0:
            await self._store.trim(self._term, through)
        if packed.oldest_build > 1:
            await self._archive.forget_builds(self._term, packed.oldest_build)
        return packed.last_index

    async def _pack(self) -> _Packed:
        await self._engine.stored()
        # Not the live state: it would have to stand still, and the loop with it, until all was encoded.
        state = await self._loader.load(through=self._engine.stored_index)
        packer, parts = zlib.compressobj(1), []
        for line in snapshot_lines(state):
            parts.append(await asyncio.to_thread(packer.compress, line + b"\n"))
        oldest_build = state.oldest_of_last_builds(self._retention.builds)
        self._loader = Loader(self._store)
        await discard(state)
        return _Packed(state.index, oldest_build, b"".join([*parts, packer.flush()]))

    async def _archive_ended(self) -> bool:
        """Archives one batch. Returns whether there may be another."""
        engine, state = self._engine, self._engine.state
        batch = engine.submit(lambda gate, _: gate.archivable(CHANGES_PER_BATCH))
        if not (batch.changes or batch.builds):
            return False
        # A row must not tell of an ending that a crash could still undo.
        await engine.stored()
        rows, turns = dict[str, bytes](), Turns()
        for more in itertools.chain(
            (change_rows(state.changes[id]) for id in batch.changes),
            (build_rows(state, state.builds[id]) for id in batch.builds),
        ):
            rows |= more
            await turns.take()
        await self._store.put(self._term, rows)
        engine.submit(lambda gate, _: gate.archived(batch))
        engine.step()
        return len(batch.changes) == CHANGES_PER_BATCH and batch.changes[0] not in state.changes
