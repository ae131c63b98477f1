"""Ties the nodes of one process to the machine's switchboard. It keeps their lease, whatever that does."""

import asyncio
import contextlib
import time
from typing import Protocol

import msgspec
import structlog

from tollgate.protocol.connection import BEATS_PER_LEASE, SILENT_BEATS, describe, jittered
from tollgate.protocol.messages import Forward, Gone, NameTaken, Report, WorkerCommand
from tollgate.runtime.tasks import Notifier, race
from tollgate.worker.link.channel import FIRST_LEASE_SECONDS, Attached, Channel, Detached, Ping, Rendezvous

log = structlog.get_logger()
_messages = msgspec.msgpack.Decoder(Attached | Detached | Forward | NameTaken | Ping)
_commands = msgspec.msgpack.Decoder(WorkerCommand)

RECONNECT_SECONDS = 0.05


class Member(Protocol):
    def report(self) -> Report: ...

    def obey(self, command: WorkerCommand) -> None: ...

    def left(self, cell: str) -> None: ...

    def interrupt(self) -> None:
        """There has been no cell for a whole lease."""


class CellSession:
    """One unbroken attachment to a cell."""

    def __init__(self, cell: str, channel: Channel) -> None:
        self.cell, self.channel = cell, channel
        self.over = asyncio.Event()

    async def ended(self) -> None:
        await self.over.wait()


class MachineLink:
    """One process's link to the switchboard. It hands each command to its node, and sends the nodes' reports.

    If it has had no cell for a whole lease, it interrupts their jobs, since the leader has given those up by
    then.
    """

    def __init__(self) -> None:
        self.lease_seconds = FIRST_LEASE_SECONDS
        self._members: dict[str, Member] = {}
        self._holders: set[str] = set()
        # For each name that another process had: the cell that last said so, and when.
        self._taken: dict[str, tuple[str, float]] = {}
        self._session: CellSession | None = None
        self._attached, self._took_shard = Notifier(), Notifier()
        self._missed_beats = 0
        self._lease_timer: asyncio.TimerHandle | None = None

    def join(self, name: str, member: Member) -> None:
        self._members[name] = member
        if self._session:
            self._announce(name, self._session)

    def leave(self, name: str) -> None:
        del self._members[name]
        self._holders.discard(name)
        if self._session:
            self._session.channel.send(Gone(worker=name, silent=False))

    async def attached(self) -> tuple[str, CellSession]:
        """The cell's URL and the session there, as soon as there is one."""
        while self._session is None:
            await self._attached.wait()
        return self._session.cell, self._session

    def send(self, report: Report) -> None:
        """Without a cell it is dropped, since each session begins with a report."""
        if self._session and report.worker in self._members:
            self._session.channel.send(report)
            if report.held:
                self._holders.add(report.worker)
                self._took_shard.notify()
            else:
                self._holders.discard(report.worker)

    async def run(self, rendezvous: Rendezvous, process: str) -> None:
        try:
            while True:
                with contextlib.suppress(OSError):
                    await self._converse(await Channel.over(rendezvous.connect(process)))
                await asyncio.sleep(jittered(RECONNECT_SECONDS))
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
                    self._attach(CellSession(message.cell, channel), message.lease_seconds)
                case Detached():
                    self._detach()
                case NameTaken() if self._session:
                    self._taken[message.worker] = (self._session.cell, time.monotonic())
                    self._announce_later(message.worker, self._session)

    def _obey(self, forward: Forward) -> None:
        try:
            command = _commands.decode(forward.command)
        except msgspec.ValidationError as error:
            log.warning("skipped a command that can't be read", error=describe(error))
        else:
            if member := self._members.get(forward.worker):
                member.obey(command)

    def _attach(self, session: CellSession, lease_seconds: float) -> None:
        if self._lease_timer:
            self._lease_timer.cancel()
        self._session, self.lease_seconds = session, lease_seconds
        self._attached.notify()
        for name in self._members:
            self._announce(name, session)

    def _announce(self, name: str, session: CellSession) -> None:
        if session is not self._session or name not in self._members:
            return
        report, (cell, taken_at) = self._members[name].report(), self._taken.get(name, (session.cell, 0))
        if cell != session.cell and time.monotonic() < taken_at + self.lease_seconds and not report.held:
            # Its namesake may be on its way to this cell too, with a shard.
            self._announce_later(name, session)
        else:
            self.send(report)

    def _announce_later(self, name: str, session: CellSession) -> None:
        asyncio.get_running_loop().call_later(
            self.lease_seconds / BEATS_PER_LEASE, self._announce, name, session
        )

    def _detach(self) -> None:
        if session := self._session:
            self._session = None
            self._holders.clear()
            session.over.set()
            for member in self._members.values():
                member.left(session.cell)
            self._lease_timer = asyncio.get_running_loop().call_later(self.lease_seconds, self._interrupt)

    def _interrupt(self) -> None:
        for member in self._members.values():
            member.interrupt()
