"""Joins a cell's machines to the leader. It absorbs their heartbeats, and passes on only what changed."""

import math
import time
from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
import structlog
from aiohttp import web

from tollgate.base.config import Url
from tollgate.base.errors import Conflict, TollgateError, Unavailable
from tollgate.protocol.connection import (
    BEATS_PER_LEASE,
    LINK_ERRORS,
    MAX_BATCH_BYTES,
    Connection,
    describe,
    hang_up,
)
from tollgate.protocol.messages import Ailing, Forward, Gone, NameTaken, Report, Synced, Welcome
from tollgate.runtime.tokens import Tokens

log = structlog.get_logger()
_reports = msgspec.msgpack.Decoder(Report)
_news = msgspec.msgpack.Decoder(Report | Gone)
_orders = msgspec.msgpack.Decoder(Forward)

MAX_REPORT_BYTES = 2**20


class MachineQuery(msgspec.Struct):
    machine: str


class WorkerQuery(msgspec.Struct):
    worker: str
    boot: str


class LeaderQuery(msgspec.Struct):
    epoch: int
    url: Url


@dataclass(slots=True, eq=False)
class Attachment:
    link: Connection
    authorization: str
    # Those that it speaks for.
    workers: set[str] = field(default_factory=set)
    # It is one worker's own, so its orders need no address.
    is_single: bool = False


class Presence(NamedTuple):
    attachment: Attachment
    boot: str
    report: Report | None = None
    # As it came, with any fields that this release does not know.
    encoded: msgspec.Raw | None = None


