"""Loads the state for a new leader, and keeps that quick: archive, snapshot, trim."""

import asyncio
import itertools
import time
import zlib

import msgspec
import structlog

from tollgate.config import Retention
from tollgate.coordinator.archive import Archive, build_rows, change_rows, require_format, unpack
from tollgate.coordinator.engine import Engine
from tollgate.core.apply import apply
from tollgate.core.records import Elected, record_decoder
from tollgate.core.state import State
from tollgate.errors import TollgateError
from tollgate.store.interface import Store, StoreUnavailable, Term

log = structlog.get_logger()

PAGE = 5000
CHECK_SECONDS = 1.0
RECORDS_BETWEEN_SNAPSHOTS = 5000
CHANGES_PER_BATCH = 5000
SLICE_SECONDS = 0.01


async def load_state(store: Store) -> State:
    snapshot = await store.load_snapshot()
    state = unpack(snapshot, State) if snapshot else State()
    while page := await store.read(state.index, PAGE):
        for index, data in page:
            if index != state.index + 1:
                raise TollgateError(
                    f"the store lacks records {state.index + 1} to {index - 1}: restore a backup"
                )
            record = record_decoder.decode(data)
            if isinstance(record, Elected):
                require_format(record.format)
            apply(state, record)
    return state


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
                    saved_index = await self.save()
                except StoreUnavailable as error:
                    log.warning("can't save a snapshot", error=str(error))

    async def save(self) -> int:
        engine, state = self._engine, self._engine.state
        await self._archive_ended()
        index, data = state.index, msgspec.json.encode(state)
        await engine.stored()
        await self._store.save_snapshot(self._term, await asyncio.to_thread(zlib.compress, data, 1))
        if (through := index - self._retention.records) > 0:
            await self._store.trim(self._term, through)
        if (below := state.next_build - self._retention.builds) > 0:
            await self._archive.forget_builds(self._term, below)
        return index

    async def _archive_ended(self) -> None:
        engine, state = self._engine, self._engine.state
        batch = engine.gate.archivable(CHANGES_PER_BATCH)
        if not (batch.changes or batch.builds):
            return
        # A row must not tell of an ending that a crash could still undo.
        await engine.stored()
        rows: dict[str, bytes] = {}
        slice_ends = time.monotonic() + SLICE_SECONDS
        for more in itertools.chain(
            (change_rows(state, state.changes[id]) for id in batch.changes),
            (build_rows(state, state.builds[id]) for id in batch.builds),
        ):
            rows |= more
            if time.monotonic() > slice_ends:
                await asyncio.sleep(0)
                slice_ends = time.monotonic() + SLICE_SECONDS
        await self._store.put(self._term, rows)
        engine.gate.archived(batch)
        engine.step()
