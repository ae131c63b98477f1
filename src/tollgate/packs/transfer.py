"""What the leader, cells and machines share in serving and downloading packs."""

import asyncio
import contextlib
import os
import re
import tempfile
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from pathlib import Path

import aiohttp
from aiohttp import web
from msgspec import Struct

from tollgate.errors import NotFound, Unavailable

CHUNK_BYTES = 2**17
# The pack of a whole tree is made at its first request, in silence.
TREE_SILENCE_SECONDS = 300.0
STREAM_SILENCE_SECONDS = 5.0
KEPT_STREAMS = 4
KEPT_TREE_PACKS = 256
KEPT_WHOLE_TREES = 2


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


def parse(request: web.Request) -> StreamRequest | TreeRequest:
    asked = f"{request.match_info['tail']}?{request.query_string}"
    if match := re.fullmatch(r"streams/([0-9a-f-]{1,40})\?start=([0-9]{1,15})&need=([0-9]{1,15})", asked):
        return StreamRequest(match[1], int(match[2]), int(match[3]))
    if match := re.fullmatch(r"trees/([0-9a-f]{40})\?(?:have=([0-9a-f]{40}))?", asked):
        return TreeRequest(match[1], match[2])
    raise NotFound("ask for streams/NAME?start=S&need=N, or for trees/TREE?have=OTHER")


def wants_fresh(request: web.Request) -> bool:
    """Whether the last copy arrived damaged."""
    return request.headers.get("Cache-Control") == "no-cache"


@contextlib.asynccontextmanager
async def download(
    session: aiohttp.ClientSession, url: str, headers: Mapping[str, str], fresh: bool = False
) -> AsyncIterator[tuple[aiohttp.StreamReader, int]]:
    """Yields the body and its size. Raises NotFound or Unavailable."""
    silence = TREE_SILENCE_SECONDS if "/trees/" in url else STREAM_SILENCE_SECONDS
    timeout = aiohttp.ClientTimeout(sock_connect=5, sock_read=silence)
    if fresh:
        headers = {**headers, "Cache-Control": "no-cache"}
    try:
        async with session.get(url, headers=headers, timeout=timeout) as response:
            if response.status != 200 or response.content_length is None:
                complaint = (await response.content.read(500)).decode(errors="replace")
                kind = NotFound if response.status == 404 else Unavailable
                raise kind(f"{response.url.origin()} answered {response.status}: {complaint}")
            yield response.content, response.content_length
    except (aiohttp.ClientError, asyncio.IncompleteReadError) as error:
        raise Unavailable(f"a download broke off: {error}") from None


class Log:
    """Frames in a file with no name, which goes when its last reader has finished or the process dies."""

    def __init__(self, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._descriptor = -1
        with tempfile.TemporaryFile(dir=folder) as file:
            self._descriptor = os.dup(file.fileno())
        # Only whole frames count.
        self.length = 0

    def __del__(self) -> None:
        with contextlib.suppress(OSError):
            os.close(self._descriptor)

    async def append(self, chunks: AsyncIterator[bytes]) -> None:
        """Adds all of `chunks`, or nothing. One caller at a time."""
        end = self.length
        async for chunk in chunks:
            while chunk:
                written = os.pwrite(self._descriptor, chunk, end)
                chunk, end = chunk[written:], end + written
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


class Shelf:
    """Recent packs of trees. Each is made once, however many ask for it at the same time."""

    def __init__(self, make: Callable[[TreeRequest, bool], Awaitable[Log]]) -> None:
        self._make = make
        self._packs: dict[TreeRequest, asyncio.Future[Log]] = {}

    async def get(self, wanted: TreeRequest, fresh: bool) -> Log:
        pack = self._packs.pop(wanted, None)
        if pack is None or (pack.done() and (fresh or pack.cancelled() or pack.exception())):
            pack = asyncio.ensure_future(self._make(wanted, fresh))
        self._packs[wanted] = pack
        whole = [key for key in self._packs if key.have is None]
        for key in {*whole[:-KEPT_WHOLE_TREES], *list(self._packs)[:-KEPT_TREE_PACKS]}:
            del self._packs[key]
        return await asyncio.shield(pack)
