"""Keeps the store bounded, by moving to the origin the rows that are kept for good.

A round goes through all such rows. It copies those that the origin lacks, and drops those that an earlier
round copied. So a row leaves only when it has just been read back from a segment that the origin has just
shown, and that it has had for a whole round. A host that goes back by less than that loses nothing.
"""

import asyncio
import secrets
from collections.abc import Callable, Mapping
from typing import NoReturn

import msgspec
import structlog
from msgspec.structs import replace

from tollgate.base.errors import TollgateError
from tollgate.coordinator.storage.archive import FIRST_CHANGE
from tollgate.coordinator.storage.moved_rows import Head, MovedRows, read_head
from tollgate.coordinator.storage.segments import unpacked
from tollgate.core.state import State
from tollgate.store.interface import MOVABLE, MOVED_KEY, Store, Term

log = structlog.get_logger()

LOOK_SECONDS = 30.0
# It rests for up to this long after failures, since each may leave a segment on this coordinator's disk.
LONGEST_REST_SECONDS = 3600.0
# Before compression, which leaves about a sixth. Each segment takes one push.
SEGMENT_BYTES = 16 * 2**20


class Mover:
    def __init__(self, store: Store, term: Term, state: State, moved: MovedRows, kept_changes: int) -> None:
        self._store, self._term, self._state, self._moved = store, term, state, moved
        self._kept_changes = kept_changes
        self._trouble: str | None = None

    @property
    def notice(self) -> str | None:
        if why := self._moved.trouble:
            return f"the archive of old verdicts is not safe on both the origin and the leader: {why}"
        return self._trouble and f"the store grows, as old verdicts can't move to the origin: {self._trouble}"

    @property
    def _changes(self) -> int:
        """A restore skips many ids."""
        return self._state.next_change - 1 - sum(end - first for first, end in self._state.lost_ids)

    async def run(self, may_push: Callable[[], bool]) -> NoReturn:
        due_at, rest = self._kept_changes, LOOK_SECONDS
        while True:
            await asyncio.sleep(rest)
            if self._changes < due_at or not may_push():
                continue
            try:
                due_at = await self.move_if_due()
                self._trouble, rest = None, LOOK_SECONDS
            except TollgateError as error:
                log.warning("can't move old rows to the origin", error=str(error))
                self._trouble, rest = str(error), min(2 * rest, LONGEST_REST_SECONDS)

    async def move_if_due(self) -> int:
        """Returns the number of changes at which the next round is due."""
        head = read_head((await self._store.get([MOVED_KEY]))[0]) or Head(secrets.token_bytes(32), "")
        if self._changes >= head.changes + self._kept_changes:
            head = await self._round(head)
        return head.changes + self._kept_changes

    async def _round(self, head: Head) -> Head:
        secret, before, size = head.secret, head.newest or None, 0
        to_copy, to_drop = dict[str, bytes](), dict[str, bytes]()
        for prefix in MOVABLE:
            async for page in self._store.rows(prefix):
                # `store restore` tells the gates of release 0.1.0 apart by it, and reads no origin.
                page.pop(FIRST_CHANGE, None)
                rows = await asyncio.to_thread(_unpacked, page)
                copied = settled = await self._moved.find(secret, before, [*rows])
                if head.settled != before:
                    settled = await self._moved.find(secret, head.settled, [*rows])
                for key, value in rows.items():
                    if copied.get(key) != value:
                        to_copy[key], size = value, size + len(key) + len(value)
                    elif settled.get(key) == value:
                        to_drop[key], size = page[key], size + len(key) + len(page[key]) // 4
                if size >= SEGMENT_BYTES:
                    head = await self._move(head, to_copy, to_drop)
                    to_copy, to_drop, size = {}, {}, 0
        head = await self._move(head, to_copy, to_drop)
        head = replace(head, settled=head.newest or None, changes=self._changes)
        if head.newest:
            await self._store.put(self._term, {MOVED_KEY: msgspec.json.encode(head)})
        log.info("moved old rows to the origin", segment=head.newest)
        return head

    async def _move(self, head: Head, to_copy: Mapping[str, bytes], to_drop: Mapping[str, bytes]) -> Head:
        if to_drop:
            await self._moved.confirm(head.secret, head.newest)
            await self._store.drop(self._term, to_drop)
        if to_copy:
            head = replace(head, newest=await self._moved.add(head.secret, head.newest or None, to_copy))
            await self._store.put(self._term, {MOVED_KEY: msgspec.json.encode(head)})
        return head


def _unpacked(rows: Mapping[str, bytes]) -> dict[str, bytes]:
    return {key: unpacked(key, value) for key, value in rows.items()}
