"""The embedded backend: one SQLite file, which the coordinators of one machine share."""

import asyncio
import contextlib
import itertools
import sys
from collections.abc import AsyncIterator, Sequence
from pathlib import Path

import msgspec
import psutil

from tollgate.store import sqlite_engine as engine
from tollgate.store.backend import Row, Write, every_page
from tollgate.store.interface import StoreUnavailable

CALL_SECONDS = 15.0
# A process that owes a reply, and gives none for so long, may be frozen.
SILENT_SECONDS = 5.0
REPLY_BYTES = 2**30


class Child:
    """One SQLite process. No request waits for another's reply, or look-ups could hold up the lease."""

    def __init__(self, process: asyncio.subprocess.Process) -> None:
        assert process.stdin and process.stdout
        self._process, self._requests = process, process.stdin
        self._numbers = itertools.count()
        self._waiting: dict[int, asyncio.Future[engine.Reply]] = {}
        self._watchdog: asyncio.TimerHandle | None = None
        self.ended = asyncio.create_task(self._deliver(process.stdout))

    async def ask(self, request: engine.Request) -> engine.Reply:
        await self._requests.drain()
        if self.ended.done() or self._requests.is_closing():
            raise BrokenPipeError
        number = next(self._numbers)
        self._requests.write(msgspec.json.encode((number, request)) + b"\n")
        self._waiting[number] = asyncio.get_running_loop().create_future()
        self._watchdog = self._watchdog or self._watch()
        return await self._waiting[number]

    async def close(self) -> None:
        self._requests.close()
        await asyncio.wait([self.ended], timeout=CALL_SECONDS)
        if not self.ended.done():
            self.kill()
        await self.ended

    def _watch(self) -> asyncio.TimerHandle:
        return asyncio.get_running_loop().call_later(SILENT_SECONDS, self._kill_if_frozen)

    def _kill_if_frozen(self) -> None:
        """In mid-write it holds the lock, so that no coordinator can write. A slow one is left to finish."""
        with contextlib.suppress(psutil.NoSuchProcess, FileNotFoundError):
            if psutil.Process(self._process.pid).status() == psutil.STATUS_STOPPED:
                self.kill()
            self._watchdog = self._watch()

    def kill(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            self._process.kill()

    async def _deliver(self, replies: asyncio.StreamReader) -> None:
        with contextlib.suppress(OSError, asyncio.IncompleteReadError):
            while True:
                reply = msgspec.json.decode(await replies.readuntil(), type=engine.Reply)
                if not (caller := self._waiting.pop(reply.number)).cancelled():
                    caller.set_result(reply)
                if self._watchdog:
                    self._watchdog.cancel()
                self._watchdog = self._watch() if self._waiting else None
        await self._process.wait()
        for caller in self._waiting.values():
            if not caller.cancelled():
                caller.set_exception(BrokenPipeError())


class SqliteBackend:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._child: Child | None = None
        self._starting = asyncio.Lock()
        self._may_start = True

    async def get(self, keys: Sequence[bytes]) -> list[bytes | None]:
        return (await self._call(engine.Get(list(keys)))).values

    async def scan(
        self, start: bytes, end: bytes, limit: int, values: bool = True, *, is_bulk: bool = False
    ) -> list[Row]:
        return (await self._call(engine.Scan(start, end, limit, values))).rows

    async def commit(self, write: Write) -> bool:
        request = engine.Commit(list(write.expect), list(write.put), list(write.delete))
        return (await self._call(request)).committed

    async def dump(self, prefix: bytes = b"") -> AsyncIterator[list[Row]]:
        frozen = SqliteBackend(self._path)
        try:
            await frozen._call(engine.Freeze())
            # Another process would see another moment.
            frozen._may_start = False
            async for page in every_page(frozen.scan, prefix):
                yield page
        finally:
            await frozen.close()

    async def close(self) -> None:
        self._may_start = False
        async with self._starting:
            if self._child:
                await self._child.close()

    async def _call(self, request: engine.Request) -> engine.Reply:
        try:
            async with asyncio.timeout(CALL_SECONDS):
                reply = await (await self._running_child()).ask(request)
        except TimeoutError:
            raise StoreUnavailable(
                f"{self._path}: no answer in {CALL_SECONDS:.0f} s; check its disk"
            ) from None
        except OSError as error:
            raise StoreUnavailable(f"{self._path}: its SQLite process has ended") from error
        if reply.error:
            raise StoreUnavailable(f"{self._path}: {reply.error}")
        return reply

    async def _running_child(self) -> Child:
        async with self._starting:
            if not self._child or self._child.ended.done():
                if not self._may_start:
                    raise StoreUnavailable(f"{self._path}: its SQLite process has ended")
                pipe = asyncio.subprocess.PIPE
                # In its own session, so that a signal to the coordinator's process group misses it.
                process = await asyncio.create_subprocess_exec(
                    *(sys.executable, "-P", "-m", engine.__name__, self._path),
                    stdin=pipe,
                    stdout=pipe,
                    limit=REPLY_BYTES,
                    start_new_session=True,
                )
                self._child = Child(process)
            return self._child
