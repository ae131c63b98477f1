"""A cell's copy of the leader's packs, so that each crosses to the cell once.

There is one relay for each gate, since each has its own leader and its own packs.
"""

import asyncio
import time
from collections.abc import AsyncIterator, Callable, Set
from pathlib import Path

import aiohttp
from aiohttp import web
from prometheus_client import Counter

from tollgate.base.errors import Unavailable
from tollgate.cell.gates import ServedGate, ServedGates
from tollgate.packs.room import fault_for
from tollgate.packs.transfer import (
    CHUNK_BYTES,
    KEPT_STREAMS,
    PackStream,
    ResponseCache,
    SourceRequest,
    TreeRequest,
    download,
    parse,
    wants_fresh,
)
from tollgate.protocol.connection import LINK_ERRORS, PADDING
from tollgate.runtime.net import gate_in
from tollgate.runtime.tasks import Background, race, shared_task
from tollgate.runtime.tokens import Tokens

WATCH_SECONDS = 0.5
PROBLEM_SECONDS = 30.0
MISSES_TO_REPORT = 3


def _byte_counter(direction: str, meaning: str) -> Counter:
    counter = Counter(f"tollgate_cell_pack_bytes_{direction}", meaning, ["kind"], registry=None)
    for kind in ("trees", "streams", "sources"):
        counter.labels(kind)
    return counter


def byte_counters() -> tuple[Counter, Counter]:
    return (
        _byte_counter("received", "Bytes of packs from the leader."),
        _byte_counter("sent", "Bytes of packs to machines. An answer that breaks off counts in full."),
    )


def _kind(path: str) -> str:
    return path.partition("?")[0].partition("/")[0]


class _Copy:
    """The part of one stream that this cell has."""

    def __init__(self, folder: Path) -> None:
        self.log = PackStream(folder)
        self.extending: asyncio.Task[None] | None = None


