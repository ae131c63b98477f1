"""Carries Raft's connections between guards, as WebSockets.

So a member has one port, behind the same token and TLS as every other role, and its etcd takes part
only while its guard holds the tunnels open.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable
from functools import partial

import aiohttp
from aiohttp import web

from tollgate.base.errors import TollgateError, Unavailable
from tollgate.runtime.tasks import race
from tollgate.store.etcd import Members
from tollgate.store.guard.process import peer_socket

PATH = "/guard/tunnel"
CHUNK_BYTES = 256 * 2**10
KEEPALIVE_SECONDS = 1.0
# etcd sets no deadline on a Unix socket, so this is what ends a connection that a partition has cut.
SILENCE_SECONDS = 4.0
CONNECT_SECONDS = 2.0
BROKEN = (aiohttp.ClientError, OSError, TollgateError)

Socket = web.WebSocketResponse | aiohttp.ClientWebSocketResponse


class Tunnels:
    def __init__(self, name: str, members: Members) -> None:
        self._name = name
        self._members = members
        # Each other guard's nonce, as last read at its configured address.
        self.nonces: dict[str, str] = {}
        self._open_as: str | None = None

    @contextlib.asynccontextmanager
    async def opened(self, nonce: str) -> AsyncIterator[None]:
        servers = []
        self._open_as = nonce
        try:
            for name in self._members.urls.keys() - {self._name}:
                dial = partial(self._dial, name, nonce)
                servers.append(await asyncio.start_unix_server(dial, peer_socket(name), limit=CHUNK_BYTES))
            yield
        finally:
            self._open_as = None
            for server in servers:
                server.close()

    async def accept(self, request: web.Request) -> web.StreamResponse:
        query = request.query
        allowed = partial(self._allowed, query.get("to", ""), query.get("name", ""), query.get("from", ""))
        if not allowed():
            raise Unavailable(f"{self._name} does not carry traffic for that member now")
        try:
            reader, writer = await asyncio.open_unix_connection(peer_socket(self._name), limit=CHUNK_BYTES)
        except OSError:
            raise Unavailable("etcd is starting") from None
        socket = web.WebSocketResponse(compress=False, timeout=0.5)
        with contextlib.closing(writer):
            try:
                await socket.prepare(request)
            except OSError:
                # aiohttp can't close a socket whose handshake was cut short, and would log a traceback.
                raise Unavailable("the caller has hung up") from None
            with contextlib.suppress(*BROKEN):
                await _splice(socket, reader, writer, allowed)
        return socket

    def _allowed(self, ours: str, name: str, theirs: str) -> bool:
        """A tunnel joins one start of this member to one start of another, and ends with either."""
        return self._open_as == ours and self.nonces.get(name) == theirs

    async def _dial(
        self, name: str, nonce: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        theirs = self.nonces.get(name, "")
        with contextlib.closing(writer), contextlib.suppress(*BROKEN):
            async with asyncio.timeout(CONNECT_SECONDS):
                socket = await self._members.session.ws_connect(
                    self._members.urls[name] + PATH,
                    params={"name": self._name, "from": nonce, "to": theirs},
                    headers=self._members.tokens.header("cluster"),
                )
            try:
                await _splice(socket, reader, writer, partial(self._allowed, nonce, name, theirs))
            finally:
                writer.close()
                await asyncio.wait_for(socket.close(), CONNECT_SECONDS)


async def _splice(
    socket: Socket, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, allowed: Callable[[], bool]
) -> None:
    """Copies both ways until either end closes, falls silent, or is no longer allowed."""

    async def outward() -> None:
        while (data := await reader.read(CHUNK_BYTES)) and allowed():
            await socket.send_bytes(data)

    async def inward() -> None:
        while True:
            message = await socket.receive(SILENCE_SECONDS)
            if message.type != aiohttp.WSMsgType.BINARY or not allowed() or writer.is_closing():
                return
            writer.write(message.data)
            await writer.drain()

    async def keep_alive() -> None:
        while allowed():
            await asyncio.sleep(KEEPALIVE_SECONDS)
            await socket.send_bytes(b"")

    await race(outward(), inward(), keep_alive())
