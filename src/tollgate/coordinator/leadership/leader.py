"""One term as leader: wires the gate to the store, git and the pool, until the term is lost.

request ─> GateService ─> Engine (gate, store) ─┬─> Assembler ─> Pool ─> results ─> Engine
                                                └─> Lander ─> origin
"""

import asyncio
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import assert_never

import aiohttp
import structlog

from tollgate.base.config import Config
from tollgate.base.errors import Unavailable
from tollgate.coordinator.approvals.admission import Admission
from tollgate.coordinator.approvals.retry import Retry
from tollgate.coordinator.approvals.reverts import Reverts
from tollgate.coordinator.history.indexer import Indexer
from tollgate.coordinator.history.service import HistoryQueries
from tollgate.coordinator.landing.lander import Lander
from tollgate.coordinator.landing.outbox import Outbox
from tollgate.coordinator.landing.queue_pins import QueuePins
from tollgate.coordinator.landing.takeover import Takeover
from tollgate.coordinator.leadership.metrics import Metrics
from tollgate.coordinator.leadership.notes import Notes
from tollgate.coordinator.leadership.standbys import Standbys
from tollgate.coordinator.merging.assembler import Assembler
from tollgate.coordinator.restore.restore_notes import RestoreNotes
from tollgate.coordinator.service.approvals import Approvals
from tollgate.coordinator.service.commands import Commands
from tollgate.coordinator.service.for_forge import CommitsForForge, RowsForForge, ServiceForForge
from tollgate.coordinator.service.gate_service import GateService
from tollgate.coordinator.service.guard import AnswerGuard
from tollgate.coordinator.service.queries import Queries
from tollgate.coordinator.service.views import Views
from tollgate.coordinator.status.forecast import Forecast
from tollgate.coordinator.storage.archive import Archive
from tollgate.coordinator.storage.engine import Clock, Engine
from tollgate.coordinator.storage.identity import Identity
from tollgate.coordinator.storage.kept_commits import KeptCommits
from tollgate.coordinator.storage.snapshots import Snapshots
from tollgate.core import effects
from tollgate.core.gate import Gate
from tollgate.core.hangs import HangLimit
from tollgate.core.model import Change, Seat, ShardResult, Symptom
from tollgate.core.records import Drained, Record
from tollgate.core.state import State
from tollgate.forge.bridge import Bridge
from tollgate.forge.registry import git_credentials
from tollgate.git.merge.merger import Merger
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.origin.origin import Origin, PushRefused
from tollgate.packs.publish.fork_lfs import ForkLfs
from tollgate.packs.publish.publisher import Publisher
from tollgate.policy.fix_search import FixSearch
from tollgate.policy.registry import POLICIES
from tollgate.pool.pool import Pool
from tollgate.runtime.disk_watch import DiskWatch
from tollgate.runtime.tasks import race
from tollgate.runtime.tokens import Tokens
from tollgate.store.interface import Store, Term

log = structlog.get_logger()

OUTSIDE_PUSH_NOTICE_SECONDS = 3600
HOST_CHECK_DELAY_SECONDS = 5.0
HOST_RECHECK_SECONDS = 60.0
CONTENT_CHECK_SECONDS = 1.0


@dataclass(frozen=True)
class CoordinatorContext:
    """What a coordinator keeps from one term to the next."""

    config: Config
    folder: Path
    tokens: Tokens
    session: aiohttp.ClientSession
    store: Store
    mirror: Mirror
    merger: Merger
    metrics: Metrics
    disk: DiskWatch


class _PoolReports:
    def __init__(self, engine: Engine) -> None:
        self._engine = engine

    def pool_changed(self, live_workers: int, machines: int) -> None:
        self._engine.submit(lambda gate, _: gate.pool_changed(live_workers, machines))

    def build_started(self, build: int, seats: Sequence[Seat]) -> bool:
        return self._engine.submit(Gate.build_started, build, seats)

    def shard_prepares(self, build: int, shard: int, preparing: bool) -> None:
        self._engine.submit(Gate.shard_prepares, build, shard, preparing)

    def symptom_seen(self, build: int, symptom: Symptom) -> None:
        self._engine.submit(Gate.symptom_seen, build, symptom)

    def shard_ended(self, build: int, result: ShardResult) -> None:
        self._engine.submit(Gate.shard_ended, build, result)

    def build_lost(self, build: int, why: str, machine: str | None) -> None:
        self._engine.submit(Gate.build_lost, build, why, machine)

    def build_aborted(self, build: int, why: str, machine: str) -> None:
        self._engine.submit(Gate.build_aborted, build, why, machine)

    def hang_limit(self, shard: int) -> HangLimit:
        return self._engine.view.hang_limit(shard)

    def changes_in(self, build: int) -> set[int] | None:
        return self._engine.view.changes_in(build)

    async def stored(self) -> None:
        await self._engine.stored()


