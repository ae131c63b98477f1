"""Loads the state for a new leader, and keeps that quick: archive, snapshot, trim."""

import asyncio
import io
import itertools
import math
import zlib
from collections.abc import AsyncIterator, Iterator

import msgspec
import structlog

from tollgate.base.config import Retention
from tollgate.base.errors import TollgateError
from tollgate.coordinator.faults import Fault
from tollgate.coordinator.storage.archive import Archive, build_rows, change_rows, require_format
from tollgate.coordinator.storage.engine import Engine
from tollgate.coordinator.storage.upgrade import recall_failures, recall_landings, upgrade_snapshot
from tollgate.core.apply import apply
from tollgate.core.records import Elected, Record, record_decoder
from tollgate.core.state import State
from tollgate.runtime.turns import Turns
from tollgate.store.interface import Store, StoreUnavailable, Term

log = structlog.get_logger()

PAGE = 5000
CHECK_SECONDS = 1.0
RECORDS_BETWEEN_SNAPSHOTS = 5000
CHANGES_PER_BATCH = 500
FAULT_REST_SECONDS = 10.0
# A snapshot is lines of JSON, each a `State`. The later ones hold only so many entries of one of these.
TABLES, ENTRIES_PER_LINE = ("changes", "candidates", "builds"), 2000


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
    for line in lines:
        part = msgspec.json.decode(line, type=State)
        for table in TABLES:
            getattr(state, table).update(getattr(part, table))
        await asyncio.sleep(0)
    upgrade_snapshot(state, first_line)
    await recall_failures(state, archive := Archive(store, state))
    await recall_landings(state, archive)
    return state


async def load_state(store: Store, through: float = math.inf) -> State:
    """Reads on until it has the record `through`, or the last."""
    state = await load_snapshot(store)
    async for _ in replay(store, state, through):
        pass
    return state


async def replay(store: Store, state: State, through: float = math.inf) -> AsyncIterator[Record]:
    """The records that the state lacks, each once it is applied."""
    turns = Turns()
    while state.index < through and (page := await store.read(state.index, PAGE)):
        for index, data in page:
            if index != state.index + 1:
                raise TollgateError(
                    f"the store lacks records {state.index + 1} to {index - 1}: restore a backup"
                )
            record = record_decoder.decode(data)
            if isinstance(record, Elected):
                require_format(record.format)
            apply(state, record)
            yield record
            await turns.take()


class Snapshots:
    def __init__(
        self, store: Store, term: Term, engine: Engine, archive: Archive, retention: Retention
    ) -> None:
        self._store, self._term, self._engine = store, term, engine
        self._archive, self._retention = archive, retention

    async def run(self) -> None:
        state, saved_index = self._engine.state, 0
        while True:
            await asyncio.sleep(CHECK_SECONDS)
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
        engine = self._engine
        while await self._archive_ended():
            pass
        await engine.stored()
        # Not the live state: it would have to stand still, and the loop with it, until all was encoded.
        state = await load_state(self._store, through=engine.stored_index)
        index, packer, packed = state.index, zlib.compressobj(1), []
        for line in snapshot_lines(state):
            packed.append(await asyncio.to_thread(packer.compress, line + b"\n"))
        await self._store.save_snapshot(self._term, b"".join([*packed, packer.flush()]))
        if (through := index - self._retention.records) > 0:
            await self._store.trim(self._term, through)
        if (below := state.oldest_of_last_builds(self._retention.builds)) > 1:
            await self._archive.forget_builds(self._term, below)
        return index

    async def _archive_ended(self) -> bool:
        """Archives one batch. Returns whether there may be another."""
        engine, state = self._engine, self._engine.state
        batch = engine.submit(lambda gate, _: gate.archivable(CHANGES_PER_BATCH))
        if not (batch.changes or batch.builds):
            return False
        # A row must not tell of an ending that a crash could still undo.
        await engine.stored()
        rows: dict[str, bytes] = {}
        turns = Turns()
        for more in itertools.chain(
            (change_rows(state, state.changes[id]) for id in batch.changes),
            (build_rows(state, state.builds[id]) for id in batch.builds),
        ):
            rows |= more
            await turns.take()
        await self._store.put(self._term, rows)
        engine.submit(lambda gate, _: gate.archived(batch))
        engine.step()
        return len(batch.changes) == CHANGES_PER_BATCH and batch.changes[0] not in state.changes
