"""Keeps the catalog level with the archive, newest first, and with what has ended but is not archived yet."""

import asyncio
import copy
import time
from collections.abc import Container
from pathlib import Path
from typing import NoReturn

import structlog

from tollgate.base.config import Config
from tollgate.base.errors import TollgateError
from tollgate.coordinator.history.catalog import Catalog, CatalogError, Table, standing_of
from tollgate.coordinator.storage.archive import Archive, BuildRow, ChangeRow, unpack
from tollgate.coordinator.storage.snapshots import load_snapshot
from tollgate.core.state import State
from tollgate.runtime.idleness import rest
from tollgate.store.interface import Store

log = structlog.get_logger()

FILE = "history.sqlite"
BATCH = 2000
# A new leader has better things to do at first. A question does not wait for this.
IDLE_SECONDS = 5.0
STANDBY_SECONDS = 600.0
# Catching up rests for this share of the time that it works.
REST_SHARE = 0.25


class Indexer:
    def __init__(self, config: Config, folder: Path, store: Store, state: State) -> None:
        self.catalog = Catalog(folder / FILE, config.queue)
        self._config, self._state, self._archive = config, state, Archive(store, state)
        self._lock = asyncio.Lock()
        # For each id, 1 if the catalog has its final row or there is none. Empty until the catalog is open.
        self._done: dict[Table, bytearray] = {}
        self._provisional: dict[Table, set[int]] = {}
        # By change whose provisional row says so: that its verdict is pending, or was overturned.
        self._standings: dict[int, str] = {}
        # How many ids had left the state when nothing was found to be missing.
        self._level_at: dict[Table, int] = {}
        self._damaged = False
        # Each restore skips some ids of builds. These had been skipped when the catalog was opened.
        self._restores: list[tuple[int, int]] = []

    async def run(self) -> NoReturn:
        try:
            while True:
                await rest(IDLE_SECONDS, if_idle=STANDBY_SECONDS)
                await self.catch_up()
        finally:
            self.catalog.close()

    async def catch_up(self) -> None:
        """The gate goes on without its index, so trouble here is only logged."""
        try:
            while True:
                began = time.monotonic()
                if not await self._step("endings") + await self._step("builds"):
                    return
                await asyncio.sleep(REST_SHARE * (time.monotonic() - began))
        except TollgateError as error:
            log.warning("can't index the history", error=str(error))
        except Exception:
            log.exception("an internal error while indexing the history")

    async def refresh(self, *tables: Table, timeout_seconds: float = 0) -> int:
        """Adds the latest to these tables. Returns how many older ids they lack when the time is up."""
        deadline = time.monotonic() + timeout_seconds
        while True:
            missing = sum([await self._step(table, provisional=True) for table in tables])
            if not missing or time.monotonic() >= deadline:
                return missing

    @property
    def not_shown_as_ended(self) -> list[int]:
        """The catalog has endings that the origin lacks, and may get more before it is read."""
        return [*self._state.unsaved, *self._state.queue]

    def note(self, error: CatalogError) -> None:
        """The catalog is opened again at the next step, or built again if it is damaged."""
        self._done, self._damaged = {}, error.damaged

    async def _step(self, table: Table, *, provisional: bool = False) -> int:
        async with self._lock:
            try:
                if not self._done or self._restores != self._state.skipped_builds:
                    await self._open()
                # The state goes first, so that what is archived meanwhile is found in one or the other.
                if provisional:
                    await self._add_provisional(table)
                return await self._add_archived(table)
            except CatalogError as error:
                self.note(error)
                raise

    async def _open(self) -> None:
        restores = list(self._state.skipped_builds)
        done = await self.catalog.open(restores, afresh=self._damaged)
        latest = "SELECT id, ended_at FROM endings ORDER BY ended_at DESC LIMIT 1"
        if row := await self.catalog.read(lambda db: db.execute(latest).fetchone()):
            # After a restore, or with another gate's store, the archive no longer has the latest ending.
            stored = await self._archive.packed_changes([row[0]])
            if [unpack(each, ChangeRow).change.ended_at for each in stored] != [row[1]]:
                done = await self.catalog.open(restores, afresh=True)
        self._done, self._damaged, self._level_at, self._restores = done, False, {}, restores
        self._provisional = {table: set() for table in done}

    @property
    def _oldest_build(self) -> int:
        return self._state.oldest_of_last_builds(self._config.retention.builds)

    async def _add_provisional(self, table: Table) -> None:
        state, known = self._state, self._provisional[table]
        if table == "endings":
            changes = [
                copy.copy(c)
                for c in state.changes.values()
                if c.state != "queued"
                if c.id not in known or standing_of(c) != self._standings.get(c.id, "")
            ]
            if changes:
                await self.catalog.add_changes(lambda: changes, None)
            known.update(change.id for change in changes)
            for change in changes:
                self._standings.pop(change.id, None)
                if standing := standing_of(change):
                    self._standings[change.id] = standing
            return
        rows = [
            BuildRow.of(state, build)
            for build in state.builds.values()
            if build.id not in known and not build.live
            if build.change is None or state.changes[build.change].state != "queued"
        ]
        if rows:
            await self.catalog.add_builds(lambda: rows, None, self._oldest_build)
        known.update(row.build.id for row in rows)

    async def _add_archived(self, table: Table) -> int:
        """Adds one batch. Returns about how many are left."""
        state = self._state
        if state.known_below is not None:
            # The rows that a restore lost are still coming back, and would be taken for gaps.
            return 0
        ids, held = (
            (range(1, state.next_change), state.changes)
            if table == "endings"
            else (range(self._oldest_build, state.next_build), state.builds)
        )
        if (gone := ids.stop - len(held)) == self._level_at.get(table):
            return 0
        done = self._done[table].ljust(ids.stop, b"\0")
        for first, end in state.skipped_builds if table == "builds" else ():
            done[first:end] = b"\1" * (end - first)
        if batch := _newest_missing(done, ids, held):
            for id in batch:
                done[id] = 1
            if table == "endings":
                rows = await self._archive.packed_changes(batch)
                await self.catalog.add_changes(
                    lambda: [unpack(r, ChangeRow).change for r in rows], bytes(done)
                )
            else:
                rows = await self._archive.packed_builds(batch)
                await self.catalog.add_builds(
                    lambda: [unpack(r, BuildRow) for r in rows], bytes(done), ids.start
                )
            self._done[table] = done
            self._provisional[table].difference_update(batch)
        if len(batch) < BATCH:
            self._level_at[table] = gone
            return 0
        return max(1, done.count(0, ids.start, batch[-1]))


def _newest_missing(done: bytearray, ids: range, held: Container[int]) -> list[int]:
    found: list[int] = []
    id = ids.stop
    while len(found) < BATCH and (id := done.rfind(0, ids.start, id)) >= 0:
        if id not in held:
            found.append(id)
    return found


async def follow_as_standby(config: Config, folder: Path, store: Store) -> NoReturn:
    """So that a standby has little to index when it comes to lead."""
    while True:
        await asyncio.sleep(STANDBY_SECONDS)
        try:
            indexer = Indexer(config, folder, store, await load_snapshot(store))
        except TollgateError as error:
            log.warning("can't index the history", error=str(error))
            continue
        try:
            await indexer.catch_up()
        finally:
            indexer.catalog.close()
