"""What the leader, cells and machines share in serving and downloading packs."""

import asyncio
import base64
import contextlib
import os
import re
import tempfile
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from pathlib import Path
from typing import Generic, TypeVar

import aiohttp
import msgspec
from aiohttp import web
from msgspec import Struct

from tollgate.base.errors import NotFound
from tollgate.packs.faults import FetchFailed, ServerFault, TooLarge, Unbuildable
from tollgate.packs.room import fault_for
from tollgate.runtime.folders import make_folder

CHUNK_BYTES = 2**17
# The pack of a whole tree is made at its first request, in silence.
TREE_SILENCE_SECONDS = 300.0
STREAM_SILENCE_SECONDS = 5.0
KEPT_STREAMS = 4
KEPT_ANSWERS = 256
KEPT_ANSWER_BYTES = 2**30
KEPT_LARGE_ANSWERS = 3


class StreamRequest(Struct, frozen=True):
    name: str
    start: int
    need: int


class TreeRequest(Struct, frozen=True):
    tree: str
    have: str | None

    @property
    def path(self) -> str:
        return f"trees/{self.tree}" + (f"?have={self.have}" if self.have else "")


class SourceRequest(Struct, frozen=True):
    """Only the machine and the leader know what it says."""

    ask: str

    @classmethod
    def of(cls, question: Struct) -> "SourceRequest":
        return cls(base64.urlsafe_b64encode(msgspec.json.encode(question)).decode().rstrip("="))

    @property
    def json(self) -> bytes:
        return base64.urlsafe_b64decode(self.ask + "==")

    @property
    def path(self) -> str:
        return f"sources?ask={self.ask}"


Wanted = TypeVar("Wanted", TreeRequest, SourceRequest)


def parse(request: web.Request) -> StreamRequest | TreeRequest | SourceRequest:
    asked = f"{request.match_info['tail']}?{request.query_string}"
    if match := re.fullmatch(r"streams/([0-9a-f-]{1,40})\?start=([0-9]{1,15})&need=([0-9]{1,15})", asked):
        return StreamRequest(match[1], int(match[2]), int(match[3]))
    if match := re.fullmatch(r"trees/([0-9a-f]{40})\?(?:have=([0-9a-f]{40}))?", asked):
        return TreeRequest(match[1], match[2])
    if (match := re.fullmatch(r"sources\?ask=([\w-]+)", asked, re.ASCII)) and len(match[1]) % 4 != 1:
        return SourceRequest(match[1])
    raise NotFound("ask for streams/NAME?start=S&need=N, trees/ID?have=OTHER or sources?ask=REQUEST")


def wants_fresh(request: web.Request) -> bool:
    """Whether the last copy arrived damaged."""
    return request.headers.get("Cache-Control") == "no-cache"


@contextlib.asynccontextmanager
async def download(
    session: aiohttp.ClientSession, url: str, headers: Mapping[str, str], fresh: bool = False
) -> AsyncIterator[tuple[aiohttp.StreamReader, int]]:
    """Yields the body and its size. Raises NotFound, Unbuildable, ServerFault or FetchFailed."""
    silence = STREAM_SILENCE_SECONDS if "/streams/" in url else TREE_SILENCE_SECONDS
    timeout = aiohttp.ClientTimeout(sock_connect=5, sock_read=silence)
    if fresh:
        headers = {**headers, "Cache-Control": "no-cache"}
    try:
        async with session.get(url, headers=headers, timeout=timeout) as response:
            if response.status != 200 or response.content_length is None:
                raise await _complaint(response)
            yield response.content, response.content_length
    except (aiohttp.ClientError, asyncio.IncompleteReadError) as error:
        raise FetchFailed(f"a download broke off: {error}") from None


