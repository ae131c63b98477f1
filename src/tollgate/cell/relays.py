"""A cell's relays: one for each gate, since each has its own leader and its own packs."""

import asyncio
from pathlib import Path

import aiohttp
from aiohttp import web

from tollgate.base.errors import Unavailable
from tollgate.cell.desk import Desk
from tollgate.cell.desks import Desks
from tollgate.cell.relay import Relay, byte_counters
from tollgate.runtime.net import gate_in
from tollgate.runtime.tasks import Background, race
from tollgate.runtime.tokens import Tokens


class Relays:
    def __init__(
        self,
        desks: Desks,
        folder: Path,
        session: aiohttp.ClientSession,
        tokens: Tokens,
        beat_seconds: float,
    ) -> None:
        self._desks, self._folder, self._session, self._tokens = desks, folder, session, tokens
        self._beat_seconds = beat_seconds
        self._relays: dict[Desk, tuple[Relay, asyncio.Task[None]]] = {}
        self._watches = Background()
        self.received, self.sent = byte_counters()

    def of(self, desk: Desk) -> Relay:
        if desk not in self._relays:
            counters = self.received, self.sent
            relay = Relay(self._folder, self._session, self._tokens, lambda: desk.leader_url, counters)
            watch = relay.watch_leader(lambda: desk.is_attentive, desk.coordinators, self._beat_seconds)
            self._relays[desk] = relay, self._watches.start(watch)
        return self._relays[desk][0]

    async def handle(self, request: web.Request) -> web.StreamResponse:
        if not (desk := self._desks.get(gate_in(request))):
            raise Unavailable("this cell has no leader to fetch from")
        return await self.of(desk).handle(request)

    async def run(self) -> None:
        await race(self._watches.run(), self._follow_desks())

    async def _follow_desks(self) -> None:
        while True:
            for desk in self._desks:
                self.of(desk)
            for desk in self._relays.keys() - self._desks:
                self._relays.pop(desk)[1].cancel()
            await asyncio.sleep(self._beat_seconds)
