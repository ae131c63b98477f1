"""The leader's connections to the cells."""

import asyncio
from collections.abc import Callable
from typing import NamedTuple

import aiohttp
import msgspec
import structlog

from tollgate.base.config import Cluster
from tollgate.base.errors import Unavailable
from tollgate.protocol.connection import (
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
from tollgate.protocol.messages import (
    LEADER_PATH,
    LOG_PATH,
    NO_SUCH_LOG,
    Forward,
    Gone,
    PoolDemand,
    Refused,
    Report,
    Synced,
    WorkerCommand,
)
from tollgate.protocol.version import PROTOCOL, OtherProtocol
from tollgate.runtime.idleness import rest
from tollgate.runtime.tokens import Tokens

log = structlog.get_logger()


class LinkEnded(NamedTuple):
    silent: bool


class LogReply(NamedTuple):
    found: bool
    data: bytes


News = Report | Gone | Synced | PoolDemand | LinkEnded
_decoder = msgspec.msgpack.Decoder(Report | Gone | Synced | PoolDemand | Refused)

REDIAL_SECONDS = 0.25
LOG_SECONDS = 3.0
WATCH_SECONDS, IDLE_WATCH_SECONDS = 2.0, 60.0
MOST_REFUSALS_NAMED = 3


class Cells:
    def __init__(
        self, cluster: Cluster, tokens: Tokens, session: aiohttp.ClientSession, epoch: int, url: str
    ) -> None:
        self._cluster = cluster
        self._tokens = tokens
        self._session = session
        self._identity = {"epoch": str(epoch), "url": url}
        self._links: dict[str, Connection] = {}
        # What each cell says is wrong with it, if anything.
        self.problems: dict[str, str | None] = {}
        # By cell: why it can't work with this leader, and why it has refused some machines.
        self._mismatches: dict[str, str] = {}
        self._refused: dict[str, tuple[str, ...]] = {}

    @property
    def down(self) -> list[str]:
        return [cell for cell in self._cluster.cells if not (self.is_up(cell) or cell in self._mismatches)]

    @property
    def refusals(self) -> list[str]:
        """What to upgrade. A machine that is refused tries every cell, so each is named once."""
        machines = sorted({why for each in self._refused.values() for why in each})
        notices = [*sorted(self._mismatches.values()), *machines[:MOST_REFUSALS_NAMED]]
        if more := len(machines[MOST_REFUSALS_NAMED:]):
            notices.append(f"{more} more machine(s) are refused for their protocol: see the cells' logs")
        return notices

    @property
    def connected(self) -> bool:
        return bool(self._links)

    def is_up(self, cell: str) -> bool:
        return cell in self._links

    def send(self, cell: str, worker: str, command: WorkerCommand) -> None:
        # Without a link the command is dropped, and the next link begins with a report from every worker.
        if link := self._links.get(cell):
            link.send(Forward(worker=worker, command=msgspec.Raw(msgspec.msgpack.encode(command))))

    def send_demand(self, cell: str, demand: PoolDemand) -> None:
        if link := self._links.get(cell):
            link.send(demand)

    async def dial(self, cell: str, heard: Callable[[str, News], None]) -> None:
        """Stays connected to `cell` for good."""
        complaint = None
        while True:
            try:
                await self._converse(cell, heard)
                complaint = None
            except (*LINK_ERRORS, OtherProtocol) as error:
                if isinstance(error, OtherProtocol):
                    self._mismatches[cell] = str(error)
                else:
                    self._mismatches.pop(cell, None)
                if complaint != (complaint := describe(error)):
                    log.warning("can't reach a cell", cell=cell, error=complaint)
            await asyncio.sleep(jittered(WATCH_SECONDS if cell in self._mismatches else REDIAL_SECONDS))

    async def watch(self, cell: str) -> None:
        while True:
            await rest(WATCH_SECONDS, if_idle=IDLE_WATCH_SECONDS)
            status = await cell_status(self._session, self._cluster.cells[cell], WATCH_SECONDS)
            self.problems[cell] = status.error if status and status.protocol == PROTOCOL else None

    async def _converse(self, cell: str, heard: Callable[[str, News], None]) -> None:
        lease = self._cluster.worker_lease_seconds
        async with patience(silence_seconds(lease)):
            url, token = self._cluster.cells[cell] + LEADER_PATH, self._tokens.header("cluster")
            socket, _ = await greet_cell(
                self._session, url, self._identity, token, cell=f"cell {cell}", own="the leader"
            )
        self._mismatches.pop(cell, None)

        def receive(news: Report | Gone | Synced | PoolDemand | Refused) -> None:
            if isinstance(news, Refused):
                self._refused[cell] = news.reasons
            else:
                heard(cell, news)

        link = self._links[cell] = Connection(socket, lease)
        log.info("connected to a cell", cell=cell)
        try:
            await link.run(_decoder.decode, receive)
            log.warning("lost a cell", cell=cell, silent=link.silent)
        finally:
            del self._links[cell]
            self._refused.pop(cell, None)
            heard(cell, LinkEnded(link.silent))
            await hang_up(socket)

    async def read_log(self, build: int, shard: int, worker: str, offset: int, likely: str | None) -> bytes:
        """A worker that moves sends its whole log again, so the cell that has the most has it all."""
        path = LOG_PATH.format(build=build, shard=shard, worker=worker)
        cells = [likely] if likely else list(self._cluster.cells)
        replies = dict(
            zip(cells, await asyncio.gather(*(self._read(c, path, offset) for c in cells)), strict=True)
        )
        if chunks := [reply.data for reply in replies.values() if reply and reply.found]:
            return max(chunks, key=len)
        if silent := [cell for cell, reply in replies.items() if reply is None]:
            raise Unavailable(f"no answer from {', '.join(silent)}, which may have that log")
        return b""

    async def _read(self, cell: str, path: str, offset: int) -> LogReply | None:
        if not self.is_up(cell):
            return None
        try:
            async with self._session.get(
                self._cluster.cells[cell] + path,
                params={"offset": offset},
                headers=self._tokens.header("cluster"),
                timeout=aiohttp.ClientTimeout(LOG_SECONDS),
                raise_for_status=True,
            ) as response:
                return LogReply(response.status != NO_SUCH_LOG, await response.read())
        except LINK_ERRORS:
            return None
