"""Bounds what a server holds for callers that are slow to take their replies, or never do."""

import asyncio
import contextlib
from collections import OrderedDict

from aiohttp import web
from aiohttp.typedefs import Handler

# A larger reply goes out in pieces. TLS would take it whole, and hide that it has not left.
PIECE_BYTES = 64 * 2**10
MOST_UNSENT_BYTES = 128 * 2**20


def limit_unsent_replies(app: web.Application) -> None:
    unsent = _Unsent()

    @web.middleware
    async def send(request: web.Request, handler: Handler) -> web.StreamResponse:
        response = await handler(request)
        body = response.body if isinstance(response, web.Response) else None
        if not isinstance(body, bytes) or len(body) <= PIECE_BYTES or request.method == "HEAD":
            return response
        stream = web.StreamResponse(status=response.status, headers=response.headers)
        stream.content_length = len(body)
        with contextlib.suppress(ConnectionError):
            await unsent.send(request, stream, body)
        return stream

    app.middlewares.insert(0, send)


class _Unsent:
    """When it is full, the reply that has stood still longest is dropped, to bar no new caller."""

    def __init__(self) -> None:
        # By the body's id, since many callers may share one. The last to have moved comes last.
        self._replies = OrderedDict[int, tuple[int, set[asyncio.Transport]]]()
        self._bytes = 0

    async def send(self, request: web.Request, stream: web.StreamResponse, body: bytes) -> None:
        if not (transport := request.transport):
            return
        key = id(body)
        if key not in self._replies:
            self._make_room(len(body))
            self._replies[key] = len(body), set()
            self._bytes += len(body)
        _, callers = self._replies[key]
        callers.add(transport)
        try:
            await stream.prepare(request)
            for start in range(0, len(body), PIECE_BYTES):
                await stream.write(body[start : start + PIECE_BYTES])
                if transport not in callers:
                    return
                self._replies.move_to_end(key)
        finally:
            if callers == {transport}:
                self._bytes -= self._replies.pop(key)[0]
            callers.discard(transport)

    def _make_room(self, needed: int) -> None:
        while self._replies and self._bytes + needed > MOST_UNSENT_BYTES:
            _, (size, callers) = self._replies.popitem(last=False)
            self._bytes -= size
            while callers:
                callers.pop().abort()
