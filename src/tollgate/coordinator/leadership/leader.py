"""One term as leader: wires the gate to the store, git and the pool, until the term is lost.

request ─> GateService ─> Engine (gate, store) ─┬─> Assembler ─> Executor ─> results ─> Engine
                                                └─> Lander ─> origin
"""

import asyncio
import time
from collections.abc import Sequence
from functools import partial
from typing import assert_never

from tollgate.api.schemas import ClassView
from tollgate.ci.executor import CiExecutor
from tollgate.ci.late_reports import LateReports
from tollgate.ci.preparer import Parents, Preparer
from tollgate.coordinator.approvals.admission import Admission
from tollgate.coordinator.approvals.class_caps import ClassCaps
from tollgate.coordinator.approvals.retry import Retry
from tollgate.coordinator.approvals.reverts import Reverts
from tollgate.coordinator.approvals.signatures import SignatureRule
from tollgate.coordinator.history.indexer import Indexer
from tollgate.coordinator.history.service import HistoryQueries
from tollgate.coordinator.landing import host_trials
from tollgate.coordinator.landing.branch_state import ANSWERING, BranchState
from tollgate.coordinator.landing.lander import Lander
from tollgate.coordinator.leadership.condition import Condition
from tollgate.coordinator.leadership.context import CoordinatorContext, mode_of
from tollgate.coordinator.leadership.handover import Handover
from tollgate.coordinator.leadership.pool_reports import PoolReports
from tollgate.coordinator.leadership.shared_drains import SharedDrains
from tollgate.coordinator.leadership.standbys import Standbys
from tollgate.coordinator.leadership.stepping_down import peers_of
from tollgate.coordinator.merging.assembler import Assembler
from tollgate.coordinator.merging.dispatcher import Dispatcher, WorkerExecutor
from tollgate.coordinator.merging.job_choice import JobChoice
from tollgate.coordinator.merging.quarantined import QuarantinedTests
from tollgate.coordinator.merging.sides import SideMerges
from tollgate.coordinator.restore.last_seen import high_water_marks_at
from tollgate.coordinator.restore.standing import home_of
from tollgate.coordinator.service.approvals import Approvals, Intake
from tollgate.coordinator.service.commands import Commands, Owners
from tollgate.coordinator.service.for_forge import CommitsForForge, RowsForForge, ServiceForForge
from tollgate.coordinator.service.gate_service import GateService
from tollgate.coordinator.service.guard import AnswerGuard
from tollgate.coordinator.service.late_requests import LateRequests
from tollgate.coordinator.service.quarantine import Quarantines
from tollgate.coordinator.service.queries import Queries
from tollgate.coordinator.service.repeats import Repeats
from tollgate.coordinator.service.returns import Returns
from tollgate.coordinator.service.tries import Tries
from tollgate.coordinator.service.views import Views
from tollgate.coordinator.status.describe import describe_classes
from tollgate.coordinator.status.forecast import Forecast
from tollgate.coordinator.storage.archive import Archive
from tollgate.coordinator.storage.engine import Clock, Engine
from tollgate.coordinator.storage.identity import Identity
from tollgate.coordinator.storage.mover import Mover
from tollgate.coordinator.storage.snapshots import Snapshots
from tollgate.coordinator.webhooks.feed import Feed
from tollgate.coordinator.webhooks.sender import Sender
from tollgate.core import effects
from tollgate.core.gate import Gate
from tollgate.core.model import Build, Change
from tollgate.core.records import FORMAT, Drained, Paused, Record
from tollgate.core.state import State
from tollgate.forge.bridge import Bridge
from tollgate.forge.registry import git_credentials
from tollgate.git.merge.jobs_files import JobsFiles
from tollgate.git.mirror.mirror import Main
from tollgate.migrate.term import begin_format
from tollgate.packs.publish.publisher import Publisher
from tollgate.policy.classic import Classic
from tollgate.policy.fix_search import FixSearch
from tollgate.policy.registry import POLICIES
from tollgate.pool.executor import Executor
from tollgate.pool.pool import Pool
from tollgate.runtime.idleness import rest, stir
from tollgate.runtime.tasks import race
from tollgate.store.interface import Term

CONTENT_CHECK_SECONDS = 1.0


