"""A machine's attachment to a cell. When one cell is lost, it goes on to the next."""

import asyncio
import hashlib
import itertools
from collections import deque
from collections.abc import Sequence
from typing import Protocol

import aiohttp
import msgspec
import structlog

from tollgate.base.errors import TollgateError
from tollgate.protocol.connection import (
    BEATS_PER_LEASE,
    LINK_ERRORS,
    Connection,
    cell_status,
    describe,
    greet_cell,
    hang_up,
    jittered,
    patience,
    silence_seconds,
)
from tollgate.protocol.messages import MACHINE_PATH, Ailing, Forward, Gone, NameTaken, Report
from tollgate.protocol.version import OtherProtocol
from tollgate.runtime.tasks import race
from tollgate.runtime.tokens import Tokens
from tollgate.worker.link.channel import FIRST_LEASE_SECONDS

log = structlog.get_logger()
_messages = msgspec.msgpack.Decoder(Forward | NameTaken | Ailing)

# As shares of the lease: the wait before the first dial, and the longest between rounds of the cells.
FIRST_WAIT_SHARE = 0.02
LONGEST_WAIT_SHARE = 0.1
HOMING_LEASES = 3
OLD_CELL = "that is no cell, or one of an earlier release: upgrade the cells"


def ranked(cells: Sequence[str], machine: str) -> list[str]:
    """A machine always prefers the same cell, and a dead cell's machines spread over all the others."""
    return sorted(set(cells), key=lambda cell: hashlib.sha256(f"{machine} {cell}".encode()).digest())


class Owner(Protocol):
    @property
    def is_fetching(self) -> bool: ...

    def attached(self, cell: str, lease_seconds: float) -> None: ...

    def detached(self) -> None: ...

    def beat(self) -> None: ...

    def deliver(self, message: Forward | NameTaken) -> None: ...


class Uplink:
    def __init__(
        self, owner: Owner, machine: str, cells: Sequence[str], session: aiohttp.ClientSession, tokens: Tokens
    ) -> None:
        self._owner, self._machine = owner, machine
        self.lease_seconds = FIRST_LEASE_SECONDS
        # The first is the one in use, or the next to try.
        self._cells = deque(ranked(cells, machine))
        self._home = self._cells[0]
        self._session = session
        self._tokens = tokens
        self._current: tuple[str, Connection] | None = None
        # This leads to the first of `_cells`. It was opened before the last link was given up.
        self._next_socket: aiohttp.ClientWebSocketResponse | None = None
        self._cell_ails = asyncio.Event()
        self._welcomed = False
        self._complaints: dict[str, str] = {}

    def send(self, news: Report | Gone) -> None:
        """Without a cell it is dropped, since each attachment begins with every node's report."""
        if self._current:
            self._current[1].send(news)

    async def run(self) -> None:
        await race(self._stay_attached(), self._go_home(), self._test_own_cell(), self._leave_ailing_cells())

    async def _stay_attached(self) -> None:
        share = FIRST_WAIT_SHARE
        while True:
            await asyncio.sleep(jittered(self.lease_seconds * share))
            share = min(2 * share, LONGEST_WAIT_SHARE)
            socket = await self._dial_any()
            while socket is not None:
                await self._converse(self._cells[0], socket)
                socket, self._next_socket, share = self._next_socket, None, FIRST_WAIT_SHARE

    async def _dial_any(self) -> aiohttp.ClientWebSocketResponse | None:
        for _ in range(len(self._cells)):
            if socket := await self._dial(self._cells[0]):
                return socket
            self._cells.rotate(-1)
        return None

    async def _go_home(self) -> None:
        """Without this, a cell that was restarted would stay empty and the others full.

        A machine is seldom idle as a whole, so it takes its jobs along. But a move would cut a fetch short.
        """
        while True:
            await asyncio.sleep(jittered(self.lease_seconds * HOMING_LEASES))
            if self._current and self._current[0] != self._home and not self._owner.is_fetching:
                await self._move_to(self._home)

    async def _test_own_cell(self) -> None:
        """A way that loses large packets still carries the beats, but no tree."""
        while True:
            await asyncio.sleep(jittered(self.lease_seconds * HOMING_LEASES))
            here = self._current
            if (
                here
                and not await cell_status(self._session, here[0], self.lease_seconds)
                and here is self._current
            ):
                self._cell_ails.set()

    async def _leave_ailing_cells(self) -> None:
        """With its jobs, and only for a cell that is well: through a time without any leader it stays.

        Hundreds may be looking at once, so each asks one cell a beat.
        """
        for cell in itertools.cycle(list(self._cells)):
            await self._cell_ails.wait()
            if (here := self._current) and cell == here[0] and len(self._cells) > 1:
                continue
            self._cell_ails.clear()
            if here and cell != here[0] and await self._move_to(cell):
                log.warning("leaving a cell that can't serve", cell=here[0], to=cell)

    async def _move_to(self, cell: str) -> bool:
        """Gives its link up only once it has another, so that a move that fails loses no job."""
        here = self._current
        status = await cell_status(self._session, cell, self.lease_seconds / BEATS_PER_LEASE)
        if not (here and status and status.can_serve) or (socket := await self._dial(cell)) is None:
            return False
        if here is not self._current or self._next_socket is not None:
            await hang_up(socket)
            return False
        self._cells.rotate(-self._cells.index(cell))
        self._next_socket = socket
        here[1].drop()
        return True

    def _receive(self, message: Forward | NameTaken | Ailing) -> None:
        if isinstance(message, Ailing):
            self._cell_ails.set()
            return
        if isinstance(message, NameTaken):
            self._warn(message.worker, "another process is attached under this name")
        self._owner.deliver(message)

    async def _dial(self, cell: str) -> aiohttp.ClientWebSocketResponse | None:
        query, token = {"machine": self._machine}, self._tokens.header("worker")
        try:
            async with patience(silence_seconds(self.lease_seconds) / 2):
                socket, welcome = await greet_cell(
                    self._session, cell + MACHINE_PATH, query, token, cell="that cell", own="this machine"
                )
        except (*LINK_ERRORS, OtherProtocol) as error:
            self._complain(cell, error)
            return None
        self.lease_seconds, self._welcomed = welcome.lease_seconds, True
        self._complaints.clear()
        return socket

    def _complain(self, cell: str, error: Exception) -> None:
        status = error.status if isinstance(error, aiohttp.ClientResponseError) else 0
        if status in (401, 403) and not self._welcomed:
            raise TollgateError(
                f"{cell} refuses this worker's token: copy the cell's `worker` token file here"
            )
        self._warn(cell, OLD_CELL if status == 404 else describe(error))

    def _warn(self, subject: str, complaint: str) -> None:
        if self._complaints.get(subject) != complaint:
            self._complaints[subject] = complaint
            log.warning("can't attach to a cell", machine=self._machine, error=f"{subject}: {complaint}")

    async def _converse(self, cell: str, socket: aiohttp.ClientWebSocketResponse) -> None:
        link = Connection(socket, self.lease_seconds, self._owner.beat)
        self._current = (cell, link)
        self._owner.attached(cell, self.lease_seconds)
        try:
            await link.run(_messages.decode, self._receive)
        except LINK_ERRORS as error:
            log.warning("dropped a cell", cell=cell, error=describe(error))
        finally:
            self._current = None
            self._owner.detached()
            if link.silent and self._next_socket is None:
                self._cells.rotate(-1)
            await hang_up(socket)