class Relay:
    def __init__(
        self,
        folder: Path,
        session: aiohttp.ClientSession,
        tokens: Tokens,
        leader_url: Callable[[], str | None],
        counters: tuple[Counter, Counter] | None = None,
    ) -> None:
        self._folder = folder
        self._session = session
        self._tokens = tokens
        self._leader_url = leader_url
        self._failed: tuple[float, str] | None = None
        self.out_of_reach: tuple[str, ...] = ()
        self._streams: dict[str, _Copy] = {}
        self._trees = ResponseCache[TreeRequest](self._download_whole)
        self._sources = ResponseCache[SourceRequest](self._download_whole)
        self.received, self.sent = counters or byte_counters()

    @property
    def problem(self) -> str | None:
        """A failure to store lapses, since nobody asks a cell for packs once its workers have left."""
        if self.out_of_reach:
            return "can't connect to the leader"
        at, why = self._failed or (0.0, None)
        return why if time.monotonic() - at < PROBLEM_SECONDS else None

    async def watch_leader(
        self, is_led: Callable[[], bool], coordinators: Set[str], beat_seconds: float
    ) -> None:
        """The leader dials the cell, so its link does not show that the cell can dial back."""
        misses = 0
        while True:
            await asyncio.sleep(beat_seconds)
            leader = self._leader_url() if is_led() else None
            misses = misses + 1 if leader and not await self._answers(leader, 2 * beat_seconds) else 0
            others = sorted(coordinators - {leader}) if misses >= MISSES_TO_REPORT else []
            answers = await asyncio.gather(*(self._answers(url, 2 * beat_seconds) for url in others))
            silent = [url for url, answered in zip(others, answers, strict=True) if not answered]
            self.out_of_reach = (leader, *silent) if leader and misses >= MISSES_TO_REPORT else ()

    async def _answers(self, coordinator: str, seconds: float) -> bool:
        try:
            async with self._session.get(
                f"{coordinator}/healthz", headers=PADDING, timeout=aiohttp.ClientTimeout(seconds)
            ) as reply:
                await reply.read()
        except LINK_ERRORS:
            return False
        return True

    async def handle(self, request: web.Request) -> web.StreamResponse:
        """Serves `/packs/{tail:.*}` to workers."""
        self._tokens.require(request.headers.get("Authorization"), "worker")
        wanted = parse(request)
        try:
            if isinstance(wanted, TreeRequest):
                log, start = await self._trees.get(wanted, wants_fresh(request)), 0
            elif isinstance(wanted, SourceRequest):
                log, start = await self._sources.get(wanted, wants_fresh(request)), 0
            else:
                copy = self._copy(wanted.name)
                while copy.log.length < wanted.need:
                    await asyncio.shield(self._extend(wanted.name, copy, wanted.need))
                log, start = copy.log, wanted.start
        except OSError as error:
            self._failed = time.monotonic(), f"can't store a pack: {error.strerror or error}"
            raise fault_for(error, self._folder)(f"the cell can't store a pack: {error}") from None
        self.sent.labels(_kind(request.match_info["tail"])).inc(max(log.length - start, 0))
        return await log.send(request, start)

    def _copy(self, name: str) -> _Copy:
        copy = self._streams.pop(name) if name in self._streams else _Copy(self._folder)
        self._streams[name] = copy
        if len(self._streams) > KEPT_STREAMS:
            del self._streams[next(iter(self._streams))]
        return copy

    def _extend(self, name: str, copy: _Copy, need: int) -> asyncio.Task[None]:
        if not copy.extending or copy.extending.done():
            path = f"streams/{name}?start={copy.log.length}&need={need}"
            copy.extending = shared_task(self._download(path, copy.log))
        return copy.extending

    async def _download_whole(self, wanted: TreeRequest | SourceRequest, fresh: bool) -> PackStream:
        log = PackStream(self._folder)
        await self._download(wanted.path, log, fresh)
        return log

    async def _download(self, path: str, log: PackStream, fresh: bool = False) -> None:
        if not (leader := self._leader_url()):
            raise Unavailable("this cell has no leader to fetch from")

        async def counted(frames: aiohttp.StreamReader) -> AsyncIterator[bytes]:
            async for chunk in frames.iter_chunked(CHUNK_BYTES):
                self.received.labels(_kind(path)).inc(len(chunk))
                yield chunk

        async def copy() -> None:
            url, headers = f"{leader}/internal/packs/{path}", self._tokens.header("cluster")
            async with download(self._session, url, headers, fresh) as (frames, _):
                await log.append(counted(frames))

        copying = asyncio.create_task(copy())
        try:
            # A frozen leader keeps the connection open long after it has been replaced.
            while not copying.done():
                if self._leader_url() not in (leader, None):
                    raise Unavailable("the leader changed during a download")
                await asyncio.wait([copying], timeout=WATCH_SECONDS)
            await copying
            self._failed = None
        finally:
            copying.cancel()


class Relays:
    def __init__(
        self,
        gates: ServedGates,
        folder: Path,
        session: aiohttp.ClientSession,
        tokens: Tokens,
        beat_seconds: float,
    ) -> None:
        self._gates, self._folder, self._session, self._tokens = gates, folder, session, tokens
        self._beat_seconds = beat_seconds
        self._relays: dict[ServedGate, tuple[Relay, asyncio.Task[None]]] = {}
        self._watches = Background()
        self.received, self.sent = byte_counters()

    def of(self, served: ServedGate) -> Relay:
        if served not in self._relays:
            counters = self.received, self.sent
            relay = Relay(self._folder, self._session, self._tokens, lambda: served.leader_url, counters)
            watch = relay.watch_leader(lambda: served.is_attentive, served.coordinators, self._beat_seconds)
            self._relays[served] = relay, self._watches.start(watch)
        return self._relays[served][0]

    async def handle(self, request: web.Request) -> web.StreamResponse:
        if not (served := self._gates.get(gate_in(request))):
            raise Unavailable("this cell has no leader to fetch from")
        return await self.of(served).handle(request)

    async def run(self) -> None:
        await race(self._watches.run(), self._follow_gates())

    async def _follow_gates(self) -> None:
        while True:
            for served in self._gates:
                self.of(served)
            for served in self._relays.keys() - self._gates:
                self._relays.pop(served)[1].cancel()
            await asyncio.sleep(self._beat_seconds)
