"""A link to a cell: a WebSocket that carries batches of messages, and notices when its peer falls silent.

A link begins with `greet_cell`: the caller names its protocol, and the cell's first word names its own.
Without a link, `cell_status` asks a cell whether it can serve.
"""

import asyncio
import contextlib
import random
from collections.abc import AsyncIterator, Callable
from typing import TypeVar

import aiohttp
import msgspec
import structlog
from aiohttp import web

from tollgate.protocol.messages import Welcome
from tollgate.protocol.version import (
    PROTOCOL,
    PROTOCOL_HEADER,
    UNNAMED,
    OtherProtocol,
    protocol_in,
    require_protocol,
)
from tollgate.runtime.tasks import race

log = structlog.get_logger()
_batches = msgspec.msgpack.Decoder(list[msgspec.Raw])

T = TypeVar("T")
Socket = web.WebSocketResponse | aiohttp.ClientWebSocketResponse

BEATS_PER_LEASE = 10
SILENT_BEATS = 4
MAX_BATCH_BYTES = 64 * 2**20
# A sender ends a batch at either of these. Each order repeats the quarantine list, so 1,000 may be too large.
MAX_BATCH_MESSAGES, FULL_BATCH_BYTES = 1000, 2**20
MAX_OUTBOX_MESSAGES = 200_000
CLOSE_SECONDS = 0.2
PATIENCE_TURNS = 30
# What a peer that is down, cut off or refusing looks like.
LINK_ERRORS = (aiohttp.ClientError, OSError, msgspec.DecodeError)

# A node's /healthz sends it back. It takes several packets, as a pack does.
PADDING = {"Tollgate-Padding": "x" * 4000}


def silence_seconds(lease_seconds: float) -> float:
    """How long a peer may say nothing before its link is dropped."""
    return lease_seconds * SILENT_BEATS / BEATS_PER_LEASE


def jittered(seconds: float) -> float:
    return seconds * random.uniform(0.5, 1.5)


def describe(error: BaseException) -> str:
    return str(error) or type(error).__name__


@contextlib.asynccontextmanager
async def patience(seconds: float) -> AsyncIterator[None]:
    """A timeout that also lasts a number of turns of the event loop.

    In a starved process a plain one ends each dial before its answer is read, and redials keep it starved.
    """
    loop = asyncio.get_running_loop()
    timer: asyncio.TimerHandle

    def count_down(turns: int) -> None:
        nonlocal timer
        if turns:
            timer = loop.call_later(seconds / PATIENCE_TURNS, count_down, turns - 1)
        else:
            deadline.reschedule(loop.time())

    async with asyncio.timeout(None) as deadline:
        timer = loop.call_later(seconds / PATIENCE_TURNS, count_down, PATIENCE_TURNS - 1)
        try:
            yield
        finally:
            timer.cancel()


async def hang_up(socket: Socket) -> None:
    """Closes without waiting on a peer that may never answer."""
    with contextlib.suppress(*LINK_ERRORS):
        async with asyncio.timeout(CLOSE_SECONDS):
            await socket.close()


