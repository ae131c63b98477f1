"""Plays a workload on a world, in virtual time. Nothing but jobs takes time, except for `Delays`."""

import gc
import heapq
import itertools
import math
from collections import Counter, deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import replace
from functools import partial
from typing import NamedTuple

from structlog.testing import capture_logs
from threadpoolctl import ThreadpoolController  # type: ignore[import-untyped]

from tollgate.base.config import ChangeClass, Config, Job, Queue, Repo
from tollgate.core import records as r
from tollgate.core.gate import Gate
from tollgate.core.health.main_watch import likely_fix, search_rest_seconds
from tollgate.core.model import Membership
from tollgate.core.policy import MakePolicy
from tollgate.core.requests import LandingUnderWay
from tollgate.lab.sim.attempts import Breach
from tollgate.lab.sim.door import CapReferee, Door
from tollgate.lab.sim.front_referee import FrontReferee
from tollgate.lab.sim.jobs import Suite, WorkloadJobs
from tollgate.lab.sim.workload_origin import WorkloadOrigin
from tollgate.lab.sim.world import World
from tollgate.lab.workloads.report import Ending, Report, make_report
from tollgate.lab.workloads.truth import Truth
from tollgate.lab.workloads.workload import (
    Approve,
    Event,
    Fault,
    FlakeRate,
    FlakyTest,
    OutsidePush,
    Quarantine,
    Withdraw,
    Workload,
    file_path,
)
from tollgate.policy.registry import POLICIES

REPLICAS = 3
RECORDS_BETWEEN_ARCHIVES, CHANGES_PER_ARCHIVE = 10_000, 500
# A run is given up after so many run lengths with no event and no verdict. A timeout counts as one.
PATIENCE_RUNS = 100
# A small pool has smaller machines, so that there are still this many.
WORKERS_PER_MACHINE, FEWEST_MACHINES = 10, 30
# The policy's arrays are small, so more threads would only spin.
_THREADS = ThreadpoolController()

_NOTED = {r.Approved, r.BuildEnded, r.LandingIntended, r.Landed, r.Rejected, r.Withdrawn, r.Overturned}

Action = Callable[[], object]


class Delays(NamedTuple):
    """In the workload's seconds. A cluster that plays it 60 times as fast has delays 60 times as long."""

    failover: float = 3.0
    # For each merge. The chain's are made one at a time, and so are the scouts'.
    merge: float = 0.0
    # The mean time from a shard's placement to the start of its job.
    checkout: float = 0.0
    # For a push to the origin. Approvals that come during one are acknowledged together, after the next.
    push: float = 0.0
    # The least time from one of the gate's steps to the next.
    step: float = 0.0
    # To read main from the origin, which every failing verdict waits for.
    read: float = 0.0


def sim_config(
    workload: Workload,
    queue: Queue | None = None,
    *,
    squash: bool = False,
    runs_all_tests: bool = False,
    selects_tests: bool = False,
    rerun_lost_shards: bool = False,
    max_queued: int | None = None,
) -> Config:
    """With `max_queued`, each token that the workload names is a class with that cap."""
    tokens = sorted({each.by for each in workload.approvals if each.by})
    classes = [ChangeClass(name=by, max_queued=max_queued, approvers=(by,)) for by in tokens if max_queued]
    return Config(
        repo=Repo(url="simulated", merge_method="squash" if squash else "merge"),
        jobs=(
            Job(
                command="simulated",
                shards=workload.header.shards,
                timeout_seconds=workload.header.timeout_seconds,
                runs_all_tests=runs_all_tests,
                selects_tests=selects_tests,
                rerun_lost_shards=rerun_lost_shards,
                runs_named_tests=bool(workload.header.rerun_minutes) or None,
            ),
        ),
        queue=queue or Queue(),
        classes=tuple(classes),
    )


@contextmanager
def _no_collections() -> Iterator[None]:
    """A run makes next to no cycles, so the collector would only go through what stays alive."""
    usual = gc.get_threshold()
    gc.set_threshold(0)
    try:
        yield
    finally:
        gc.set_threshold(*usual)


