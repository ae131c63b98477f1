"""The front's connections to the processes of its gates."""

import contextlib
from collections.abc import AsyncIterator, Callable, Mapping
from pathlib import Path

import aiohttp
from aiohttp import web
from yarl import URL

from tollgate.base.errors import Unavailable

_OF_ONE_HOP = ("connection", "keep-alive", "transfer-encoding", "expect")
# The server has unpacked the body already.
_OF_THE_BODY = ("content-length", "content-encoding")


def passed_on(headers: Mapping[str, str], *dropped: str) -> list[tuple[str, str]]:
    return [each for each in headers.items() if each[0].lower() not in (*_OF_ONE_HOP, *dropped)]


class Doors:
    def __init__(self, socket_of: Callable[[str], str]) -> None:
        self._socket_of = socket_of
        self._sessions: dict[str, aiohttp.ClientSession] = {}

    @contextlib.asynccontextmanager
    async def send(
        self, gate: str, request: web.Request, path: str, body: object = None
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        """With the method and headers of `request`. The gate checks its token."""
        try:
            reply = await self._session(gate).request(
                request.method,
                URL(f"http://gate{path}", encoded=True),
                headers=passed_on(request.headers, *_OF_THE_BODY),
                data=body,
                allow_redirects=False,
            )
        except aiohttp.ClientError:
            if isinstance(damage := request.content.exception(), web.RequestPayloadError):
                raise damage from None
            raise Unavailable(
                f"gate {gate} is starting on this coordinator: if that lasts, see its log"
            ) from None
        async with reply:
            yield reply

    async def shut(self, gate: str) -> None:
        """No later request reaches its present process."""
        Path(self._socket_of(gate)).unlink(missing_ok=True)
        if session := self._sessions.pop(gate, None):
            await session.close()

    async def aclose(self) -> None:
        for session in self._sessions.values():
            await session.close()

    def _session(self, gate: str) -> aiohttp.ClientSession:
        if gate not in self._sessions:
            self._sessions[gate] = aiohttp.ClientSession(
                connector=aiohttp.UnixConnector(self._socket_of(gate), limit=0),
                timeout=aiohttp.ClientTimeout(total=None),
                cookie_jar=aiohttp.DummyCookieJar(),
                auto_decompress=False,
                skip_auto_headers=("Accept", "Accept-Encoding", "Content-Type", "User-Agent"),
            )
        return self._sessions[gate]
