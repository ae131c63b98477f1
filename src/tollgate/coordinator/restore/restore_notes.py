"""What each coordinator keeps for a restore, since the origin may never hear of it.

That is a dry run's withdrawals, and how far each restore has skipped the ids.
"""

import asyncio
import contextlib
import os
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import NoReturn

import msgspec
import structlog
from msgspec import Struct
from msgspec.structs import replace

from tollgate.base.errors import TollgateError
from tollgate.coordinator.restore.last_seen import AskPeers, LastSeen
from tollgate.coordinator.storage.archive import BuildRow, kept_paths
from tollgate.coordinator.storage.identity import IDENTITY_KEY, read_identity
from tollgate.coordinator.storage.snapshots import load_snapshot, replay
from tollgate.core.appeals.aftermath import aftermath_of
from tollgate.core.appeals.model import Appeal
from tollgate.core.landing.endings import foreseen_endings
from tollgate.core.model import Aftermath, Change, Ending, Landing
from tollgate.core.records import Record, Restored, Withdrawn
from tollgate.core.state import State
from tollgate.store.disk import sync
from tollgate.store.interface import Store

log = structlog.get_logger()

FILE = "restore-notes.jsonl"
FOLLOW_SECONDS, LAST_READ_SECONDS, RETRY_SECONDS = 0.2, 0.5, 5.0


class _Note(Struct, omit_defaults=True):
    # The directory may outlive its gate, as when a trial's store is emptied.
    gate: str
    withdrawal: Ending | None = None
    skip: Restored | None = None


class RestoreNotes:
    """Trouble with the file is only logged: without it, a restore asks an admin about the changes."""

    def __init__(self, folder: Path, ask_peers: AskPeers | None = None) -> None:
        self._path = folder / FILE
        self.last_seen = LastSeen(folder, ask_peers)

    def add(self, gate: str, state: State, records: Iterable[Record]) -> None:
        if not (notes := [note for each in records if (note := self._note_of(gate, state, each))]):
            return
        try:
            with self._path.open("ab") as file:
                # A newline goes first, to part these from a line that was cut short.
                file.write(b"\n" + msgspec.json.Encoder().encode_lines(notes))
                file.flush()
                os.fsync(file.fileno())
            sync(self._path.parent)
        except OSError as error:
            log.warning("can't keep a note for a restore", error=str(error))

    def withdrawals(self, gate: str) -> list[Ending]:
        """They come in the order of their ids."""
        found = {each.withdrawal.change.id: each.withdrawal for each in self._read(gate) if each.withdrawal}
        return [found[id] for id in sorted(found)]

    def skips(self, gate: str) -> list[Restored]:
        return [each.skip for each in self._read(gate) if each.skip]

    def _read(self, gate: str) -> list[_Note]:
        notes = []
        with contextlib.suppress(OSError), self._path.open("rb") as file:
            for line in file:
                with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
                    notes.append(msgspec.json.decode(line, type=_Note))
        return [note for note in notes if note.gate == gate]

    def _note_of(self, gate: str, state: State, record: Record) -> _Note | None:
        return _Note(gate, skip=record) if isinstance(record, Restored) else None

    async def follow_as_standby(self, store: Store, copy: Callable[[], State | None]) -> NoReturn:
        await self.last_seen.follow(store, copy)


class DryRunNotes(RestoreNotes):
    def _note_of(self, gate: str, state: State, record: Record) -> _Note | None:
        if isinstance(record, Withdrawn):
            return _Note(gate, ending_of(state, state.changes[record.change], None))
        return super()._note_of(gate, state, record)

    async def follow_as_standby(self, store: Store, copy: Callable[[], State | None]) -> NoReturn:
        while True:
            try:
                await self._follow(store)
            except TollgateError as error:
                log.debug("can't follow the dry run's record", error=str(error))
            except Exception:
                log.exception("an internal error while following the dry run's record")
                await asyncio.sleep(RETRY_SECONDS)
            await asyncio.sleep(FOLLOW_SECONDS)

    async def _follow(self, store: Store) -> None:
        if not (row := (await store.get([IDENTITY_KEY]))[0]):
            return
        gate, state = read_identity(row)[0], await load_snapshot(store)
        noted_at = {each.at for each in self.skips(gate)}
        withdrawn = {(each.change.id, each.change.ended_at) for each in self.withdrawals(gate)}

        async def read_on() -> None:
            async for record in replay(store, state):
                is_skip = isinstance(record, Restored) and record.at not in noted_at
                if is_skip or (isinstance(record, Withdrawn) and (record.change, record.at) not in withdrawn):
                    self.add(gate, state, [record])

        try:
            while True:
                await read_on()
                await asyncio.sleep(FOLLOW_SECONDS)
        except asyncio.CancelledError:
            # It is about to lead, or is being stopped, perhaps for a restore.
            with contextlib.suppress(Exception):
                await asyncio.wait_for(read_on(), LAST_READ_SECONDS)
            raise


def endings_of_push(state: State, landing: Landing, commits: Sequence[str], now: float) -> list[Ending]:
    """Returns the endings as they will be if the push of these commits happens."""
    endings = [
        ending_of(state, each, appeal, BuildRow.of(state, state.builds[each.build or 0]))
        for each, appeal in foreseen_endings(state, landing, commits, now)
    ]
    return with_bars(state, endings)


def with_bars(state: State, endings: list[Ending]) -> list[Ending]:
    """Adds to each the queued changes that it has replaced, or that hold its withdrawn commit."""
    barred = defaultdict[int | None, dict[int, Aftermath]](dict)
    withdrawn = {each.change.commit: each.change.id for each in endings if each.change.is_taken_back}
    for change in (
        each for each in map(state.changes.__getitem__, state.queue if endings else ()) if each.no_return
    ):
        for id in (change.replaced_by, *map(withdrawn.get, withdrawn.keys() & change.covers)):
            barred[id][change.id] = aftermath_of(change, None)
    return [
        replace(each, barred=barred[id]) if (id := each.change.id) in barred else each for each in endings
    ]


def ending_of(state: State, change: Change, appeal: Appeal | None, row: BuildRow | None = None) -> Ending:
    """What is kept of an ended change outside the store, so that a restore can put it back on record."""
    aftermath = None if change.merged_as else aftermath_of(change, appeal)
    # Later approvals are compared with the files of a change that may return.
    kept = change if appeal else replace(change, paths=kept_paths(change), own_paths=())
    ending = Ending(replace(kept, builds=[], candidates=[]), aftermath=aftermath)
    if row is None:
        return ending
    if appeal and not appeal.parents:
        ending = replace(ending, listing=state.quarantine.listings.get(row.build.quarantine, {}))
    # Whoever can read the repository can read this, and a job's output may hold a secret.
    results = [replace(result, excerpt="") for result in row.build.results]
    build = replace(row.build, results=results, symptoms=[])
    return replace(ending, build=build, tree=row.tree, conflicts=row.conflicts, ahead_runs=row.ahead_runs)
