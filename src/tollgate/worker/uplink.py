"""A worker's attachment to a cell. When one cell is lost, it goes on to the next."""

import asyncio
import hashlib
import itertools
import math
import time
from collections import deque
from collections.abc import Sequence
from typing import Protocol

import aiohttp
import msgspec
import structlog

from tollgate.base.errors import TollgateError
from tollgate.protocol.cell_status import cell_status
from tollgate.protocol.connection import (
    BEATS_PER_LEASE,
    LINK_ERRORS,
    MAX_BATCH_BYTES,
    Connection,
    describe,
    hang_up,
    jittered,
    patience,
    silence_seconds,
)
from tollgate.protocol.messages import WORKER_PATH, Ailing, Order, Report, Welcome
from tollgate.runtime.tasks import race
from tollgate.runtime.tokens import Tokens

log = structlog.get_logger()
_orders = msgspec.msgpack.Decoder(Order | Ailing)

# Until a cell has said what it is.
FIRST_LEASE_SECONDS = 10.0
# As shares of the lease: the wait before the first dial, and the longest between rounds of the cells.
FIRST_WAIT_SHARE = 0.02
LONGEST_WAIT_SHARE = 0.1
HOMING_LEASES = 3
# Of a process that hosts thousands of nodes. All at once, on a starved host, none finishes in time.
_dialling = asyncio.Semaphore(64)


def ranked(cells: Sequence[str], machine: str) -> list[str]:
    """A machine's workers choose the same cell, and a dead cell's machines spread over all the others."""
    return sorted(set(cells), key=lambda cell: hashlib.sha256(f"{machine} {cell}".encode()).digest())


class Owner(Protocol):
    def report(self) -> Report: ...

    def obey(self, order: Order) -> None: ...

    def left(self, cell: str) -> None: ...

    def interrupt(self) -> None:
        """There has been no cell for a whole lease."""


class Uplink:
    def __init__(
        self, owner: Owner, cells: Sequence[str], session: aiohttp.ClientSession, tokens: Tokens
    ) -> None:
        self._owner = owner
        self.lease_seconds = FIRST_LEASE_SECONDS
        self._home = cells[0]
        # The first is the one in use, or the next to try.
        self._cells = deque(cells)
        self._session = session
        self._tokens = tokens
        self._current: tuple[str, Connection] | None = None
        self._attached = asyncio.Event()
        self._cell_ails = asyncio.Event()
        self._welcomed, self._name_taken_at = False, -math.inf
        self._lease_timer: asyncio.TimerHandle | None = None
        self._complaints: dict[str, str] = {}

    async def attached(self) -> tuple[str, Connection]:
        """The cell's URL and the link to it, as soon as there is one."""
        while self._current is None:
            await self._attached.wait()
        return self._current

    def send(self, report: Report) -> None:
        """Without a cell it is dropped, since each attachment begins with a report."""
        if self._current:
            self._current[1].send(report)

    async def run(self) -> None:
        try:
            await race(
                self._stay_attached(), self._go_home(), self._test_own_cell(), self._leave_ailing_cells()
            )
        finally:
            if self._lease_timer:
                self._lease_timer.cancel()

    async def _stay_attached(self) -> None:
        share = FIRST_WAIT_SHARE
        while True:
            await asyncio.sleep(jittered(self.lease_seconds * share))
            for _ in range(len(self._cells)):
                if socket := await self._dial(self._cells[0], self._owner.report()):
                    await self._converse(self._cells[0], socket)
                    share = FIRST_WAIT_SHARE
                    break
                if not self._welcomed and time.monotonic() < self._name_taken_at + self.lease_seconds:
                    # On another cell it would be in its namesake's way, should that one have to move.
                    share = LONGEST_WAIT_SHARE
                    break
                self._cells.rotate(-1)
            else:
                share = min(2 * share, LONGEST_WAIT_SHARE)

    async def _go_home(self) -> None:
        """Without this, a cell that was restarted would stay empty and the others full."""
        while True:
            await asyncio.sleep(jittered(self.lease_seconds * HOMING_LEASES))
            away = self._current
            if not away or away[0] == self._home:
                continue
            if await self._can_serve(self._home) and away is self._current and not self._owner.report().held:
                self._move(away[1], self._home)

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
        """With its job, and only for a cell that is well: through a time without any leader it stays.

        Thousands may be looking at once, so each asks one cell a beat.
        """
        for cell in itertools.cycle(list(self._cells)):
            await self._cell_ails.wait()
            if (here := self._current) and cell == here[0] and len(self._cells) > 1:
                continue
            self._cell_ails.clear()
            if here and cell != here[0] and await self._can_serve(cell) and here is self._current:
                log.warning("leaving a cell that can't serve", cell=here[0], to=cell)
                self._move(here[1], cell)

    async def _can_serve(self, cell: str) -> bool:
        status = await cell_status(self._session, cell, self.lease_seconds / BEATS_PER_LEASE)
        return status is not None and status.can_serve

    def _move(self, link: Connection, cell: str) -> None:
        self._cells.rotate(-self._cells.index(cell))
        link.drop()

    def _receive(self, message: Order | Ailing) -> None:
        if isinstance(message, Ailing):
            self._cell_ails.set()
        else:
            self._owner.obey(message)

    async def _dial(self, cell: str, me: Report) -> aiohttp.ClientWebSocketResponse | None:
        socket = None
        try:
            async with _dialling, patience(silence_seconds(self.lease_seconds) / 2):
                socket = await self._session.ws_connect(
                    cell + WORKER_PATH,
                    params={"worker": me.worker, "boot": me.boot},
                    headers=self._tokens.header("worker"),
                    max_msg_size=MAX_BATCH_BYTES,
                )
                welcome = msgspec.msgpack.decode(await socket.receive_bytes(), type=Welcome)
        except (*LINK_ERRORS, aiohttp.WSMessageTypeError) as error:
            if socket is not None:
                await hang_up(socket)
            self._complain(cell, me.worker, error)
            return None
        self.lease_seconds, self._welcomed = welcome.lease_seconds, True
        self._complaints.clear()
        return socket

    def _complain(self, cell: str, worker: str, error: Exception) -> None:
        status = error.status if isinstance(error, aiohttp.ClientResponseError) else 0
        if status in (401, 403) and not self._welcomed:
            raise TollgateError(
                f"{cell} refuses this worker's token: copy the cell's `worker` token file here"
            )
        complaint = describe(error)
        if status == 409:
            complaint, self._name_taken_at = "another process is attached under this name", time.monotonic()
        if self._complaints.get(cell) != complaint:
            self._complaints[cell] = complaint
            log.warning("can't attach to a cell", worker=worker, cell=cell, error=complaint)

    async def _converse(self, cell: str, socket: aiohttp.ClientWebSocketResponse) -> None:
        if self._lease_timer:
            self._lease_timer.cancel()
        link = Connection(socket, self.lease_seconds)
        self._current = (cell, link)
        self._attached.set()
        link.send(self._owner.report())
        try:
            await link.run(_orders.decode, self._receive)
        except LINK_ERRORS as error:
            log.warning("dropped a cell", cell=cell, error=describe(error))
        finally:
            self._current = None
            self._attached.clear()
            self._owner.left(cell)
            if link.silent:
                self._cells.rotate(-1)
            loop = asyncio.get_running_loop()
            self._lease_timer = loop.call_later(self.lease_seconds, self._owner.interrupt)
            await hang_up(socket)
