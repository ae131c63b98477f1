"""Ties the nodes of one process to the machine's switchboard. It keeps their lease, whatever that does."""

import asyncio
import contextlib
import time
from typing import Protocol

import msgspec
import structlog

from tollgate.protocol.connection import BEATS_PER_LEASE, SILENT_BEATS, describe, jittered
from tollgate.protocol.messages import Forward, Gone, NameTaken, Order, Report
from tollgate.runtime.notifier import Notifier
from tollgate.runtime.tasks import race
from tollgate.worker.link.channel import FIRST_LEASE_SECONDS, Attached, Channel, Detached, Door, Ping

log = structlog.get_logger()
_messages = msgspec.msgpack.Decoder(Attached | Detached | Forward | NameTaken | Ping)
_orders = msgspec.msgpack.Decoder(Order)

KNOCK_SECONDS = 0.05


class Member(Protocol):
    def report(self) -> Report: ...

    def obey(self, order: Order) -> None: ...

    def left(self, cell: str) -> None: ...

    def interrupt(self) -> None:
        """There has been no cell for a whole lease."""


class Stay:
    """One unbroken attachment to a cell."""

    def __init__(self, cell: str, channel: Channel) -> None:
        self.cell, self.channel = cell, channel
        self.over = asyncio.Event()

    async def ended(self) -> None:
        await self.over.wait()


class Tether:
    def __init__(self) -> None:
        self.lease_seconds = FIRST_LEASE_SECONDS
        self._members: dict[str, Member] = {}
        self._holders: set[str] = set()
        # For each name that another process had: the cell that last said so, and when.
        self._taken: dict[str, tuple[str, float]] = {}
        self._stay: Stay | None = None
        self._attached, self._took_shard = Notifier(), Notifier()
        self._missed_beats = 0
        self._lease_timer: asyncio.TimerHandle | None = None

    def join(self, name: str, member: Member) -> None:
        self._members[name] = member
        if self._stay:
            self._announce(name, self._stay)

    def leave(self, name: str) -> None:
        del self._members[name]
        self._holders.discard(name)
        if self._stay:
            self._stay.channel.send(Gone(worker=name, silent=False))

    async def attached(self) -> tuple[str, Stay]:
        """The cell's URL and the stay there, as soon as there is one."""
        while self._stay is None:
            await self._attached.wait()
        return self._stay.cell, self._stay

    def send(self, report: Report) -> None:
        """Without a cell it is dropped, since each stay begins with a report."""
        if self._stay and report.worker in self._members:
            self._stay.channel.send(report)
            if report.held:
                self._holders.add(report.worker)
                self._took_shard.notify()
            else:
                self._holders.discard(report.worker)

    async def run(self, door: Door, process: str) -> None:
        try:
            while True:
                with contextlib.suppress(OSError):
                    await self._converse(await Channel.over(door.knock(process)))
                await asyncio.sleep(jittered(KNOCK_SECONDS))
        finally:
            if self._lease_timer:
                self._lease_timer.cancel()

    async def _converse(self, channel: Channel) -> None:
        try:
            await race(self._listen(channel), self._until_silent())
        finally:
            channel.close()
            self._detach()

    async def _until_silent(self) -> None:
        """The switchboard pings at each beat only while a node holds a shard."""
        self._missed_beats = 0
        while self._missed_beats <= SILENT_BEATS:
            while not self._holders:
                await self._took_shard.wait()
                self._missed_beats = 0
            await asyncio.sleep(self.lease_seconds / BEATS_PER_LEASE)
            self._missed_beats += 1

    async def _listen(self, channel: Channel) -> None:
        async for message in channel.messages(_messages):
            self._missed_beats = 0
            match message:
                case Ping():
                    channel.send(message)
                case Forward():
                    self._obey(message)
                case Attached():
                    self._attach(Stay(message.cell, channel), message.lease_seconds)
                case Detached():
                    self._detach()
                case NameTaken() if self._stay:
                    self._taken[message.worker] = (self._stay.cell, time.monotonic())
                    self._announce_later(message.worker, self._stay)

    def _obey(self, forward: Forward) -> None:
        try:
            order = _orders.decode(forward.order)
        except msgspec.ValidationError as error:
            log.warning("skipped an order that can't be read", error=describe(error))
        else:
            if member := self._members.get(forward.worker):
                member.obey(order)

    def _attach(self, stay: Stay, lease_seconds: float) -> None:
        if self._lease_timer:
            self._lease_timer.cancel()
        self._stay, self.lease_seconds = stay, lease_seconds
        self._attached.notify()
        for name in self._members:
            self._announce(name, stay)

    def _announce(self, name: str, stay: Stay) -> None:
        if stay is not self._stay or name not in self._members:
            return
        report, (cell, taken_at) = self._members[name].report(), self._taken.get(name, (stay.cell, 0))
        if cell != stay.cell and time.monotonic() < taken_at + self.lease_seconds and not report.held:
            # Its namesake may be on its way to this cell too, with a shard.
            self._announce_later(name, stay)
        else:
            self.send(report)

    def _announce_later(self, name: str, stay: Stay) -> None:
        asyncio.get_running_loop().call_later(
            self.lease_seconds / BEATS_PER_LEASE, self._announce, name, stay
        )

    def _detach(self) -> None:
        if stay := self._stay:
            self._stay = None
            self._holders.clear()
            stay.over.set()
            for member in self._members.values():
                member.left(stay.cell)
            self._lease_timer = asyncio.get_running_loop().call_later(self.lease_seconds, self._interrupt)

    def _interrupt(self) -> None:
        for member in self._members.values():
            member.interrupt()
