"""What a leader has heard from other servers, kept in the store for the next leader.

None of it is in the record. What a tree adds is stored before its pass is, and the rest now and then.
"""

import asyncio

import msgspec
import structlog
from msgspec import Struct

from tollgate.core.state import State
from tollgate.forge.clearance import Clearance
from tollgate.packs.publish.blame import Lasted
from tollgate.packs.publish.publisher import Publisher
from tollgate.packs.requests import Confirm
from tollgate.runtime.idleness import rest
from tollgate.store.backend import BATCH_BYTES
from tollgate.store.interface import Store, StoreUnavailable, Term

log = structlog.get_logger()

SAVE_SECONDS = 2.0
_KEY = "notes"


class _Row(Struct):
    troubles: list[Lasted] = []
    # Each change's pull request has held a landing for so many seconds.
    holds: dict[int, int] = {}
    added_content: dict[str, set[Confirm]] = {}
    # The trees whose lists are left out, for want of room.
    adding_more: list[str] = []


class Handover:
    def __init__(
        self,
        store: Store,
        term: Term,
        state: State,
        publisher: Publisher,
        clearance: Clearance | None,
    ) -> None:
        self._store, self._term, self._state = store, term, state
        self._blame, self._content, self._clearance = publisher.supplier.blame, publisher.added, clearance
        self._saved = msgspec.json.encode(_Row())
        self._loaded, self._saving = asyncio.Event(), asyncio.Lock()
        self._content.save = self._save

    async def load(self) -> None:
        self._saved = (await self._store.get([_KEY]))[0] or self._saved
        row = msgspec.json.decode(self._saved, type=_Row)
        self._blame.resume(row.troubles)
        for tree, added in row.added_content.items():
            self._content.by_tree.setdefault(tree, set()).update(added)
        self._content.unknown.update(row.adding_more)
        self._loaded.set()
        if self._clearance:
            self._clearance.resume(row.holds)

    async def run(self) -> None:
        while True:
            await rest(SAVE_SECONDS)
            try:
                await self._save()
            except StoreUnavailable as error:
                log.warning("can't save notes for the next leader", error=str(error))

    async def _save(self) -> None:
        await self._loaded.wait()
        async with self._saving:
            if (row := self._encoded()) != self._saved:
                # A write that gets no answer may still have been made.
                self._saved = b""
                await self._store.put(self._term, {_KEY: row})
                self._saved = row

    def _encoded(self) -> bytes:
        content = self._content
        if content.by_tree or content.unknown:
            content.keep_only({each.tree for each in self._state.candidates.values() if not each.void})
        holds = self._clearance.held_seconds if self._clearance else {}
        whole = msgspec.json.encode(_Row(self._blame.lasted, holds, content.by_tree, sorted(content.unknown)))
        if len(whole) <= BATCH_BYTES:
            return whole
        return msgspec.json.encode(
            _Row(self._blame.lasted, holds, {}, sorted({*content.unknown, *content.by_tree}))
        )
