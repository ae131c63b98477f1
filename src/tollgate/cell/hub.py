"""Joins a cell's machines to the leaders. It absorbs their heartbeats, and passes on only what changed."""

import contextlib
from collections.abc import Callable, Collection, Iterator

import msgspec
import structlog
from aiohttp import web

from tollgate.base.config import Link
from tollgate.base.errors import TollgateError, Unavailable
from tollgate.cell.gates import Attachment, Presence, ServedGates
from tollgate.protocol.connection import (
    BEATS_PER_LEASE,
    LINK_ERRORS,
    MAX_BATCH_BYTES,
    Connection,
    describe,
    hang_up,
)
from tollgate.protocol.messages import Ailing, Forward, Gone, NameTaken, PoolDemand, Refused, Report, Welcome
from tollgate.protocol.version import PROTOCOL, PROTOCOL_HEADER, OtherProtocol, mismatch, protocol_in
from tollgate.runtime.net import gate_in, json_response
from tollgate.runtime.tokens import Tokens

log = structlog.get_logger()

# A refused machine dials again at about every beat.
KEPT_BEATS = BEATS_PER_LEASE
MOST_KEPT = 1000

_news = msgspec.msgpack.Decoder(Report | Gone)
_commands = msgspec.msgpack.Decoder(Forward | PoolDemand)

NAME_CHARACTERS = 63


class Refusals:
    """The machines that the cell has lately refused for their protocol, for each gate's status to name."""

    def __init__(self) -> None:
        # By the peer: why, and the beat at which it is forgotten.
        self._machines: dict[str, tuple[str, int]] = {}
        self._leaders: dict[str, tuple[str, int]] = {}
        self._beats = 0
        self.told = Refused(reasons=())

    def note_machine(self, name: str, why: str) -> None:
        self._note(self._machines, name, why)

    def forget_machine(self, name: str) -> None:
        self._machines.pop(name, None)

    def note_leader(self, url: str, why: str) -> None:
        self._note(self._leaders, url, why)

    def beat(self) -> Refused | None:
        """Returns what the leaders must hear, if that has changed."""
        self._beats += 1
        for peers in (self._machines, self._leaders):
            for name in [name for name, (_, until) in peers.items() if until < self._beats]:
                del peers[name]
        news = Refused(reasons=tuple(sorted(why for why, _ in self._machines.values())))
        if news == self.told:
            return None
        self.told = news
        return news

    def _note(self, peers: dict[str, tuple[str, int]], name: str, why: str) -> None:
        if name not in peers:
            if len(peers) >= MOST_KEPT:
                return
            log.warning("refused a peer", error=why)
        peers[name] = why, self._beats + KEPT_BEATS


class MachineQuery(msgspec.Struct):
    machine: str


class LeaderQuery(msgspec.Struct):
    epoch: int
    url: Link


