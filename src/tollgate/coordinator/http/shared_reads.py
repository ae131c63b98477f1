"""Readers who ask the same thing share one answer, so that one more of them costs the leader no more work."""

import asyncio
import gzip
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import cached_property

from aiohttp import web

# The longest that a read waits for the one before it, while it gathers readers.
GATHER_SECONDS = 0.5
LEAST_COMPRESSED_BYTES = 4096


@dataclass
class Reply:
    status: int
    body: bytes
    content_type: str = "application/json"

    @cached_property
    def _compressed(self) -> bytes:
        return gzip.compress(self.body, 3)

    def to(self, request: web.Request) -> web.Response:
        response = web.Response(body=self.body, status=self.status, content_type=self.content_type)
        if len(self.body) >= LEAST_COMPRESSED_BYTES and "gzip" in request.headers.get("Accept-Encoding", ""):
            response.body = self._compressed
            response.headers.update({"Content-Encoding": "gzip", "Vary": "Accept-Encoding"})
        return response


Fetch = Callable[[], Awaitable[Reply]]


class SharedReads:
    def __init__(self) -> None:
        self._gathering: dict[str, asyncio.Task[Reply]] = {}
        self._under_way: dict[str, asyncio.Task[Reply]] = {}
        # Each with the time at which it was asked for.
        self._recent: dict[str, tuple[float, asyncio.Task[Reply]]] = {}

    async def fresh(self, key: str, fetch: Fetch) -> Reply:
        """From a read that begins after this call, and so reflects every earlier answer of the gate."""
        return await asyncio.shield(self._next(key, fetch))

    async def recent(self, key: str, fetch: Fetch, seconds: float) -> Reply:
        """From a read that began at most so long ago. The last reply to each key is kept."""
        now = time.monotonic()
        if key not in self._recent or self._recent[key][0] < now - seconds:
            self._recent[key] = now, self._next(key, fetch)
        return await asyncio.shield(self._recent[key][1])

    def _next(self, key: str, fetch: Fetch) -> asyncio.Task[Reply]:
        if key not in self._gathering:
            self._gathering[key] = asyncio.create_task(self._read(key, fetch))
        return self._gathering[key]

    async def _read(self, key: str, fetch: Fetch) -> Reply:
        if before := self._under_way.get(key):
            await asyncio.wait([before], timeout=GATHER_SECONDS)
        own = self._under_way[key] = self._gathering.pop(key)
        try:
            return await fetch()
        finally:
            if self._under_way.get(key) is own:
                del self._under_way[key]
