"""Plays a workload on the production gate and policy, in virtual time.

Git, the workers and the faults are models. Merges, pushes and messages take no time, but for `Delays`.
"""

import heapq
import itertools
import math
import random
from collections import Counter, deque
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import NamedTuple

import msgspec

from tollgate.config import Config, Job, Queue, Repo
from tollgate.core import records as r
from tollgate.core.effects import Assemble, Dispatch, Effect, Push, ReadMain, Release
from tollgate.core.gate import Gate
from tollgate.core.main_health import likely_fix
from tollgate.core.model import Approval, Candidate, Landing, Seat, Symptom
from tollgate.core.requests import LandingUnderWay
from tollgate.core.state import State
from tollgate.lab.report import Report, make_report
from tollgate.lab.sim_git import ModelGit
from tollgate.lab.sim_pool import ModelPool, Run
from tollgate.lab.sim_referee import Referee
from tollgate.lab.truth import Truth
from tollgate.lab.workload import Approve, Event, Fault, OutsidePush, Sickness, Withdraw, Workload, file_path
from tollgate.policy.base import MakePolicy
from tollgate.policy.registry import POLICIES

REPLICAS = 3
RECORDS_BETWEEN_ARCHIVES, CHANGES_PER_ARCHIVE = 10_000, 500
# A run is given up after so many run lengths with no event and no verdict.
PATIENCE_RUNS = 100

Action = Callable[[], None]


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


def sim_config(workload: Workload, queue: Queue | None = None, *, squash: bool = False) -> Config:
    return Config(
        repo=Repo(url="simulated", merge_method="squash" if squash else "merge"),
        jobs=(Job(command="simulated", shards=workload.header.shards),),
        queue=queue or Queue(),
    )


