"""A cell: the process between the leader and a few hundred workers. It holds nothing that a build needs."""

import asyncio
import contextlib
from collections.abc import Callable
from pathlib import Path

import aiohttp
from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST, CollectorRegistry, Gauge, ProcessCollector, generate_latest

from tollgate.base.config import Config
from tollgate.base.errors import NotFound
from tollgate.base.gates import DEFAULT_GATE, FOR_WORKERS, GATE_ROUTE
from tollgate.cell.gates import ServedGate
from tollgate.cell.hub import Hub
from tollgate.cell.logs import LogStore
from tollgate.cell.relay import Relays
from tollgate.protocol.connection import BEATS_PER_LEASE, LINK_ERRORS, CellStatus, cell_status, padding_for
from tollgate.protocol.messages import EARLY_WORKER_PATH, LEADER_PATH, LOG_PATH, MACHINE_PATH
from tollgate.protocol.version import PROTOCOL, mismatch, protocol_in
from tollgate.runtime.disk_watch import DiskWatch
from tollgate.runtime.net import client_session, gate_in, json_errors, json_response, serve
from tollgate.runtime.tasks import race
from tollgate.runtime.tokens import Tokens

# Beats for which it must have been unable to serve before its workers look elsewhere.
AILING_BEATS = 2
MAKE_ROOM_SECONDS = 5.0
# When thousands of workers dial at once, those in a long backlog have given up before they are accepted,
# and the cell spends itself on handshakes with nobody. Dials beyond this are repeated by the kernel.
BACKLOG = 64


async def run_cell(config: Config, name: str, dir: Path) -> None:
    tokens = Tokens(config.security.tokens_dir)
    tokens.own("cluster")
    tokens.own("worker")
    hub = Hub(tokens, config.cluster.worker_lease_seconds, config.cluster.coordinators.values())
    disk = DiskWatch(dir)
    logs = LogStore(dir / "logs-v1", config.retention, tokens)

    def status(gate: str = DEFAULT_GATE) -> CellStatus:
        if not (served := hub.gates.get(gate)):
            return CellStatus(name, False, 0, hub.workers, disk.problem, protocol=PROTOCOL)
        relay, others = relays.of(served), (each for each in hub.gates if each.leader and each is not served)
        return CellStatus(
            name,
            served.leader is not None,
            served.epoch,
            hub.workers,
            disk.problem or relay.problem,
            relay.out_of_reach,
            serves_others=not disk.problem and any(not relays.of(each).problem for each in others),
            protocol=PROTOCOL,
        )

    async def health(request: web.Request) -> web.Response:
        now, padding = status(gate_in(request)), padding_for(request)
        # Only nodes ask for padding. A leader of any release shows this error in its status.
        if padding and (why := mismatch("the leader", protocol_in(request.headers), "the cells")):
            now.error = f"can't be used, since {why}"
        response = json_response(now, 503 if now.error else 200)
        response.headers.update(padding)
        return response

    async def make_room() -> None:
        while True:
            await asyncio.sleep(MAKE_ROOM_SECONDS)
            if disk.problem:
                logs.sweep_soon()

    async def metrics(_: web.Request) -> web.Response:
        return web.Response(body=generate_latest(registry), headers={"Content-Type": CONTENT_TYPE_LATEST})

    async with client_session(config.security.tls_ca) as session:
        beat_seconds = config.cluster.worker_lease_seconds / BEATS_PER_LEASE
        relays = Relays(hub.gates, dir / "packs", session, tokens, beat_seconds)
        registry = _metrics(hub, relays)
        app = web.Application(middlewares=[json_errors])
        app.router.add_get(MACHINE_PATH, hub.serve_machine)
        app.router.add_get(EARLY_WORKER_PATH, hub.serve_machine)
        for gate in ("", GATE_ROUTE):
            app.router.add_get(gate + LEADER_PATH, hub.serve_leader)
            app.router.add_get(gate + LOG_PATH, logs.read)
            app.router.add_post(gate + LOG_PATH, logs.append)
            app.router.add_get(gate + "/packs/{tail:.*}", relays.handle)
            app.router.add_get(gate + "/healthz", health)
        app.router.add_get("/metrics", metrics)
        peers = [url for other, url in config.cluster.cells.items() if other != name]
        async with serve(app, config.cluster.cells[name], config.security, BACKLOG):
            try:
                await race(
                    logs.keep_tidy(),
                    disk.run(),
                    make_room(),
                    relays.run(),
                    _notice_removals(hub, session, beat_seconds),
                    _watch(hub, status, session, peers, beat_seconds),
                )
            finally:
                hub.close()


async def _watch(
    hub: Hub,
    status: Callable[[], CellStatus],
    session: aiohttp.ClientSession,
    peers: list[str],
    beat_seconds: float,
) -> None:
    """Has its workers look for another cell while it can't serve, unless no peer can either."""
    ailing = 0
    while True:
        await asyncio.sleep(beat_seconds)
        hub.beat()
        ailing = 0 if status().can_serve else ailing + 1
        if ailing >= AILING_BEATS:
            # A peer that is silent must not hold the workers up, so it has only part of a beat.
            others = await asyncio.gather(*(cell_status(session, peer, beat_seconds / 2) for peer in peers))
            if not status().can_serve and any(other is None or other.can_serve for other in others):
                hub.tell_workers_it_ails()


async def _notice_removals(hub: Hub, session: aiohttp.ClientSession, beat_seconds: float) -> None:
    """A cell reads no list of gates, so it asks the coordinators about each one that has no leader."""

    async def status_at(url: str) -> int | None:
        with contextlib.suppress(*LINK_ERRORS):
            async with session.get(
                f"{url}/healthz?{FOR_WORKERS}", timeout=aiohttp.ClientTimeout(beat_seconds)
            ) as reply:
                return reply.status
        return None

    async def ask(served: ServedGate) -> None:
        answers = {*await asyncio.gather(*map(status_at, served.coordinators))} - {None}
        served.is_removed = answers == {NotFound.status} and not served.leader

    while True:
        await asyncio.sleep(beat_seconds)
        await asyncio.gather(*(ask(served) for served in hub.gates if served.absent_beats))


def _metrics(hub: Hub, relays: Relays) -> CollectorRegistry:
    registry = CollectorRegistry()
    ProcessCollector(registry=registry)
    registry.register(relays.received)
    registry.register(relays.sent)
    for name, meaning, read in (
        ("workers", "Workers attached to this cell.", lambda: hub.workers),
        ("busy_workers", "Those that hold a shard.", lambda: sum(bool(each.held) for each in hub.reports())),
        ("led", "1 while a leader is connected.", lambda: any(served.leader for served in hub.gates)),
        ("epoch", "The epoch of the last leader that connected.", lambda: hub.gates.default.epoch),
    ):
        Gauge(f"tollgate_cell_{name}", meaning, registry=registry).set_function(read)
    return registry
