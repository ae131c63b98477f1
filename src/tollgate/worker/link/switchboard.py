"""Joins a machine's processes to its uplink, and vouches to the cell only for those that answer."""

import asyncio
import contextlib
import random
from collections.abc import Sequence
from dataclasses import dataclass, field

import aiohttp
import msgspec

from tollgate.protocol.connection import BEATS_PER_LEASE, SILENT_BEATS
from tollgate.protocol.messages import Forward, Gone, Message, NameTaken, Report
from tollgate.runtime.tasks import Background, race
from tollgate.runtime.tokens import Tokens
from tollgate.worker.link.channel import Attached, Channel, Detached, Ping, Rendezvous
from tollgate.worker.link.uplink import Uplink

_news = msgspec.msgpack.Decoder(Report | Gone | Ping)

# Waking a process is most of what a beat costs, so the idle ones are pinged this seldom, and together.
IDLE_BEATS = 3 * BEATS_PER_LEASE


@dataclass(slots=True, eq=False)
class Process:
    name: str
    channel: Channel
    workers: set[str] = field(default_factory=set)
    # These workers hold a shard, or have had a command since they last reported.
    busy: set[str] = field(default_factory=set)
    unanswered_beats: int = 0


class Switchboard:
    def __init__(
        self,
        rendezvous: Rendezvous,
        machine: str,
        cells: Sequence[str],
        session: aiohttp.ClientSession,
        tokens: Tokens,
    ) -> None:
        self._rendezvous = rendezvous
        self._uplink = Uplink(self, machine, cells, session, tokens)
        self._attached: Attached | None = None
        self._processes: dict[str, Process] = {}
        self._process_of: dict[str, Process] = {}
        self._preparing: set[str] = set()
        self._listeners = Background()
        self._beats = random.randrange(IDLE_BEATS)

    async def run(self) -> None:
        await race(self._uplink.run(), self._admit(), self._listeners.run())

    @property
    def is_fetching(self) -> bool:
        return bool(self._preparing)

    def attached(self, cell: str, lease_seconds: float) -> None:
        self._attached = Attached(cell=cell, lease_seconds=lease_seconds)
        self._tell_all(self._attached)

    def detached(self) -> None:
        self._attached = None
        self._tell_all(Detached())

    def deliver(self, message: Forward | NameTaken) -> None:
        # If the worker has left, the leader is about to hear of it.
        if process := self._process_of.get(message.worker):
            process.busy.add(message.worker)
            process.channel.send(message)

    def beat(self) -> None:
        """Silence is counted in beats, so a switchboard that was paused blames nobody for it.

        The link calls it at its own beat, so that one waking serves both.
        """
        self._beats += 1
        for process in list(self._processes.values()):
            if process.unanswered_beats >= SILENT_BEATS:
                self._drop(process, silent=True)
            elif process.unanswered_beats:
                process.unanswered_beats += 1
            elif process.busy or self._beats % IDLE_BEATS == 0:
                process.unanswered_beats = 1
                process.channel.send(Ping())

    def _tell_all(self, message: Message) -> None:
        for process in self._processes.values():
            process.channel.send(message)

    async def _admit(self) -> None:
        loop, has_caller = asyncio.get_running_loop(), asyncio.Event()
        loop.add_reader(self._rendezvous.inside, has_caller.set)
        try:
            while True:
                await has_caller.wait()
                has_caller.clear()
                with contextlib.suppress(BlockingIOError):
                    name, end = self._rendezvous.admit()
                    self._enrol(Process(name, await Channel.over(end)))
        finally:
            loop.remove_reader(self._rendezvous.inside)

    def _enrol(self, process: Process) -> None:
        # What its last channel still holds is out of date.
        if earlier := self._processes.get(process.name):
            self._drop(earlier, silent=False)
        self._processes[process.name] = process
        if self._attached:
            process.channel.send(self._attached)
        self._listeners.start(self._listen(process))

    async def _listen(self, process: Process) -> None:
        try:
            async for news in process.channel.messages(_news):
                process.unanswered_beats = 0
                if not isinstance(news, Ping):
                    self._pass_on(process, news)
        finally:
            self._drop(process, silent=False)

    def _pass_on(self, process: Process, news: Report | Gone) -> None:
        name = news.worker
        process.busy.discard(name)
        self._preparing.discard(name)
        if isinstance(news, Gone):
            process.workers.discard(name)
            self._process_of.pop(name, None)
        else:
            process.workers.add(name)
            self._process_of[name] = process
            if news.held:
                process.busy.add(name)
                if news.held.preparing:
                    self._preparing.add(name)
        self._uplink.send(news)

    def _drop(self, process: Process, *, silent: bool) -> None:
        if self._processes.get(process.name) is process:
            del self._processes[process.name]
            process.channel.close()
            for name in sorted(process.workers):
                self._pass_on(process, Gone(worker=name, silent=silent))
