"""The embedded backend: one SQLite file, which the coordinators of one machine share."""

import asyncio
import contextlib
import sys
from collections.abc import AsyncIterator, Sequence
from pathlib import Path

import msgspec

from tollgate.store import sqlite_engine as engine
from tollgate.store.backend import EVERY_KEY, Row, Write, pages
from tollgate.store.interface import StoreUnavailable

CALL_SECONDS = 15.0
REPLY_BYTES = 2**30
DUMP_ROWS = 500


class SqliteBackend:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._engine: asyncio.subprocess.Process | None = None
        self._turn = asyncio.Lock()
        self._number = 0
        self._closed = False

    async def get(self, keys: Sequence[bytes]) -> list[bytes | None]:
        return (await self._call(engine.Get(list(keys)))).values

    async def scan(self, start: bytes, end: bytes, limit: int, values: bool = True) -> list[Row]:
        return (await self._call(engine.Scan(start, end, limit, values))).rows

    async def commit(self, write: Write) -> bool:
        request = engine.Commit(list(write.expect), list(write.put), list(write.delete))
        return (await self._call(request)).committed

    async def dump(self) -> AsyncIterator[list[Row]]:
        frozen = SqliteBackend(self._path)
        try:
            await frozen._call(engine.Freeze())
            async for page in pages(frozen.scan, *EVERY_KEY, DUMP_ROWS):
                yield page
        finally:
            await frozen.close()

    async def close(self) -> None:
        self._closed = True
        async with self._turn:
            if self._engine and self._engine.stdin:
                self._engine.stdin.close()
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(self._engine.communicate(), CALL_SECONDS)
            self._drop_engine()

    async def _call(self, request: engine.Request) -> engine.Reply:
        try:
            async with asyncio.timeout(CALL_SECONDS), self._turn:
                reply = await self._exchange(request)
        except TimeoutError:
            raise StoreUnavailable(
                f"{self._path}: no answer in {CALL_SECONDS:.0f} s; check its disk"
            ) from None
        if reply.error:
            raise StoreUnavailable(f"{self._path}: {reply.error}")
        return reply

    async def _exchange(self, request: engine.Request) -> engine.Reply:
        self._number += 1
        try:
            requests, replies = await self._pipes()
            await requests.drain()
            requests.write(msgspec.json.encode((self._number, request)) + b"\n")
            while True:
                # Replies to callers that were cancelled come first.
                reply = msgspec.json.decode(await replies.readuntil(), type=engine.Reply)
                if reply.number == self._number:
                    return reply
        except (OSError, asyncio.IncompleteReadError) as error:
            self._drop_engine()
            raise StoreUnavailable(f"{self._path}: its SQLite process ended ({error})") from None

    async def _pipes(self) -> tuple[asyncio.StreamWriter, asyncio.StreamReader]:
        if self._closed:
            raise StoreUnavailable("the store is closed")
        if self._engine is None:
            pipe = asyncio.subprocess.PIPE
            # In its own session, so that a signal to the coordinator's process group misses it.
            self._engine = await asyncio.create_subprocess_exec(
                *(sys.executable, "-P", "-m", engine.__name__, self._path),
                stdin=pipe,
                stdout=pipe,
                limit=REPLY_BYTES,
                start_new_session=True,
            )
        if not self._engine.stdin or not self._engine.stdout or self._engine.stdin.is_closing():
            raise BrokenPipeError("its input is closed")
        return self._engine.stdin, self._engine.stdout

    def _drop_engine(self) -> None:
        if self._engine and self._engine.returncode is None:
            with contextlib.suppress(ProcessLookupError):
                self._engine.kill()
        self._engine = None
