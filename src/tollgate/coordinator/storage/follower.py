"""Keeps a standby's copy of the state close to the leader's, so that a take-over has little to read."""

import asyncio
import math
from typing import NoReturn

import structlog

from tollgate.coordinator.storage.snapshots import (
    Loader,
    RecordsMissing,
    apply_stored,
    discard,
    has_record,
    pages,
)
from tollgate.core.records import FORMAT
from tollgate.core.state import State
from tollgate.runtime.idleness import rest
from tollgate.runtime.turns import Turns
from tollgate.store.interface import Store, StoreUnavailable

log = structlog.get_logger()

# New records end an idle rest, since the election's looks show where the log ends.
FOLLOW_SECONDS, IDLE_FOLLOW_SECONDS = 1.0, 120.0
# It rests this long after a record that it can't read, or under a leader of another format.
REST_SECONDS = 60.0


class Follower:
    def __init__(self, store: Store) -> None:
        self._store, self._loader = store, Loader(store)
        # The state is kept with its last record, which shows whether the store still continues it.
        self._copy: tuple[State, bytes] | None = None

    def state(self) -> State | None:
        return self._copy[0] if self._copy else None

    async def run(self) -> NoReturn:
        while True:
            await rest(FOLLOW_SECONDS, if_idle=IDLE_FOLLOW_SECONDS)
            try:
                if not await self.follow():
                    await asyncio.sleep(REST_SECONDS)
            except StoreUnavailable:
                pass
            except Exception as error:
                log.warning("can't follow the leader's records", error=str(error))
                await asyncio.sleep(REST_SECONDS)

    async def follow(self) -> bool:
        """Returns whether the records are of this release's format."""
        if not (state := await self._catch_up()):
            state = await self._loader.load()
            last, self._loader = await self._loader.last_record(state), Loader(self._store)
            self._copy = (state, last) if last else None
        if state.format != FORMAT:
            # An older one is upgraded from its leader's last snapshot.
            self._copy = None
        return state.format == FORMAT

    async def take(self) -> State:
        """Catches up, and hands the state over for a new leader to change."""
        state, self._copy = await self._catch_up() or await self._loader.load(), None
        return state

    async def _catch_up(self) -> State | None:
        """Returns None if it has no copy, or one that the store's records do not go on from."""
        if not self._copy:
            return None
        (state, last), turns = self._copy, Turns()
        unread = pages(self._store, state.index, math.inf)
        while True:
            try:
                page = await anext(unread, None)
            except RecordsMissing:
                break
            if not await has_record(self._store, state.index, last):
                break
            if not page:
                return state
            for _, last in page:
                # A record that raises leaves the state half changed.
                self._copy = None
                apply_stored(state, last)
                self._copy = state, last
                await turns.take()
        self._copy = None
        await discard(state)
        return None