class Simulation:
    def __init__(
        self,
        workload: Workload,
        config: Config,
        make_policy: MakePolicy | None = None,
        delays: Delays | None = None,
    ) -> None:
        self.workload, self.config, self._delays = workload, config, delays or Delays()
        self._make_policy = make_policy or POLICIES[config.queue.policy]
        self.git = ModelGit(workload)
        self.pool = ModelPool(Truth(workload), self.git, config.jobs[0].timeout_seconds)
        carry = 1 if config.repo.merge_method == "squash" else config.queue.max_carry
        self.referee = Referee(self.git, self.pool, carry)
        self.now = 0.0
        # The gate's id for each of the workload's names, and the reverse.
        self.ids: dict[str, int] = {}
        self.names: dict[int, str] = {}
        self.builds_lost = 0
        self.failovers = 0
        self.merges = 0
        # The candidates that wait to be merged, for the chain and for scouts. The first is under way.
        self._lanes: tuple[deque[int], deque[int]] = (deque(), deque())
        # Called with each record as it is stored.
        self.on_record: Callable[[r.Record], None] = lambda record: None
        self._agenda: list[tuple[float, int, Action]] = []
        self._serial = itertools.count()
        self._random = random.Random(workload.header.seed)
        self._wake_at, self._rest_until = math.inf, 0.0
        self._progress_at = max((event.at for event in workload.events), default=0.0)
        self._archived_at = 0
        # How many processes of each kind are down, and what waits for the gate or the origin to be back.
        self._down: Counter[str] = Counter()
        self._for_gate: list[Action] = []
        self._for_origin: list[Action] = []
        self._elect(State())
        for event in workload.events:
            self._at(self._heard_at(event), partial(self._play, event))

    def run(self, until: float = math.inf) -> Report:
        patience = PATIENCE_RUNS * self.workload.header.run_seconds
        while (due := min(self._agenda[0][0] if self._agenda else math.inf, self._step_at)) < math.inf:
            if due > min(until, self._progress_at + patience):
                break
            self.now = max(self.now, due)
            while self._agenda and self._agenda[0][0] <= self.now:
                heapq.heappop(self._agenda)[2]()
            if self._step_at <= self.now:
                self._wake_at, self._rest_until = math.inf, self.now + self._delays.step
                if self._gate_is_up:
                    self._step()
        return make_report(
            self.workload,
            self.config.queue.policy,
            self.referee.endings,
            worker_seconds=self.pool.worker_seconds,
            violations=len(self.referee.violations),
            workers_leaked=0 if self.referee.queue else self.pool.busy,
            builds_lost=self.builds_lost,
            failover_seconds=self._delays.failover if self.failovers else 0.0,
        )

    @property
    def _step_at(self) -> float:
        return max(self._wake_at, self._rest_until)

    def _at(self, time: float, action: Action) -> None:
        heapq.heappush(self._agenda, (time, next(self._serial), action))

    def _tell(self, action: Action) -> None:
        """Runs it now, or as soon as there is a leader."""
        if self._gate_is_up:
            action()
            self._wake_at = self.now
        else:
            self._for_gate.append(action)

    @property
    def _gate_is_up(self) -> bool:
        down = self._down
        return not down["election"] and down["coordinator"] < REPLICAS and down["store"] <= REPLICAS // 2

    def _elect(self, state: State) -> None:
        self.gate = Gate(self.config, state, self._make_policy, self.now, state.epoch + 1, "simulated")
        self._report_pool()
        self._read_main()
        self._wake_at = self.now

    # The gate's effects.

    def _step(self) -> None:
        gate = self.gate
        if (fix := likely_fix(gate.state)) and fix is not gate.state.head and not gate.state.landing:
            gate.requests.promote(self.now, fix)
        ready = gate.step(self.now)
        if ready.policy_error:
            raise ready.policy_error
        for record in ready.records:
            self._note(record)
        for effect in ready.effects:
            self._carry_out(effect)
        started = self.pool.place(self.now)
        for run in started:
            gate.build_started(self.now, run.order.build, tuple(run.seats.values()))
            for result in run.results.values():
                checkout = self._delays.checkout * self._random.expovariate(1)
                for symptom in run.symptoms:
                    if symptom.shard == result.shard:
                        self._at(self.now + checkout + symptom.seconds, partial(self._show, run, symptom))
                self._at(self.now + checkout + result.seconds, partial(self._end_shard, run, result.shard))
        if started or any(not isinstance(effect, Release | Dispatch) for effect in ready.effects):
            self._wake_at = self.now
        elif ready.wake_at is not None:
            self._wake_at = ready.wake_at
        if self._wake_at > self.now and gate.state.index - self._archived_at > RECORDS_BETWEEN_ARCHIVES:
            self._archived_at = gate.state.index
            gate.archived(gate.archivable(CHANGES_PER_ARCHIVE))

    def _note(self, record: r.Record) -> None:
        self.on_record(record)
        if isinstance(record, r.Rejected):
            reason = self.gate.state.changes[record.change].reason
            self.referee.rejected(self.names[record.change], record.build, reason, self.now)
        elif isinstance(record, r.Promoted):
            self.referee.promoted([self.names[id] for id in record.changes])
        if isinstance(record, r.Rejected | r.Landed):
            self._progress_at = max(self._progress_at, self.now)

    def _carry_out(self, effect: Effect) -> None:
        match effect:
            case Assemble():
                self._assemble(effect.candidate)
            case Dispatch():
                self.pool.submit(effect)
            case Release():
                self.pool.release(effect.build, self.now)
            case Push() if self._delays.push:
                self._at(
                    self.now + self._delays.push, partial(self._tell, partial(self._push, effect.landing))
                )
            case Push():
                self._push(effect.landing)
            case ReadMain() if self._delays.read:
                self._at(self.now + self._delays.read, partial(self._tell, self._read_main))
            case ReadMain():
                self._read_main()

    def _assemble(self, id: int) -> None:
        state = self.gate.state
        lane = self._lanes[all(build.kind == "scout" for build in state.builds_of(state.candidates[id]))]
        lane.append(id)
        if len(lane) == 1:
            self._begin_merging(lane)

    def _begin_merging(self, lane: deque[int]) -> None:
        seconds = len(self._unmerged(lane[0])) * self._delays.merge
        self._at(self.now + seconds, partial(self._tell, partial(self._finish_merging, lane)))

    def _finish_merging(self, lane: deque[int]) -> None:
        self._merge(self._unmerged(lane.popleft()))
        if lane:
            self._begin_merging(lane)

    def _unmerged(self, id: int) -> list[Candidate]:
        """The merges that this candidate needs, in order. None once its builds have all ended."""
        state, path = self.gate.state, []
        candidate = state.candidates.get(id)
        if candidate and candidate.builds and not any(build.live for build in state.builds_of(candidate)):
            return []
        while candidate and candidate.tree is None:
            path.append(candidate)
            candidate = state.candidates.get(candidate.parent or 0)
        return path[::-1]

    def _merge(self, path: list[Candidate]) -> None:
        for candidate in path:
            parent = self.gate.state.candidates.get(candidate.parent or 0)
            if candidate.broken or parent is None or parent.tree is None:
                return
            self.merges += 1
            tree, name = self.git.trees[parent.tree], self.names[candidate.change or 0]
            if paths := self.git.conflicts(tree, name):
                self.gate.conflicted(self.now, candidate.id, paths)
            else:
                self.gate.assembled(self.now, candidate.id, self.git.merge(tree, name).hash)

    def _push(self, landing: Landing) -> None:
        if self._down["git"] or landing.base != self.git.main:
            self.gate.not_landed(self.now, "the origin is down, or main has moved")
            self._read_main()
            return
        land = self.referee.land
        commits = [land(step, [self.names[id] for id in step.changes], self.now) for step in landing.steps]
        self.gate.landed(self.now, commits)

    def _read_main(self) -> None:
        if self._down["git"]:
            self.gate.origin_failed("it is down")
        elif self.gate.state.landing:
            self._at(self.now + self._delays.push, partial(self._tell, self._read_main))
        else:
            self.gate.main_read(self.now, self.git.main, self.git.main_tree.hash)
            self._rest_until = self.now

    def _report_pool(self) -> None:
        self.gate.pool_changed(*self.pool.size)

    def _show(self, run: Run, symptom: Symptom) -> None:
        if symptom.shard in run.holding:
            self._tell(lambda: self.gate.symptom_seen(self.now, run.order.build, symptom))

    def _end_shard(self, run: Run, shard: int) -> None:
        if self.pool.finish(run, shard, self.now):
            self._tell(lambda: self.gate.shard_ended(self.now, run.order.build, run.results[shard]))

    # The workload's events.

    def _heard_at(self, event: Event) -> float:
        push = self._delays.push
        batched = push and isinstance(event, Approve | Withdraw)
        return (event.at // push + 2) * push if batched else event.at

    def _play(self, event: Event) -> None:
        match event:
            case Fault():
                self._strike(event)
            case Approve() | Withdraw() | OutsidePush() if self._down["git"]:
                self._for_origin.append(partial(self._play, event))
            case Approve():
                self._tell(partial(self._approve, event))
            case Withdraw():
                self._tell(partial(self._withdraw, event.id))
            case OutsidePush():
                self.git.advance(self.git.merge(self.git.main_tree, event.id))
                self._tell(self._read_main)

    def _approve(self, event: Approve) -> None:
        id = self.ids[event.id] = self.gate.state.next_change
        self.names[id] = event.id
        approval = Approval(
            id=id,
            commit=event.id,
            key=event.id,
            author=event.author,
            covers=(event.id,),
            paths=tuple(file_path(component, file) for component, file, _ in event.edits),
            after=self.ids[event.after] if event.after and event.after not in self.git.main_tree else None,
        )
        self.gate.requests.approve(self.now, approval)
        self.referee.queue.append(event.id)

    def _withdraw(self, name: str) -> None:
        change = self.gate.state.changes.get(self.ids[name])
        if change and change.state == "queued":
            with suppress(LandingUnderWay):
                self.gate.requests.withdraw(self.now, change)
                self.referee.withdrawn(name, self.now)

    # Faults. Every kind is an absence here. A cell's workers keep their jobs, so its loss costs nothing.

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
            case "machine" if fault.sickness:
                self._sicken(fault, fault.sickness, back_at)
            case "machine" | "worker":
                self._lose_workers(fault, back_at)

    def _take_down(self, kind: str, count: int, back_at: float) -> None:
        self._down[kind] += count
        self._at(back_at, partial(self._bring_back, kind, count))

    def _bring_back(self, kind: str, count: int) -> None:
        was_up = self._gate_is_up
        self._down[kind] -= count
        actions: list[Action] = []
        if self._gate_is_up and not was_up:
            # Through its stored form, so that nothing else can survive.
            self._elect(msgspec.json.decode(msgspec.json.encode(self.gate.state), type=State))
            actions, self._for_gate = self._for_gate, []
        if kind == "git" and not self._down["git"]:
            actions, self._for_origin = [partial(self._tell, self._read_main), *self._for_origin], []
        for action in actions:
            action()

    def _sicken(self, fault: Fault, sickness: Sickness, back_at: float) -> None:
        machines = sorted({seat.machine for seat in self.pool.seats})
        for machine in self._random.sample(machines, fault.victims(len(machines))):
            ills = self.pool.sick.setdefault(machine, [])
            ills.append(sickness)
            self._at(back_at, partial(ills.remove, sickness))

    def _lose_workers(self, fault: Fault, back_at: float) -> None:
        def unit(seat: Seat) -> str:
            return seat.machine if fault.target == "machine" else seat.worker

        live = [seat for seat in self.pool.seats if seat not in self.pool.down]
        units = sorted(set(map(unit, live)))
        victims = set(self._random.sample(units, fault.victims(len(units))))
        seats = {seat for seat in live if unit(seat) in victims}
        for build, machine in self.pool.take_down(seats, self.now):
            self.builds_lost += 1
            self._tell(partial(self._report_loss, build, machine))
        self._tell(self._report_pool)
        self._at(back_at, partial(self.pool.bring_back, seats))
        self._at(back_at, partial(self._tell, self._report_pool))

    def _report_loss(self, build: int, machine: str) -> None:
        self.gate.build_lost(self.now, build, "its worker went away", machine)
