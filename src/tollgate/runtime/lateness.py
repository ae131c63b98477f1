"""How long ago a request may have been sent.

The kernel takes requests for a process that is frozen, and a proxy may hide that their senders have given up.
So a request that is read just after a freeze may be as old as that freeze.
"""

import asyncio
import math
import time
from collections.abc import AsyncIterator

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from tollgate.base.errors import TollgateError

AGE_HEADER = "Tollgate-Age"
TICK_SECONDS = 0.25
FREEZE_SECONDS = 1.0
# To accept the connections that have waited, shake hands and read them.
THAW_SECONDS = 1.0
_SENT_AT = web.RequestKey("sent_at", float)


class _Freezes:
    def __init__(self) -> None:
        self._ticked_at, self._began_at, self._thawed_at = time.monotonic(), 0.0, -math.inf

    def possible_wait(self) -> float:
        now = time.monotonic()
        if now - self._ticked_at > FREEZE_SECONDS:
            if self._ticked_at > self._thawed_at:
                self._began_at = self._ticked_at
            self._thawed_at = now + THAW_SECONDS
        self._ticked_at = now
        return now - self._began_at if now < self._thawed_at else 0.0

    async def run(self) -> None:
        while True:
            self.possible_wait()
            await asyncio.sleep(TICK_SECONDS)


def watch_freezes(app: web.Application) -> None:
    """For a server that asks for `possible_age`."""
    freezes = _Freezes()

    async def tick(_: web.Application) -> AsyncIterator[None]:
        ticking = asyncio.create_task(freezes.run())
        yield
        ticking.cancel()

    @web.middleware
    async def date(request: web.Request, handler: Handler) -> web.StreamResponse:
        age = freezes.possible_wait() + (number_in(request, AGE_HEADER) or 0)
        request[_SENT_AT] = time.monotonic() - age
        return await handler(request)

    app.cleanup_ctx.append(tick)
    app.middlewares.append(date)


def possible_age(request: web.Request) -> float:
    """In seconds, counting the servers that have passed it on. It is 0 if nothing has held it up."""
    age = time.monotonic() - request[_SENT_AT]
    return age if age > FREEZE_SECONDS else 0.0


def number_in(request: web.Request, header: str) -> float | None:
    try:
        return (
            msgspec.convert(request.headers[header], float, strict=False)
            if header in request.headers
            else None
        )
    except msgspec.ValidationError:
        raise TollgateError(f"the header {header} must be a number") from None