class Simulation:
    def __init__(
        self,
        workload: Workload,
        config: Config,
        make_policy: MakePolicy | None = None,
        delays: Delays | None = None,
        suite: Suite | None = None,
    ) -> None:
        self.workload, self.config, self._delays = workload, config, delays or Delays()
        self.truth = Truth(workload)
        self.origin = WorkloadOrigin(workload, self.truth)
        suite = suite or Suite()
        self.origin.selective = suite.selective
        workers = workload.header.workers
        machines = max(min(workers, FEWEST_MACHINES), workers // WORKERS_PER_MACHINE)
        self.world = World(
            config, make_policy or POLICIES[config.queue.policy], self.origin, workers, machines
        )
        self.world.on_record = self._note
        self.world.referee.front = FrontReferee(workload.header.run_seconds)
        self.jobs = WorkloadJobs(
            self.world, workload, self.truth, self.origin, self._at, self._delays.checkout, suite
        )
        # Called with each record as it is stored.
        self.on_record: Callable[[r.Record], None] = lambda record: None
        # The gate's id for each of the workload's names, and the reverse.
        self.ids: dict[str, int] = {}
        self.names: dict[int, str] = {}
        # Each change's first ending counts, and these are those of the changes that returned in its place.
        self.endings: dict[str, Ending] = {}
        self.second_endings: dict[str, Ending] = {}
        # The run stops at the first breach of a promise.
        self.violations: list[str] = []
        self.builds_lost = self.failovers = self.merges = 0
        self._agenda: list[tuple[float, int, Action]] = []
        self._serial = itertools.count()
        self._progress_at = max((event.at for event in workload.events), default=0.0)
        self._longest_run = workload.header.run_seconds
        self._archived_at = 0
        self._landing: r.LandingIntended | None = None
        # How many processes of each kind are down, and the events that wait for the gate or the origin.
        self._down: Counter[str] = Counter()
        self._gate_is_up = True
        self._waiting: list[Event] = []
        self._wake_at = self._rest_until = self._admin_due = 0.0
        self.door, self._caps = Door(self.world, config.classes, self._enter), CapReferee(config.classes)
        self._begin_term()
        for event in workload.events:
            if not isinstance(event, FlakeRate | FlakyTest):
                self._at(self._heard_at(event), partial(self._play, event))

    @property
    def now(self) -> float:
        return self.world.time

    @property
    def gate(self) -> Gate:
        return self.world.gate

    def run(self, until: float = math.inf) -> Report:
        # The scheduler logs each quarantine.
        with capture_logs(), _no_collections(), _THREADS.limit(limits=1):
            try:
                self._run(until)
            except Breach as breach:
                self.violations.append(str(breach))
            return self._report()

    def _report(self) -> Report:
        world = self.world
        return make_report(
            self.workload,
            self.config.queue.policy,
            self.endings,
            worker_seconds=world.workers.worker_seconds,
            violations=len(self.violations),
            workers_leaked=0 if world.state.queue else world.leaked_workers,
            builds_lost=self.builds_lost,
            failover_seconds=self._delays.failover if self.failovers else 0.0,
        )

    def _run(self, until: float) -> None:
        world, agenda = self.world, self._agenda
        while not self.violations:
            due = min(agenda[0][0] if agenda else math.inf, max(self._wake_at, self._rest_until))
            if due > min(until, self._progress_at + PATIENCE_RUNS * self._longest_run):
                return
            if due > world.time:
                elapsed, world.time = due - world.time, due
                index = world.state.index
                if self._gate_is_up:
                    world.leader.tick(elapsed)
                if world.state.index > index:
                    self._wake_at = due
            while agenda and agenda[0][0] <= world.time:
                heapq.heappop(agenda)[2]()
            if not self._gate_is_up:
                self._wake_at = math.inf
                continue
            if world.serve_pool():
                self._wake_at = world.time
            if max(self._wake_at, self._rest_until) <= world.time:
                self._step()

    def _at(self, time: float, action: Action) -> None:
        heapq.heappush(self._agenda, (time, next(self._serial), action))

    def _later(self, seconds: float, action: Action) -> None:
        """Something that the present leader will finish, unless its term ends first."""
        leader = self.world.leader

        def finish() -> None:
            if self._gate_is_up and self.world.leader is leader:
                self._wake_at = self.now
                action()

        self._at(self.now + seconds, finish)

    # The leader's work.

    def _begin_term(self) -> None:
        # The candidates that wait to be merged, for the chain and for scouts. The first is under way.
        self._lanes: tuple[deque[int], deque[int]] = (deque(), deque())
        self._origin_is_busy = False
        self._wake_at = self._rest_until = self.now
        self.world.hear_workers()
        self.world.report_pool()
        self.jobs.watch_leases()
        self._catch_up_with_origin()

    def _step(self) -> None:
        world = self.world
        state, leader = world.state, world.leader
        if self.now >= self._admin_due:
            self._admin_due = self.now + search_rest_seconds(state)
            if (fix := likely_fix(state)) and fix is not state.head and not state.landing:
                world.gate.requests.promote(self.now, fix)
        world.step()
        self._rest_until = self.now + self._delays.step
        self._wake_at = math.inf if leader.wake_at is None else leader.wake_at
        for id in leader.merges:
            self._assemble(id)
        leader.merges.clear()
        if not self._origin_is_busy and (leader.push or (leader.wants_main and not self.origin.down)):
            self._origin_is_busy = True
            self._later(self._delays.push if leader.push else self._delays.read, self._finish_with_origin)
        if self._wake_at > self.now and state.index - self._archived_at > RECORDS_BETWEEN_ARCHIVES:
            self._archived_at = state.index
            world.archive_ended(CHANGES_PER_ARCHIVE)
            world.trim_log()
        if world.serve_pool() | world.return_changes():
            self._wake_at = self.now
        if self.door.waiting and not self.origin.down and self.origin.main == state.main and self.door.call():
            self._wake_at = self.now

    def _assemble(self, id: int) -> None:
        state = self.world.state
        lane = self._lanes[{build.kind for build in state.builds_of(state.candidates[id])} == {"scout"}]
        lane.append(id)
        if len(lane) == 1:
            self._begin_merging(lane)

    def _begin_merging(self, lane: deque[int]) -> None:
        merges = len(self.world.unmerged(lane[0])) if self._delays.merge and self._is_wanted(lane[0]) else 0
        self._later(merges * self._delays.merge, partial(self._finish_merging, lane))

    def _finish_merging(self, lane: deque[int]) -> None:
        if self._is_wanted(id := lane.popleft()):
            self.merges += self.world.merge(id)
        if lane:
            self._begin_merging(lane)

    def _is_wanted(self, id: int) -> bool:
        """A candidate is not merged once its builds have all ended."""
        state = self.world.state
        candidate = state.candidates.get(id)
        return candidate is not None and (
            not candidate.builds or any(build.live for build in state.builds_of(candidate))
        )

    def _finish_with_origin(self) -> None:
        world, self._origin_is_busy = self.world, False
        if world.leader.push:
            world.push(world.leader)
            world.learn_outcome()
        else:
            self._catch_up_with_origin()

    def _catch_up_with_origin(self) -> None:
        """Learns what became of a push and where main is, then takes the requests that waited for that."""
        world = self.world
        if world.leader.answer:
            world.learn_outcome()
        waiting, self._waiting = self._waiting, []
        # No push may come between a reading of main and the step that relies on it.
        for push in (each for each in waiting if isinstance(each, OutsidePush)):
            self._play(push)
        world.read_main()
        self._wake_at = self._rest_until = self.now
        for request in (each for each in waiting if not isinstance(each, OutsidePush)):
            self._play(request)

    def _note(self, record: r.Record) -> None:
        self.on_record(record)
        if type(record) not in _NOTED:
            return
        if isinstance(record, r.Approved):
            self._caps.approved(record)
        match record:
            case r.BuildEnded(state="lost"):
                self.builds_lost += 1
            case r.BuildEnded(reason="timeout") if self.world.state.health != "red":
                self._longest_run = max(self._longest_run, self.world.referee.builds[record.build].seconds)
            case r.LandingIntended():
                self._landing = record
            case r.Landed() if self._landing:
                for step, commit in zip(self._landing.landing.steps, record.commits, strict=True):
                    for id in step.changes:
                        self._end(id, Ending(state="merged", at=self.now, merged_as=commit))
            case r.Rejected():
                tree = self.origin.content(record.main).plus(self.origin.ancestry(self.names[record.change]))
                reason, markers = self.world.change(record.change).reason, self.origin.markers(tree)
                self._end(
                    record.change, Ending(state="failed", at=self.now, reason=reason, deciding_tree=markers)
                )
            case r.Overturned(passes=[_, *_]):
                self._note_overturn(record.change)
            case r.Approved() if failed := record.approval.retry_of:
                self.names[record.approval.id] = name = self.names[failed]
                self.ids[name] = record.approval.id
                if record.overturns:
                    self._note_overturn(failed)
            case r.Withdrawn():
                self._end(record.change, Ending(state="withdrawn", at=self.now))

    def _note_overturn(self, id: int) -> None:
        name = self.names[id]
        self.endings[name] = replace(self.endings[name], is_overturned=True)

    def _end(self, id: int, ending: Ending) -> None:
        self._caps.ended(id)
        name = self.names[id]
        (self.second_endings if name in self.endings else self.endings)[name] = ending
        self._progress_at = max(self._progress_at, self.now)

    # The workload's events.

    def _heard_at(self, event: Event) -> float:
        push = self._delays.push
        batched = push and isinstance(event, Approve | Withdraw)
        return (event.at // push + 2) * push if batched else event.at

    def _play(self, event: Event) -> None:
        world = self.world
        match event:
            case Fault():
                self._strike(event)
            case OutsidePush() if not self.origin.down:
                self.origin.push_from_outside(event.id)
                world.leader.wants_main = True
            case _ if self.origin.down or not self._gate_is_up or self.origin.main != world.state.main:
                self._waiting.append(event)
            case Approve() if event.after and event.after not in self.ids and event.after in self.endings:
                # Its parent was given up while it waited.
                self.endings[event.id] = Ending(state="withdrawn", at=self.now)
            case Approve():
                self.door.arrive(event)
            case Quarantine():
                world.quarantine(event.test, file_path(*event.file), event.seconds)
            case Withdraw() if event.id not in self.ids:
                never_sent = self.door.give_up(event.id)
                self.endings |= dict.fromkeys(never_sent, Ending(state="withdrawn", at=self.now))
            case Withdraw() if world.change(self.ids[event.id]).state == "queued":
                with suppress(LandingUnderWay):
                    world.withdraw(self.ids[event.id])
        self._wake_at = self.now

    def _enter(self, event: Approve, member: Membership | None) -> None:
        paths = tuple(file_path(component, file) for component, file, _ in event.edits)
        after = self.ids[event.after] if event.after else None
        id = self.world.approve(event.id, event.id, after, paths, event.author, member=member).id
        self.ids[event.id], self.names[id] = id, event.id

    # Every fault of the gate's own processes is an absence. A cell's workers keep their jobs, so its loss
    # costs nothing.

    def _strike(self, fault: Fault) -> None:
        back_at = math.inf if fault.seconds is None else self.now + fault.seconds
        match fault.target:
            case "leader":
                self.failovers += 1
                self._take_down("election", 1, self.now + self._delays.failover)
                self._take_down("coordinator", 1, back_at)
            case "standby":
                self._take_down("coordinator", fault.victims(REPLICAS - 1), back_at)
            case "store":
                self._take_down("store", fault.victims(REPLICAS), back_at)
            case "git":
                self._take_down("git", 1, back_at)
            case "machine" | "worker" if not fault.sickness:
                self.jobs.strike(fault, back_at)

    def _take_down(self, kind: str, count: int, back_at: float) -> None:
        self._count_down(kind, count)
        self._at(back_at, partial(self._count_down, kind, -count))

    def _count_down(self, kind: str, count: int) -> None:
        world, down, was_up = self.world, self._down, self._gate_is_up
        down[kind] += count
        self.origin.down = bool(down["git"])
        self._gate_is_up = (
            not down["election"] and down["coordinator"] < REPLICAS and down["store"] <= REPLICAS // 2
        )
        if was_up and not self._gate_is_up:
            # Every request so far was acknowledged, so it is stored.
            world.step()
            world.save_snapshot()
        elif self._gate_is_up and not was_up:
            world.elect()
            self._begin_term()
        elif self._gate_is_up and kind == "git":
            self._catch_up_with_origin()