class Connection:
    """Silence is counted in this side's own beats, so a process that was paused blames nobody for it."""

    def __init__(
        self, socket: Socket, lease_seconds: float, on_beat: Callable[[], None] = lambda: None
    ) -> None:
        self._socket, self._on_beat = socket, on_beat
        self._beat_seconds = lease_seconds / BEATS_PER_LEASE
        self._outbox: list[object] = []
        self._due = asyncio.Event()
        self._dropped = asyncio.Event()
        self._missed_beats = 0
        self._last_skipped = ""
        self._timer: asyncio.TimerHandle | None = None

    @property
    def silent(self) -> bool:
        return self._missed_beats > SILENT_BEATS

    def send(self, message: object) -> None:
        self._outbox.append(message)
        self._due.set()
        if len(self._outbox) > MAX_OUTBOX_MESSAGES:
            self.drop()

    def drop(self) -> None:
        self._dropped.set()

    async def ended(self) -> None:
        await self._dropped.wait()

    async def run(self, decode: Callable[[msgspec.Raw], T], receive: Callable[[T], None]) -> None:
        """Passes each message to `receive`, until either side drops the link. The caller hangs up."""
        self._beat()
        try:
            await race(self._read(decode, receive), self._write(), self.ended())
        finally:
            self.drop()
            if self._timer:
                self._timer.cancel()

    def _beat(self) -> None:
        self._missed_beats += 1
        self._due.set()
        if self.silent:
            self.drop()
        else:
            self._timer = asyncio.get_running_loop().call_later(self._beat_seconds, self._next_beat)

    def _next_beat(self) -> None:
        self._beat()
        self._on_beat()

    async def _read(self, decode: Callable[[msgspec.Raw], T], receive: Callable[[T], None]) -> None:
        while (frame := await self._socket.receive()).type == aiohttp.WSMsgType.BINARY:
            if self._dropped.is_set():
                return
            self._missed_beats = 0
            for encoded in _batches.decode(frame.data):
                try:
                    message = decode(encoded)
                except msgspec.ValidationError as error:
                    self._skip(describe(error))
                else:
                    receive(message)

    def _skip(self, why: str) -> None:
        if why != self._last_skipped:
            self._last_skipped = why
            log.warning("skipped a message that can't be read", error=why)

    async def _write(self) -> None:
        with contextlib.suppress(aiohttp.ClientError, OSError):
            while True:
                await self._due.wait()
                batch, room = list[msgspec.Raw](), FULL_BATCH_BYTES
                for message in self._outbox[:MAX_BATCH_MESSAGES]:
                    batch.append(msgspec.Raw(encoded := msgspec.msgpack.encode(message)))
                    if (room := room - len(encoded)) <= 0:
                        break
                del self._outbox[: len(batch)]
                if not self._outbox:
                    self._due.clear()
                # An empty batch is the heartbeat.
                await self._socket.send_bytes(msgspec.msgpack.encode(batch))


async def greet_cell(
    session: aiohttp.ClientSession,
    url: str,
    query: dict[str, str],
    token: dict[str, str],
    *,
    cell: str,
    own: str,
) -> tuple[aiohttp.ClientWebSocketResponse, Welcome]:
    """Raises `OtherProtocol`, in which `cell` and `own` name the two sides, or one of `LINK_ERRORS`."""
    try:
        socket = await session.ws_connect(
            url, params=query, headers=token | PROTOCOL_HEADER, max_msg_size=MAX_BATCH_BYTES
        )
    except aiohttp.WSServerHandshakeError as error:
        if error.status == OtherProtocol.status:
            require_protocol(cell, protocol_in(error.headers or {}), own)
        raise
    try:
        welcome = _read(await socket.receive())
        require_protocol(cell, welcome.protocol, own)
    except BaseException:
        await hang_up(socket)
        raise
    return socket, welcome


def _read(frame: aiohttp.WSMessage) -> Welcome:
    if frame.type == aiohttp.WSMsgType.TEXT:
        raise OtherProtocol(frame.data)
    if frame.type != aiohttp.WSMsgType.BINARY:
        raise ConnectionError("the cell hung up")
    try:
        return msgspec.msgpack.decode(frame.data, type=Welcome)
    except msgspec.ValidationError:
        return Welcome(lease_seconds=0, protocol=UNNAMED)


class CellStatus(msgspec.Struct, omit_defaults=True):
    name: str
    # Whether a leader is connected, and the epoch of the last one that was.
    led: bool
    epoch: int
    workers: int
    # Why it can't pass trees on to its workers. The answer is then a 503.
    error: str | None = None
    # While it can't connect to the leader: the addresses of all the coordinators that it can't connect to.
    out_of_reach: tuple[str, ...] = ()
    # The fields above concern the gate that was asked about. This is whether it can serve any other.
    serves_others: bool = False
    protocol: int = UNNAMED

    @property
    def can_serve(self) -> bool:
        return self.protocol == PROTOCOL and ((self.led and not self.error) or self.serves_others)


def padding_for(request: web.Request) -> dict[str, str]:
    return {name: text for name, text in PADDING.items() if name in request.headers}


async def cell_status(session: aiohttp.ClientSession, url: str, seconds: float) -> CellStatus | None:
    """None if it does not answer."""
    try:
        async with session.get(
            f"{url}/healthz", headers=PADDING | PROTOCOL_HEADER, timeout=aiohttp.ClientTimeout(seconds)
        ) as response:
            return msgspec.json.decode(await response.read(), type=CellStatus)
    except LINK_ERRORS:
        return None