class Leader:
    def __init__(self, context: CoordinatorContext, term: Term, state: State) -> None:
        config, store, mirror = context.config, context.store, context.mirror
        now, last_epoch, last_index = Clock(), state.epoch, state.index
        gate = Gate(config, state, POLICIES[config.queue.policy], now(), term.epoch, term.name, FixSearch)
        self.engine = engine = Engine(store, term, gate, last_index, now)
        self.pool = Pool(config, context.tokens, context.session, term.epoch, term.url, _PoolReports(engine))
        self.pool.adopt(state.builds[id] for id in state.live_builds)
        self.pool.set_drained(set(state.drained))
        self.publisher = Publisher(
            mirror, context.folder, context.tokens, term.epoch, config.checkout, git_credentials(config)
        )
        identity, lander_is_due = Identity(store, term), asyncio.Event()
        self.origin = origin = Origin(mirror, lambda: identity.owner)
        archive = Archive(store, state)
        self._kept = kept = KeptCommits(store, term, state, mirror, config.cluster.store_quota_mib * 2**20)
        self._identity, self._restore_notes = (
            identity,
            RestoreNotes(context.folder, dry_run=config.repo.dry_run),
        )
        self._assembler = Assembler(engine, archive, mirror, context.merger, self.publisher, self.pool, kept)
        self._outbox = Outbox(engine, archive, mirror, origin, lander_is_due)
        self._pins = pins = QueuePins(engine, mirror, origin, self._outbox, kept)
        self._takeover = Takeover(
            store, term, engine, mirror, origin, identity, pins, self._restore_notes, last_epoch
        )
        self._lander = Lander(
            config.repo,
            engine,
            mirror,
            origin,
            self._assembler,
            self._takeover,
            pins,
            lander_is_due,
            self.publisher.added,
            self._may_land if config.forge else None,
        )
        self._admission = Admission(engine, archive, mirror, self._assembler, pins, self._lander)
        self._snapshots = Snapshots(store, term, engine, archive, config.retention)
        self._indexer = Indexer(config, context.folder, store, state)
        self._standbys = Standbys(config, context.session, term.name)
        self._metrics, self._disk, self._mirror = context.metrics, context.disk, mirror
        self._host_problem: str | None = None
        # Completes a sentence about the leader. It leaves /healthz alone, since the leader serves all else.
        self.handicap: str | None = None
        self._forecast = Forecast(engine.view)
        self.service = self._make_service(context, term, archive)
        self.bridge = self._make_bridge(context, term) if config.forge else None
        self.service.approvals.bridge = self.bridge
        clearance = self.bridge.clearance if self.bridge else None
        self._notes = Notes(store, term, state, self.publisher, clearance)

    def _make_service(self, context: CoordinatorContext, term: Term, archive: Archive) -> GateService:
        config, engine, pool, takeover = context.config, self.engine, self.pool, self._takeover
        guard = AnswerGuard(engine, archive, takeover, self._outbox)
        views = Views(config, term, engine, pool, takeover, self._forecast, self._notices, self._stall)
        history = HistoryQueries(self._indexer)
        queries = Queries(config, engine, guard, views, archive, history, pool)
        approvals = Approvals(
            guard,
            views,
            queries,
            self._admission,
            Reverts(
                engine.state, archive, history, self._assembler, context.mirror, context.merger, self._kept
            ),
            lambda request: Retry(request, engine.state, archive, history, self._lander.forced_off),
        )
        commands = Commands(engine, guard, views, self._lander, takeover, self._pins, pool)
        return GateService(approvals, commands, queries)

    def _make_bridge(self, context: CoordinatorContext, term: Term) -> Bridge:
        config, tokens = context.config, context.tokens
        copy_lfs = ForkLfs(context.mirror, tokens, git_credentials(config)).copy
        commits = CommitsForForge(context.mirror, context.merger, self._assembler, self._lander)
        service, rows = ServiceForForge(self.service), RowsForForge(context.store, term)
        return Bridge(config, tokens, context.session, service, commits, rows, copy_lfs)

    async def run(self) -> None:
        """Only ends by raising."""
        await self._takeover.load()
        await self._notes.load()
        await race(
            self.engine.run(self._act),
            self._run_pool(),
            self._lander.run(),
            self._outbox.run(),
            self._admission.run(),
            self._assembler.keep_merging(),
            self._assembler.keep_dispatching(),
            self._snapshots.run(),
            self._indexer.run(),
            self._check_host(),
            self._report_content_outages(),
            self._standbys.run(),
            self._notes.run(),
            *([self.bridge.run()] if self.bridge else []),
        )

    async def _run_pool(self) -> None:
        await self._takeover.until_known_to_be_no_backup()
        await self.pool.run()

    async def _may_land(self, changes: Sequence[Change]) -> bool:
        assert self.bridge
        return await self.bridge.clearance.may_land(changes)

    def _act(self, records: Sequence[Record], due: Sequence[effects.Effect]) -> None:
        self._metrics.count(self.engine.state, records)
        self._restore_notes.add(self._identity.owner.gate, self.engine.state, records)
        self._outbox.observe(records)
        self._forecast.observe(self.engine.now())
        if any(isinstance(record, Drained) for record in records):
            self.pool.set_drained(set(self.engine.state.drained))
        for effect in due:
            match effect:
                case effects.Release():
                    self.pool.release(effect.build)
                case effects.Assemble():
                    self._assembler.assemble(effect.candidate)
                case effects.Dispatch():
                    self._assembler.dispatch(effect)
                case effects.Push():
                    self._lander.push(effect.landing)
                case effects.ListLanded():
                    self._assembler.probes.list_landed(effect.change)
                case effects.ReadMain():
                    self._lander.read_main()
                case _:
                    assert_never(effect)

    async def _check_host(self) -> None:
        """Tells the operator before the first landing does. It waits, to stay out of a failover's way."""
        await asyncio.sleep(HOST_CHECK_DELAY_SECONDS)
        while True:
            try:
                # Moving the fence has shown that it takes custom refs.
                await self.origin.check_landing()
            except Unavailable as error:
                log.warning("the host failed its check", error=str(error))
                self._host_problem = str(error) if isinstance(error, PushRefused) else None
                await asyncio.sleep(HOST_RECHECK_SECONDS)
            else:
                self._host_problem = None
                await asyncio.Event().wait()

    async def _report_content_outages(self) -> None:
        reported = None
        while True:
            await asyncio.sleep(CONTENT_CHECK_SECONDS)
            if (outage := self.publisher.supplier.blame.outage) != reported:
                self.engine.submit(Gate.content_outage_seen, reported := outage)

    @property
    def own_problem(self) -> str | None:
        """What keeps it from its work, and is no outage of something else."""
        unreached = "takes no connections from the other coordinators"
        return self._disk.problem or (unreached if self._standbys.none_reaches_leader else None)

    def is_cut_off(self) -> bool:
        """Whether it may be. An outage or a slow origin looks the same."""
        if self.engine.trouble or self._mirror.push_trouble:
            return True
        lacks_origin = self.engine.view.pauses.find("origin", "main_unread")
        return bool(lacks_origin) or self._lander.is_stuck or self.pool.no_cell_serves

    @property
    def pushes_fail(self) -> bool:
        """One failure alone may have lost a race with someone else's push."""
        return self.origin.failed_pushes > 1 or bool(self.engine.view.pauses.find("push_refused"))

    def readings(self, store_trouble: str | None) -> dict[str, float]:
        """For `metrics.GAUGES`."""
        engine, state = self.engine, self.engine.state
        return {
            "leader": 1,
            "paused": bool(store_trouble or engine.view.pauses.current),
            "store_up": not store_trouble,
            "main_red": state.health == "red",
            "queued": len(state.queue) + len(state.unsaved),
            "oldest_wait_seconds": engine.now() - state.head.approved_at if state.head else 0,
            "stalled": bool(self._stall()),
            "window": engine.view.policy.window,
            "live_builds": len(state.live_builds),
            "workers_live": self.pool.live,
            "workers_busy": self.pool.busy,
            "workers_wanted": engine.view.workers_wanted,
            "machines_slow": sum(bool(machine.slow) for machine in self.pool.summary()),
            "machines_quarantined": sum(bool(machine.quarantined) for machine in self.pool.summary()),
            "merges": self._assembler.merges,
            "slowest_step_seconds": engine.slowest_step_seconds,
        }

    def _stall(self) -> str | None:
        engine = self.engine
        slow_store = None if engine.view.pauses.current else engine.write_times.stall(engine.state)
        return slow_store or engine.view.stall(engine.now(), engine.trouble or self._assembler.trouble)

    def _notices(self) -> list[str]:
        push_trouble = None if self.engine.view.pauses.find("origin") else self._mirror.push_trouble
        notices = [
            push_trouble and f"the leader can't push to the origin: {push_trouble}",
            self.own_problem and f"the leader {self.own_problem}",
            self.handicap and f"the leader {self.handicap}",
            self.engine.write_times.notice,
            self._host_problem,
            self._outbox.notice,
            *self._takeover.lost_merges.notices,
            self._assembler.trouble,
            *self.engine.faults.notices,
            *(self.bridge.notices if self.bridge else ()),
        ]
        notices += [*self._standbys.notices, *self.pool.notices]
        if push := self.engine.state.outside_push:
            commit, at = push
            if self.engine.now() - at < OUTSIDE_PUSH_NOTICE_SECONDS:
                notices.append(
                    f"main was moved to {commit[:12]} from outside the gate, which voided every build"
                )
        return [notice for notice in notices if notice]