class Hub:
    def __init__(self, tokens: Tokens, lease_seconds: float, coordinators: Collection[str]) -> None:
        self._closed = False
        self._tokens, self._lease = tokens, lease_seconds
        self._workers: dict[str, Presence] = {}
        self._attachments: set[Attachment] = set()
        self._refusals = Refusals()
        self._welcome = msgspec.msgpack.encode(Welcome(lease_seconds=lease_seconds, protocol=PROTOCOL))
        self.gates = ServedGates(self._workers, lease_seconds, coordinators)

    def beat(self) -> None:
        self.drop_revoked()
        for command in self.gates.beat():
            self._forward(command)
        if refused := self._refusals.beat():
            for served in self.gates:
                served.tell(refused)

    def reports(self) -> Iterator[Report]:
        return (worker.report for worker in self._workers.values())

    @property
    def workers(self) -> int:
        return len(self._workers)

    def tell_workers_it_ails(self) -> None:
        for attachment in self._attachments:
            attachment.link.send(Ailing())

    def close(self) -> None:
        """The leader goes first, so that it takes this for the cell's end and not for its workers'."""
        for served in self.gates:
            served.dismiss()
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
        for leader in (served.leader for served in self.gates if served.leader):
            try:
                self._tokens.require(leader.authorization, "cluster")
            except TollgateError:
                leader.link.drop()

    async def serve_machine(self, request: web.Request) -> web.StreamResponse:
        self._admit(request)
        name = (request.query.get("machine") or request.query.get("worker", ""))[:NAME_CHARACTERS]
        if why := mismatch(f"machine {name}", protocol_in(request.headers), "the cells"):
            self._refusals.note_machine(name, why)
            return await _refuse_aloud(request, why)
        self._refusals.forget_machine(name)
        query = msgspec.convert(dict(request.query), MachineQuery, strict=False)
        socket = await _accept(request)
        machine = Attachment(Connection(socket, self._lease), request.headers["Authorization"])

        def receive(encoded: msgspec.Raw) -> None:
            if isinstance(news := _news.decode(encoded), Gone):
                self._remove(machine, news)
            elif news.machine != query.machine:
                raise msgspec.ValidationError(f"it reported for {news.machine}")
            else:
                self._heard(machine, news, encoded)

        return await self._converse(query.machine, socket, machine, receive)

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
            await socket.send_bytes(self._welcome)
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
            if known.report.boot != report.boot:
                attachment.link.send(NameTaken(worker=report.worker))
                return
            # It has dialled again, and this came by the link that it gave up.
            if report.serial < known.report.serial:
                return
        self._place(report.worker, presence := Presence(attachment, report, encoded))
        self.gates.show(presence)

    def _place(self, worker: str, presence: Presence) -> None:
        if known := self._workers.get(worker):
            known.attachment.workers.remove(worker)
        self._workers[worker] = presence
        presence.attachment.workers.add(worker)

    def _remove(self, attachment: Attachment, gone: Gone) -> None:
        if gone.worker in attachment.workers:
            attachment.workers.discard(gone.worker)
            del self._workers[gone.worker]
            for served in self.gates:
                served.show_gone(gone)

    async def serve_leader(self, request: web.Request) -> web.StreamResponse:
        self._tokens.require(request.headers.get("Authorization"), "cluster")
        query = msgspec.convert(dict(request.query), LeaderQuery, strict=False)
        if why := mismatch(f"the coordinator at {query.url}", protocol_in(request.headers), "the cells"):
            self._refusals.note_leader(query.url, why)
            refusal = json_response({"error": why}, OtherProtocol.status)
            refusal.headers.update(PROTOCOL_HEADER)
            return refusal
        served = self.gates.open(gate_in(request))
        served.admit(query.epoch, query.url)
        served.absent_beats, served.is_removed = 0, False
        socket = await _accept(request)
        leader = Attachment(Connection(socket, self._lease), request.headers["Authorization"])
        self.gates.seat(served, leader, query.epoch, query.url)
        if self._refusals.told.reasons:
            served.tell(self._refusals.told)
        log.info("a leader connected", epoch=query.epoch, url=query.url)

        def receive(message: Forward | PoolDemand) -> None:
            if isinstance(message, PoolDemand):
                self.gates.note_demand(served, message)
            else:
                served.note_command(message.worker)
                self._forward(message)

        try:
            await socket.send_bytes(self._welcome)
            await leader.link.run(_commands.decode, receive)
        except LINK_ERRORS as error:
            log.warning("dropped the leader", error=describe(error))
        finally:
            if served.leader is leader:
                self.gates.vacate(served)
        await hang_up(socket)
        return socket

    def _forward(self, forward: Forward) -> None:
        # If the worker has left, the leader is about to hear of it.
        if worker := self._workers.get(forward.worker):
            worker.attachment.link.send(forward)


async def _refuse_aloud(request: web.Request, why: str) -> web.WebSocketResponse:
    """A worker of any release logs a text in place of its welcome, but not the body of an error."""
    socket = await _accept(request)
    with contextlib.suppress(*LINK_ERRORS):
        await socket.send_str(why)
    await hang_up(socket)
    return socket


async def _accept(request: web.Request) -> web.WebSocketResponse:
    socket = web.WebSocketResponse(max_msg_size=MAX_BATCH_BYTES, compress=False)
    if not socket.can_prepare(request):
        raise TollgateError(f"{request.path} takes only WebSockets")
    try:
        await socket.prepare(request)
    except ConnectionError:
        # A cell that was paused finds dials waiting that were given up long ago.
        raise Unavailable("the caller has hung up") from None
    return socket