class Hub:
    def __init__(self, tokens: Tokens, lease_seconds: float, coordinators: Collection[str]) -> None:
        self.epoch = 0
        self.leader_url: str | None = None
        self._closed = False
        self._tokens, self._coordinators = tokens, coordinators
        self._lease = lease_seconds
        # A listed leader has until then to connect.
        self._unlisted_from = time.monotonic() + lease_seconds / BEATS_PER_LEASE
        self._workers: dict[str, Presence] = {}
        self._attachments: set[Attachment] = set()
        self._leader: Attachment | None = None
        self._leader_left_at = time.monotonic()

    @property
    def led(self) -> bool:
        return self._leader is not None

    def reports(self) -> Iterator[Report]:
        return (worker.report for worker in self._workers.values() if worker.report)

    @property
    def workers(self) -> int:
        return len(self._workers)

    def tell_workers_it_ails(self) -> None:
        for attachment in self._attachments:
            attachment.link.send(Ailing())

    def close(self) -> None:
        """The leader goes first, so that it takes this for the cell's end and not for its workers'."""
        if self._leader:
            self._leader.link.drop()
            self._leader = None
        self._closed = True
        for attachment in self._attachments:
            attachment.link.drop()

    def drop_revoked(self) -> None:
        """A connection lasts no longer than the token that opened it."""
        for authorization in {attachment.authorization for attachment in self._attachments}:
            try:
                self._tokens.require(authorization, "worker")
            except TollgateError:
                for attachment in self._attachments:
                    if attachment.authorization == authorization:
                        attachment.link.drop()
        if self._leader:
            try:
                self._tokens.require(self._leader.authorization, "cluster")
            except TollgateError:
                self._leader.link.drop()

    async def serve_machine(self, request: web.Request) -> web.StreamResponse:
        self._admit(request)
        query = msgspec.convert(dict(request.query), MachineQuery, strict=False)
        socket = await _accept(request, MAX_BATCH_BYTES)
        machine = Attachment(Connection(socket, self._lease), request.headers["Authorization"])

        def receive(encoded: msgspec.Raw) -> None:
            if isinstance(news := _news.decode(encoded), Gone):
                self._remove(machine, news)
            elif news.machine != query.machine:
                raise msgspec.ValidationError(f"it reported for {news.machine}")
            else:
                self._heard(machine, news, encoded)

        return await self._converse(query.machine, socket, machine, receive)

    async def serve_worker(self, request: web.Request) -> web.StreamResponse:
        """For the machines that have yet to be upgraded from 0.4.0."""
        self._admit(request)
        query = msgspec.convert(dict(request.query), WorkerQuery, strict=False)
        earlier = self._workers.get(query.worker)
        if earlier and earlier.boot != query.boot:
            raise Conflict(f"another process is attached as {query.worker}: worker names must be unique")
        socket = await _accept(request, MAX_REPORT_BYTES)
        worker = Attachment(Connection(socket, self._lease), request.headers["Authorization"], is_single=True)
        self._place(query.worker, Presence(worker, query.boot))
        if earlier:
            earlier.attachment.link.drop()

        def receive(encoded: msgspec.Raw) -> None:
            report = _reports.decode(encoded)
            if (report.worker, report.boot) != (query.worker, query.boot):
                raise msgspec.ValidationError(f"it reported as {report.worker}")
            self._heard(worker, report, encoded)

        return await self._converse(query.worker, socket, worker, receive)

    def _admit(self, request: web.Request) -> None:
        self._tokens.require(request.headers.get("Authorization"), "worker")
        if self._closed:
            raise Unavailable("this cell can't serve now: attach to another")

    async def _converse(
        self,
        name: str,
        socket: web.WebSocketResponse,
        attachment: Attachment,
        receive: Callable[[msgspec.Raw], None],
    ) -> web.WebSocketResponse:
        self._attachments.add(attachment)
        try:
            await socket.send_bytes(msgspec.msgpack.encode(Welcome(lease_seconds=self._lease)))
            await attachment.link.run(msgspec.Raw.copy, receive)
        except LINK_ERRORS as error:
            log.warning("dropped a link", to=name, error=describe(error))
        finally:
            self._attachments.remove(attachment)
            for worker in sorted(attachment.workers):
                self._remove(attachment, Gone(worker=worker, silent=attachment.link.silent))
        await hang_up(socket)
        return socket

    def _heard(self, attachment: Attachment, report: Report, encoded: msgspec.Raw) -> None:
        if (known := self._workers.get(report.worker)) and known.attachment is not attachment:
            if known.boot != report.boot:
                attachment.link.send(NameTaken(worker=report.worker))
                return
            # It has dialled again, and this came by the link that it gave up.
            if known.report and report.serial < known.report.serial:
                return
        self._place(report.worker, Presence(attachment, report.boot, report, encoded))
        self._tell_leader(encoded)

    def _place(self, worker: str, presence: Presence) -> None:
        if known := self._workers.get(worker):
            known.attachment.workers.remove(worker)
        self._workers[worker] = presence
        presence.attachment.workers.add(worker)

    def _remove(self, attachment: Attachment, gone: Gone) -> None:
        if gone.worker in attachment.workers:
            attachment.workers.discard(gone.worker)
            del self._workers[gone.worker]
            self._tell_leader(gone)

    async def serve_leader(self, request: web.Request) -> web.StreamResponse:
        self._tokens.require(request.headers.get("Authorization"), "cluster")
        query = msgspec.convert(dict(request.query), LeaderQuery, strict=False)
        self._require_own(query.url)
        # An epoch is not honoured for ever: a gate that was set up afresh counts from the start again.
        if query.epoch < self.epoch and (self.led or time.monotonic() - self._leader_left_at < self._lease):
            raise Conflict(f"this cell obeys the leader of epoch {self.epoch}")
        socket = await _accept(request, MAX_BATCH_BYTES)
        leader = Attachment(Connection(socket, self._lease), request.headers["Authorization"])
        if self._leader:
            self._leader.link.drop()
        self._leader, self.epoch, self.leader_url = leader, query.epoch, query.url
        for message in (*(each.encoded for each in self._workers.values() if each.report), Synced()):
            leader.link.send(message)
        log.info("a leader connected", epoch=query.epoch, url=query.url)
        try:
            await leader.link.run(_orders.decode, self._forward)
        except LINK_ERRORS as error:
            log.warning("dropped the leader", error=describe(error))
        finally:
            if self._leader is leader:
                self._leader, self._leader_left_at = None, time.monotonic()
        await hang_up(socket)
        return socket

    def _require_own(self, url: str) -> None:
        """A copy of the gate, such as a backup that is being looked at, has the token and a higher epoch.

        But while the coordinators move to new addresses, a restarted cell is led from an old one.
        """
        if url in self._coordinators:
            self._unlisted_from = math.inf
            self.epoch = self.epoch if self.leader_url in self._coordinators else 0
        elif time.monotonic() < self._unlisted_from:
            raise Conflict(f"{url} is not in this cell's cluster.coordinators: it serves another gate")

    def _tell_leader(self, news: msgspec.Raw | Gone) -> None:
        if self._leader:
            self._leader.link.send(news)

    def _forward(self, forward: Forward) -> None:
        # If the worker has left, the leader is about to hear of it.
        if worker := self._workers.get(forward.worker):
            worker.attachment.link.send(forward.order if worker.attachment.is_single else forward)


async def _accept(request: web.Request, max_bytes: int) -> web.WebSocketResponse:
    socket = web.WebSocketResponse(max_msg_size=max_bytes, compress=False)
    if not socket.can_prepare(request):
        raise TollgateError(f"{request.path} takes only WebSockets")
    try:
        await socket.prepare(request)
    except ConnectionError:
        # A cell that was paused finds dials waiting that were given up long ago.
        raise Unavailable("the caller has hung up") from None
    return socket