class Leader:
    def __init__(
        self,
        context: CoordinatorContext,
        term: Term,
        state: State,
        *,
        may_be_first: bool = True,
        may_be_copy: bool = False,
    ) -> None:
        """The flags help to tell a failover from a start on an old or copied store. See `Comparison`.

        `may_be_first` is set if this process has seen no leader at work, and `may_be_copy` if it has seen
        none renew a lease.
        """
        # The core goes on from the last leader's state. Its first record tells of this election.
        config, store, mirror = context.config, context.store, context.mirror
        now, last_epoch, last_index = Clock(), state.epoch, state.index
        feed = Feed(store, term, state, now, self._may_post, self._may_tell_of_outage)
        begin_format(state, FORMAT)
        gate = Gate(
            config, state, POLICIES[config.queue.policy], now(), term.epoch, term.name, FixSearch, Classic
        )
        self.engine = engine = Engine(store, term, gate, last_index, now)
        self.publisher = Publisher(
            mirror, context.folder, context.tokens, term.epoch, config.checkout, git_credentials(config)
        )
        self.late_requests = LateRequests(
            state.event_index(last_index + 1), lambda: self._takeover.trusts_store
        )
        identity, lander_is_due = Identity(store, term), asyncio.Event()
        mode = mode_of(config.repo)
        self.origin = origin = mode.origin(
            mirror, lambda: identity.owner, home_of(config), lambda: identity.named_since
        )
        archive = Archive(store, state)
        self._kept = kept = mode.kept(store, term, state, mirror, config.cluster.store_quota_mib * 2**20)
        ask_peers = partial(
            high_water_marks_at, context.session, context.tokens, peers_of(context, term.name).values()
        )
        self._identity, self._restore_notes = identity, mode.notes(context.folder, ask_peers)

        # The builds that were under way go on, and new ones need their trees made.
        self.pool = self._make_executor(context, term, archive)
        self.pool.adopt([*(state.builds[id] for id in state.live_builds), *state.side_builds.live_runs])
        self.pool.set_drained(set(state.drained))
        self._mirror = mirror
        self._follow_jobs()
        self._assembler = Assembler(
            engine,
            archive,
            mirror,
            context.merger,
            kept,
            config.queue.max_carry,
            JobsFiles(config, mirror.objects),
        )
        self.publisher.on_missing = self._assembler.asked_for
        self._outbox = mode.outbox(engine, archive, mirror, origin, lander_is_due)
        self._job_choice = JobChoice(engine, mirror, self._assembler)
        self._quarantined = QuarantinedTests(engine, mirror, self._assembler)
        self._dispatcher = Dispatcher(
            engine, context.merger, self._assembler, self.pool, self.publisher.has, self._quarantined
        )
        self._sides = SideMerges(
            config, engine, mirror, context.merger, self.pool, self._require_main, self._quarantined
        )

        # These take hold of the branch, and then push to it.
        self._pins = pins = mode.pins(engine, mirror, origin, self._outbox, kept)
        self._takeover = mode.takeover(
            store,
            term,
            engine,
            mirror,
            context.merger,
            origin,
            identity,
            pins,
            self._restore_notes,
            last_epoch,
            may_be_first,
            may_be_first or may_be_copy,
        )
        self._drains = SharedDrains(context, term, engine, self._takeover, self.pool)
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
            self.pool.late.all_stand if isinstance(self.pool, CiExecutor) else None,
            self._may_land if config.forge else None,
        )

        # These admit approvals.
        signatures = SignatureRule(mirror, origin.host, self._assembler.require_main)
        self.places = ClassCaps(config.classes, engine, archive, mirror, self._assembler)
        context.metrics.by_class.is_on = bool(config.classes)
        self._indexer = Indexer(config, context.folder, store, state)
        self._history = HistoryQueries(self._indexer)
        self._admission = Admission(
            engine,
            archive,
            mirror,
            self._assembler,
            pins,
            self._lander,
            signatures,
            self.places,
            self._history,
        )

        # These keep the store small, and tell others how the gate is doing.
        self._webhooks = Sender(config, context.tokens, feed, identity.name_at)
        self._snapshots = Snapshots(store, term, engine, archive, config.retention, self._webhooks.trimmable)
        self.mover = Mover(store, term, state, context.moved, config.retention.changes)
        self._standbys = Standbys(config, context.session, term.name)
        self._metrics = context.metrics
        self.condition = Condition(
            engine,
            self.pool,
            mirror,
            context.disk,
            origin,
            self._assembler,
            self._lander,
            self._outbox,
            self._takeover.lost_merges,
            self._standbys,
            lambda: (self.mover.notice, *(self.bridge.notices if self.bridge else ())),
            lambda: self.bridge.stall if self.bridge else None,
            origin.host,
        )
        self._forecast = Forecast(engine.view)

        # Requests come in through these.
        self.service, self.bridge = self._make_entrances(context, term, archive)
        self._for_the_forge = asyncio.Queue[effects.AskForge]()
        self._returns.tell_inherited()
        if self.bridge and self.bridge.checks and isinstance(self.pool, CiExecutor):
            self.pool.read_from(self.bridge.checks)
        clearance = self.bridge.clearance if self.bridge else None
        self._handover = Handover(store, term, state, self.publisher, clearance)

    def _make_executor(self, context: CoordinatorContext, term: Term, archive: Archive) -> Executor:
        config, state, mirror = context.config, self.engine.state, context.mirror
        reports = PoolReports(self.engine, lambda why: self._lander.call_off_landing(why))
        if config.ci:

            async def find_builds(ids: Sequence[int]) -> list[Build]:
                return [row.build for row in await archive.builds(ids)]

            self.publisher.do_without_workers()
            parents = Parents(config.ci, mirror, lambda build, tree: self._assembler.diff_of(build, tree))
            preparer = Preparer(state, mirror, parents, self.publisher.added.defect)
            late = LateReports(config.ci, state, reports, find_builds)
            return CiExecutor(
                config.ci, state, reports, mirror, self.origin, self._holds_branch, preparer, late
            )
        return WorkerExecutor(
            config,
            context.tokens,
            context.session,
            term,
            reports,
            self.publisher,
            self._require_main,
        )

    def _follow_jobs(self) -> None:
        if (of_main := self.engine.view.job_sets.main).jobs_file and isinstance(self.pool, Pool):
            self.pool.follow_jobs(self.engine.state.job, of_main)

    def _holds_branch(self) -> bool:
        return self._takeover.branch is BranchState.HOLDING

    def _require_main(self) -> Main:
        return self._assembler.require_main()

    def _make_entrances(
        self, context: CoordinatorContext, term: Term, archive: Archive
    ) -> tuple[GateService, Bridge | None]:
        """First come the parts that know no forge, then the bridge, and then the parts that ask it."""
        config, engine, pool, takeover = context.config, self.engine, self.pool, self._takeover
        guard = AnswerGuard(engine, archive, takeover, self._outbox)
        notices, stall = self.condition.notices, self.condition.stall
        views = Views(
            config,
            term,
            engine,
            pool,
            takeover,
            self._forecast,
            notices,
            stall,
            self._webhooks.views,
            self.class_views,
        )
        history = self._history
        queries = Queries(config, engine, guard, views, archive, history, pool)
        owners = Owners(context.mirror, archive, history)
        repeats = Repeats(engine, archive)
        commands = Commands(
            engine,
            guard,
            views,
            self._lander,
            takeover,
            self._pins,
            pool,
            owners,
            repeats,
            self._drains.until_known_to_all,
        )
        intake, bridge = Intake(guard, views, self._admission), None
        tries = Tries(config, engine, guard, context.mirror, pool, self._require_main)
        if config.forge:
            bridge = self._make_bridge(
                context, term, ServiceForForge(intake, commands, queries, tries, engine.state)
            )
        self._returns = Returns(
            engine, guard, views, archive, history, self._admission, self._lander.forced_off, bridge
        )
        approvals = Approvals(
            guard,
            queries,
            intake,
            Reverts(
                engine.state, archive, history, self._assembler, context.mirror, context.merger, self._kept
            ),
            lambda request: Retry(request, engine.state, archive, history, self._lander.forced_off),
            owners,
            commands,
            bridge,
        )
        quarantine = Quarantines(
            engine,
            guard,
            history,
            self._quarantined,
            repeats,
            commands.require_orders,
            bool(config.ci),
        )
        inbox = pool.inbox if isinstance(pool, CiExecutor) else None
        return GateService(approvals, commands, queries, quarantine, inbox, tries), bridge

    def _make_bridge(self, context: CoordinatorContext, term: Term, service: ServiceForForge) -> Bridge:
        config, tokens = context.config, context.tokens
        copy_lfs = mode_of(config.repo).fork_lfs(context.mirror, tokens, git_credentials(config)).copy
        commits = CommitsForForge(context.mirror, context.merger, self._assembler, self._lander)
        rows = RowsForForge(context.store, term)
        return Bridge(config, tokens, context.session, service, commits, rows, copy_lfs)

    async def run(self) -> None:
        """It ends only by raising. The lander's first turn takes hold of the branch: see `Takeover.run`."""
        await self._takeover.load()
        await self._handover.load()
        await self._drains.load()
        await self._webhooks.load()
        await race(
            self.engine.run(self._act),
            self._run_pool(),
            self._lander.run(),
            self._outbox.run(),
            self._admission.run(),
            self._returns.run(),
            self._assembler.keep_merging(),
            self._dispatcher.run(),
            self._sides.run(),
            self._job_choice.run(),
            self._snapshots.run(),
            self.mover.run(lambda: self.origin.takes_pushes and self._holds_branch()),
            self._indexer.run(),
            self._try_host(),
            self._report_content_outages(),
            self._ask_forge(),
            self._standbys.run(),
            self._handover.run(),
            self._drains.run(),
            self._webhooks.run(self.service.queries, self.engine.faults),
            *([self.bridge.run()] if self.bridge else []),
        )

    def readings(self, store_trouble: str | None) -> dict[str, float]:
        """The metrics get no figures from a store that has not been compared with the origin."""
        if self._takeover.trusts_store:
            return self.condition.readings(store_trouble)
        return {"leader": 1, "paused": 1, "store_up": not store_trouble}

    def class_views(self) -> list[ClassView]:
        lines = self.places.turns if self._takeover.trusts_store else {}
        return describe_classes(self.engine.state, lines, self.engine.now(), time.monotonic())

    def _may_tell_of_outage(self) -> bool:
        return not self._takeover.awaits_admin

    def _may_post(self) -> bool:
        return self._takeover.may_answer or self._takeover.is_refused_newcomer

    async def _try_host(self) -> None:
        """These checks push refs of their own, so they wait while the store may be an old copy."""
        await self._takeover.until_store_is_trusted()
        await race(
            self.condition.check_host(),
            host_trials.try_refusals(self.engine, self._mirror, self.origin.host, self._assembler),
            host_trials.drop_leftovers(self.engine, self.origin.host),
        )

    async def _run_pool(self) -> None:
        await self._takeover.until_known_to_be_no_backup()
        await self.pool.run()

    async def _may_land(self, changes: Sequence[Change]) -> bool:
        return not self.bridge or await self.bridge.clearance.may_land(changes)

    def _act(self, records: Sequence[Record], due: Sequence[effects.Effect]) -> None:
        """The engine calls this once the records are stored. Each effect goes to the part that does it."""
        if records and stir():
            self._lander.read_main()
        self._metrics.count(self.engine.state, records)
        self._restore_notes.add(self._identity.owner.gate, self.engine.state, records)
        if self.origin.takes_pushes and self._takeover.branch in ANSWERING:
            self._restore_notes.last_seen.note(
                self._identity.owner.gate, self.engine.state, self.engine.mark.index
            )
        self._follow_jobs()
        self._outbox.observe(records)
        self.late_requests.observe(records, self.engine.mark.index)
        self._webhooks.observe(records)
        self._returns.observe(records)
        self._forecast.observe(self.engine.now())
        if any(isinstance(record, Drained) for record in records):
            self.pool.set_drained(set(self.engine.state.drained))
        if any(isinstance(record, Paused) and record.start for record in records):
            # It is called off later, since `due` may hold that landing's push.
            asyncio.get_running_loop().call_soon(self._lander.call_off_landing, "a planned pause began")
        for effect in due:
            match effect:
                case effects.Release():
                    self.pool.release(effect.build)
                case effects.Assemble():
                    self._assembler.assemble(effect.candidate)
                case effects.Scope():
                    self._job_choice.ask(effect)
                case effects.Dispatch():
                    (self._sides.add if effect.side_build else self._dispatcher.dispatch)(effect)
                case effects.PrepareSide():
                    self._sides.add(effect)
                case effects.Push():
                    self._lander.push(effect.landing)
                case effects.ListLanded():
                    self._assembler.probes.list_landed(effect.change)
                case effects.ReadMain():
                    self._lander.read_main()
                case effects.AskForge():
                    self._for_the_forge.put_nowait(effect)
                case _:
                    assert_never(effect)

    async def _ask_forge(self) -> None:
        while True:
            asked = await self._for_the_forge.get()
            change = self.engine.state.changes.get(asked.change)
            if not (self.bridge and change and change.state == "queued"):
                continue
            if await self.bridge.clearance.withdraw_if_merged(change):
                self.engine.submit(Gate.forge_asked, asked.build)
            else:
                self._for_the_forge.put_nowait(asked)

    async def _report_content_outages(self) -> None:
        reported = None
        while True:
            await rest(CONTENT_CHECK_SECONDS)
            if (outage := self.publisher.supplier.blame.outage) != reported:
                self.engine.submit(Gate.content_outage_seen, reported := outage)
