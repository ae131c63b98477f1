"""How far each coordinator last saw the record get. The store and the origin may both have gone back."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterable
from pathlib import Path
from typing import NoReturn

import aiohttp
import msgspec
import structlog
from msgspec import Struct

from tollgate.coordinator.restore.admin_commands import orders_of
from tollgate.coordinator.restore.unfinished import UNFINISHED_KEY, is_uncompared
from tollgate.coordinator.storage.identity import IDENTITY_KEY, read_identity
from tollgate.core.state import State
from tollgate.git.origin.fence import AdminCommands
from tollgate.protocol.connection import LINK_ERRORS
from tollgate.runtime.idleness import rest
from tollgate.runtime.tokens import Tokens
from tollgate.store.interface import RESTORED_KEY, Store, StoreUnavailable

log = structlog.get_logger()

FILE = "last-seen.json"
FOLLOW_SECONDS = 0.5

HIGH_WATER_PATH = "/internal/last-seen"
# A peer is waited for this long, since all coordinators may have been started together.
START_SECONDS, RETRY_SECONDS = 10.0, 0.1
# If nothing marks the start as a restore, a peer that is down must not delay it for longer.
BRIEF_SECONDS = 1.0


class HighWaterMark(Struct, frozen=True):
    gate: str = ""
    # This is the index of the last event that was seen.
    index: int = 0
    next_change: int = 0
    last_endings: str = ""
    orders: AdminCommands = AdminCommands(0)

    def is_beyond(self, state: State, began_at: int) -> bool:
        """The state must have pushed nothing since the event `began_at`. Standbys follow it too."""
        return self.index > began_at and (
            self.index > state.event_index(state.index)
            or self.next_change > state.next_change
            or self.orders.index > state.orders_index
            or self.last_endings != state.last_endings
        )


# Takes whether to wait only briefly, and the gate's id. None stands for a coordinator that gives no answer.
AskPeers = Callable[[bool, str], Awaitable[list[HighWaterMark | None]]]


class LastSeen:
    """Trouble with the file is only logged: a restore then goes by the store and the origin alone."""

    def __init__(self, folder: Path, ask_peers: AskPeers | None = None) -> None:
        self._path, self._ask_peers = folder / FILE, ask_peers
        self._noted: object = None
        self._unstored: HighWaterMark | None = None

    def read(self, gate: str) -> HighWaterMark:
        with contextlib.suppress(OSError, msgspec.DecodeError, UnicodeDecodeError):
            if (found := msgspec.json.decode(self._path.read_bytes(), type=HighWaterMark)).gate == gate:
                return found
        return HighWaterMark()

    def note(self, gate: str, state: State, stored: int) -> None:
        """It keeps nothing beyond the event `stored`, or a crash would look like a store that went back."""
        self._write_if(stored)
        if not self._unstored and self._has_news(state):
            self._noted = _essence(state)
            index = state.event_index(state.index)
            self._unstored = HighWaterMark(
                gate, index, state.next_change, state.last_endings, orders_of(state)
            )
            self._write_if(stored)

    async def learn_from_peers(self, gate: str) -> bool:
        """Returns whether `read` now gives the highest mark of all coordinators."""
        answers = await self._ask_peers(False, gate) if self._ask_peers else []
        for high_water in filter(None, answers):
            if high_water.gate == gate:
                self._write(high_water)
        return all(each and each.index <= self.read(gate).index for each in answers)

    async def has_a_peer_seen_more(self, gate: str, state: State, began_at: int) -> bool:
        answers = await self._ask_peers(True, gate) if self._ask_peers else []
        return any(each and each.gate == gate and each.is_beyond(state, began_at) for each in answers)

    async def follow(self, store: Store, copy: Callable[[], State | None]) -> NoReturn:
        """A standby notes how far its copy of the state has got."""
        while True:
            await rest(FOLLOW_SECONDS)
            if (state := copy()) and self._has_news(state):
                with contextlib.suppress(StoreUnavailable):
                    row, restored, unfinished = await store.get([IDENTITY_KEY, RESTORED_KEY, UNFINISHED_KEY])
                    # The leader of an old store has yet to ask for the mark from before.
                    if row and not (restored or is_uncompared(unfinished)) and state is copy():
                        self.note(read_identity(row)[0], state, state.event_index(state.index))

    def _has_news(self, state: State) -> bool:
        return state.known_below is None and _essence(state) != self._noted

    def _write_if(self, stored: int) -> None:
        if (high_water := self._unstored) and high_water.index <= stored:
            self._unstored = None
            self._write(high_water)

    def _write(self, high_water: HighWaterMark) -> None:
        partial = self._path.with_suffix(".new")
        if high_water.index > self.read(high_water.gate).index:
            try:
                partial.write_bytes(msgspec.json.encode(high_water))
                partial.replace(self._path)
            except OSError as error:
                log.warning("can't note how far the record has got", error=str(error))


def _essence(state: State) -> object:
    return state.next_change, state.last_endings, state.orders_index


async def high_water_marks_at(
    session: aiohttp.ClientSession, tokens: Tokens, urls: Iterable[str], is_brief: bool, gate: str
) -> list[HighWaterMark | None]:
    """Asks the other coordinators, since this one may have been down for long. None stands for no answer."""

    async def ask(url: str) -> HighWaterMark:
        while True:
            with contextlib.suppress(*LINK_ERRORS, msgspec.DecodeError):
                async with session.get(url, params={"gate": gate}, headers=tokens.header("cluster")) as reply:
                    if reply.ok:
                        return msgspec.json.decode(await reply.read(), type=HighWaterMark)
            await asyncio.sleep(RETRY_SECONDS)

    async def in_time(url: str) -> HighWaterMark | None:
        with contextlib.suppress(TimeoutError):
            return await asyncio.wait_for(
                ask(url + HIGH_WATER_PATH), BRIEF_SECONDS if is_brief else START_SECONDS
            )
        return None

    return await asyncio.gather(*map(in_time, urls))