async def _complaint(response: aiohttp.ClientResponse) -> Exception:
    """The leader's own words pass through the cell unchanged, since an author may read them."""
    body = await response.read()
    try:
        text = msgspec.json.decode(body, type=dict[str, str])["error"]
    except (msgspec.DecodeError, KeyError):
        return ServerFault(f"{response.url.origin()} answered {response.status}: {body[:500]!r}")
    faults = {each.status: each for each in (NotFound, Unbuildable, TooLarge)}
    return faults.get(response.status, ServerFault)(text)


async def chunks_of(path: Path) -> AsyncIterator[bytes]:
    with path.open("rb") as file:
        while chunk := file.read(CHUNK_BYTES):
            yield chunk
            if len(chunk) == CHUNK_BYTES:
                await asyncio.sleep(0)


class PackStream:
    """Frames in a file with no name, which goes when its last reader has finished or the process dies."""

    def __init__(self, folder: Path) -> None:
        make_folder(folder)
        self._descriptor = -1
        with tempfile.TemporaryFile(dir=folder) as file:
            self._descriptor = os.dup(file.fileno())
        # Only whole frames count.
        self.length = 0

    @classmethod
    async def of(cls, folder: Path, chunks: AsyncIterator[bytes]) -> "PackStream":
        try:
            log = cls(folder)
            await log.append(chunks)
        except OSError as error:
            raise fault_for(error, folder)(
                f"the leader can't store what a worker asked for: {error}"
            ) from None
        return log

    def __del__(self) -> None:
        with contextlib.suppress(OSError):
            os.close(self._descriptor)

    async def append(self, chunks: AsyncIterator[bytes]) -> None:
        """Adds all of `chunks`, or nothing. One caller at a time."""
        end = self.length
        try:
            async for chunk in chunks:
                while chunk:
                    written = os.pwrite(self._descriptor, chunk, end)
                    chunk, end = chunk[written:], end + written
        except BaseException:
            # The part that was written would keep a full disk full.
            os.ftruncate(self._descriptor, self.length)
            raise
        self.length = end

    async def send(self, request: web.Request, start: int = 0) -> web.StreamResponse:
        end = max(start, self.length)
        if end - start <= CHUNK_BYTES:
            return web.Response(body=os.pread(self._descriptor, end - start, start))
        response = web.StreamResponse()
        response.content_length = end - start
        with contextlib.suppress(ConnectionError):
            await response.prepare(request)
            for offset in range(start, end, CHUNK_BYTES):
                await response.write(os.pread(self._descriptor, min(CHUNK_BYTES, end - offset), offset))
                # A fast reader never makes the write wait.
                await asyncio.sleep(0)
        return response


class ResponseCache(Generic[Wanted]):
    """Recent answers. Each is made once, however many ask for it at the same time."""

    def __init__(self, make: Callable[[Wanted, bool], Awaitable[PackStream]]) -> None:
        self._make: Callable[[Wanted, bool], Awaitable[PackStream]] = make
        self._packs: dict[Wanted, asyncio.Future[PackStream]] = {}

    async def get(self, wanted: Wanted, fresh: bool) -> PackStream:
        pack = self._packs.pop(wanted, None)
        if pack is None or (pack.done() and (fresh or not _size(pack))):
            pack = asyncio.ensure_future(self._make(wanted, fresh))
            self._make_room()
        self._packs[wanted] = pack
        return await asyncio.shield(pack)

    def _make_room(self) -> None:
        """A few large ones stay whatever their size, since every new machine asks for the whole tree."""
        sizes = {key: _size(pack) for key, pack in self._packs.items() if pack.done()}
        large = [key for key in sizes if sizes[key] > KEPT_ANSWER_BYTES // 8][-KEPT_LARGE_ANSWERS:]
        total = 0
        for count, key in enumerate(reversed(sizes)):
            total += 0 if key in large else sizes[key]
            if count >= KEPT_ANSWERS or (total > KEPT_ANSWER_BYTES and key not in large):
                del self._packs[key]


def _size(pack: asyncio.Future[PackStream]) -> int:
    return 0 if pack.cancelled() or pack.exception() else pack.result().length
