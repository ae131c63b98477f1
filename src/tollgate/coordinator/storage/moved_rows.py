"""Reads the rows that have left the store, and keeps their two copies: the origin's and this coordinator's.

A row that can't be read raises, and is never reported missing. See journal/bounded-store.md.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Mapping, Sequence
from typing import NoReturn

import msgspec
import structlog
from msgspec import Struct

from tollgate.base.errors import TollgateError, Unavailable
from tollgate.coordinator.storage.segments import Index, make_segment, packed, read_block, read_contents
from tollgate.git.command import GitFailed
from tollgate.git.mirror.remote import OriginDown
from tollgate.git.origin.archive_ref import ArchiveRef
from tollgate.runtime.tasks import Notifier
from tollgate.store.interface import MOVED_KEY, Store, StoreUnavailable, StoreUnreadable

log = structlog.get_logger()

LOOK_SECONDS, RETRY_SECONDS = 60.0, 2.0
# A read waits this long for a coordinator that is still fetching.
WAIT_SECONDS = 3.0
# A copy that may be damaged is fetched whole only so often. One that has failed a read is fetched at once,
# unless the last fetch ended less than so many times its own length ago.
ANEW_SECONDS, ANEW_REST_FACTOR = 600.0, 10


class Head(Struct, frozen=True):
    """The store's row `MOVED_KEY`. Each segment names the one before it."""

    secret: bytes
    newest: str
    # The newest segment when the last round ended, and how many changes had been approved by then.
    settled: str | None = None
    changes: int = 0


def read_head(row: bytes | None) -> Head | None:
    return msgspec.json.decode(row, type=Head) if row else None


class MovedRows:
    def __init__(self, ref: ArchiveRef) -> None:
        self._ref, self._index = ref, Index()
        # Why the last look at the two copies failed.
        self.trouble: str | None = None
        self._changing = asyncio.Lock()
        self._is_due, self._looked = asyncio.Event(), Notifier()
        # A read of this coordinator's copy has failed, and it has not been replaced since.
        self.is_damaged = False
        self._fetched_anew_at, self._fetch_seconds = -math.inf, 0.0

    async def close(self) -> None:
        await self._ref.close()

    async def read(self, head_row: bytes, keys: Sequence[str]) -> list[bytes | None]:
        """For the store, which lacks these rows."""
        head = msgspec.json.decode(head_row, type=Head)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(WAIT_SECONDS):
                while head.newest not in self._index.ends:
                    self._is_due.set()
                    await self._looked.wait()
        found = await self.find(head.secret, head.newest, keys)
        return [packed(key, found[key]) if key in found else None for key in keys]

    async def find(self, secret: bytes, segment: str | None, keys: Sequence[str]) -> dict[str, bytes]:
        """The latest value of each, up to that segment, unpacked."""
        if not segment:
            return {}
        if segment not in self._index.ends:
            raise _unreadable(self.trouble or "it is still being fetched")
        if not (blocks := self._index.blocks_with(keys, segment)):
            return {}
        try:
            blobs = await self._ref.read([*blocks])
        except GitFailed as error:
            self.is_damaged = True
            self._is_due.set()
            raise _unreadable(str(error)) from None

        def pick() -> dict[str, bytes]:
            opened = zip((read_block(secret, blob) for blob in blobs), blocks.values(), strict=True)
            return {key: rows[key] for rows, wanted in opened for key in wanted if key in rows}

        return await asyncio.to_thread(pick)

    async def add(self, secret: bytes, earlier: str | None, rows: Mapping[str, bytes]) -> str:
        """Returns the new segment once both copies have it, with all before it. The rows are unpacked."""
        blobs = await asyncio.to_thread(make_segment, secret, earlier, rows)
        async with self._changing:
            segment = await self._ref.write(blobs)
        await self.confirm(secret, segment)
        return segment

    async def confirm(self, secret: bytes, newest: str, *, may_push: bool = True) -> None:
        """Raises unless the origin shows this segment and all before it. It is sent those that it lacks."""
        async with self._changing:
            # Reads must not wait for the origin if this coordinator has what they need.
            with contextlib.suppress(GitFailed):
                await self._load(secret, newest)
            on_origin = await self._ref.fetch()
            await self._load(secret, newest)
            for segment in [each for each in self._index.up_to(newest) if each not in on_origin]:
                if may_push:
                    await self._ref.send(segment)
                    on_origin = await self._ref.fetch()
                if segment not in on_origin:
                    raise OriginDown(f"the origin's {self._ref.name} lacks segment {segment}")

    async def keep(self, store: Store, unless: Sequence[str], *, may_push: bool) -> NoReturn:
        """Every coordinator does, since any may have the last copy. Each of the rows `unless` bars pushes."""
        while True:
            self._is_due.clear()
            try:
                row, *bars = await store.get([MOVED_KEY, *unless])
                if head := read_head(row):
                    await self._look(head, may_push and not any(bars))
                self.trouble = None
            except TollgateError as error:
                is_the_store = isinstance(error, StoreUnavailable) and not isinstance(error, StoreUnreadable)
                if not is_the_store and self.trouble != (trouble := str(error)):
                    self.trouble = trouble
                    log.warning("trouble with the archive of old verdicts", error=trouble)
                await asyncio.sleep(RETRY_SECONDS)
            self._looked.notify()
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._is_due.wait(), LOOK_SECONDS)

    async def _look(self, head: Head, may_push: bool) -> None:
        try:
            await self.confirm(head.secret, head.newest, may_push=may_push)
        except Unavailable:
            # Git's words may not show whose fault it is.
            if not await self._fetch_anew(head):
                raise
        if self.is_damaged and not await self._fetch_anew(head):
            raise GitFailed("this coordinator's copy is damaged, and is yet to be fetched again")

    async def _fetch_anew(self, head: Head) -> bool:
        rest = min(ANEW_SECONDS, ANEW_REST_FACTOR * self._fetch_seconds if self.is_damaged else math.inf)
        if time.monotonic() < self._fetched_anew_at + rest:
            return False
        async with self._changing:
            began = time.monotonic()
            try:
                await self._ref.fetch_anew(head.newest)
            except Unavailable:
                return False
            finally:
                self._fetched_anew_at = time.monotonic()
                self._fetch_seconds = self._fetched_anew_at - began
            self.is_damaged = False
        await self.confirm(head.secret, head.newest, may_push=False)
        return True

    async def _load(self, secret: bytes, newest: str) -> None:
        if newest in self._index.ends:
            return
        new: list[tuple[str, bytes, list[bytes]]] = []
        segment: str | None = newest
        while segment and segment != self._index.newest:
            first, *blocks = await self._ref.blobs_of(segment)
            contents = read_contents(secret, *await self._ref.read([first]))
            new.append((segment, contents.entries, blocks))
            segment = contents.earlier
        # Otherwise the store has gone another way, as after a write of its head that never arrived.
        index = self._index if segment else Index()
        while new:
            index.add(*new.pop())
            await asyncio.sleep(0)
        self._index = index
        self._looked.notify()


def _unreadable(why: str) -> StoreUnreadable:
    return StoreUnreadable(f"this coordinator can't read the archive of old verdicts and keys now: {why}")
