"""The simulator's workers. A build gets all its workers or none, and each shard ends as `Truth` says."""

import heapq
from dataclasses import dataclass, field

from tollgate.core.effects import Dispatch
from tollgate.core.model import Seat, ShardResult, Symptom
from tollgate.lab.sim_git import ModelGit
from tollgate.lab.truth import Truth
from tollgate.lab.workload import Sickness

MACHINES, WORKERS_PER_MACHINE = 30, 10


@dataclass(slots=True)
class Run:
    order: Dispatch
    seats: dict[int, Seat]
    started: float
    # How each shard will end, if it is left to.
    results: dict[int, ShardResult]
    symptoms: list[Symptom]
    # The shards that still hold their worker, and the outcomes of those that ran to their end.
    holding: set[int]
    outcomes: list[str] = field(default_factory=list)


class ModelPool:
    def __init__(self, truth: Truth, git: ModelGit, timeout: float) -> None:
        self._truth, self._git, self._timeout = truth, git, timeout
        self.sick: dict[str, list[Sickness]] = {}
        self._defects = [(git.bit(owned.owner), owned) for owned in truth.defects]
        header = truth.header
        machines = max(min(MACHINES, header.workers), header.workers // WORKERS_PER_MACHINE)
        self.seats = [Seat(f"w{number}", f"m{number % machines}") for number in range(header.workers)]
        self._free: dict[str, list[Seat]] = {seat.machine: [] for seat in self.seats}
        for seat in self.seats:
            self._free[seat.machine].append(seat)
        self._machines, self._turn = list(self._free), 0
        self._idle = header.workers
        self.down: set[Seat] = set()
        self._waiting: dict[int, Dispatch] = {}
        self._order: list[tuple[int, int]] = []
        self.runs: dict[int, Run] = {}
        self.running: dict[int, Run] = {}
        self.worker_seconds = 0.0

    @property
    def size(self) -> tuple[int, int]:
        """The live workers, and their machines."""
        live = [seat for seat in self.seats if seat not in self.down]
        return len(live), len({seat.machine for seat in live})

    @property
    def busy(self) -> int:
        return len(self.seats) - len(self.down) - self._idle

    def submit(self, order: Dispatch) -> None:
        if order.build not in self.runs and order.build not in self._waiting:
            self._waiting[order.build] = order
            heapq.heappush(self._order, (order.priority, order.build))

    def place(self, now: float) -> list[Run]:
        """Starts the waiting builds for which there is room."""
        started = []
        while self._order:
            order = self._waiting.get(self._order[0][1])
            if order and order.shards > self._idle:
                break
            heapq.heappop(self._order)
            if order:
                del self._waiting[order.build]
                started.append(self._start(order, now))
        return started

    def _start(self, order: Dispatch, now: float) -> Run:
        seats: list[Seat] = []
        # Each build goes to the next machine, so that neighbours in the chain are not lost together.
        while len(seats) < order.shards:
            self._turn = (self._turn + 1) % len(self._machines)
            free = self._free[self._machines[self._turn]]
            while free and len(seats) < order.shards:
                seats.append(free.pop())
        self._idle -= order.shards
        tree = self._git.trees[order.tree]
        firing = [owned for bit, owned in self._defects if tree.commits & bit and owned.fires_in(tree)]
        seat_of = dict(zip(order.only or range(order.shards), seats, strict=True))
        sickness = {shard: self.sick.get(seat.machine, ()) for shard, seat in seat_of.items()}
        every = self._truth.build_fates(firing, order.tree, order.attempt, now, sickness)
        fates = [(shard, every[shard]) for shard in seat_of]
        symptoms = [Symptom(shard, at, test) for shard, fate in fates for at, test in fate.named]
        results = {
            shard: ShardResult(
                shard=shard,
                worker=seat_of[shard].worker,
                tree=order.tree,
                outcome="timeout" if fate.seconds > self._timeout else "passed" if fate.passed else "failed",
                seconds=min(fate.seconds, self._timeout),
                test=fate.test if fate.seconds <= self._timeout or fate.named else None,
            )
            for shard, fate in fates
        }
        run = Run(order, seat_of, now, results, symptoms, set(seat_of))
        self.runs[order.build] = self.running[order.build] = run
        return run

    def finish(self, run: Run, shard: int, now: float) -> bool:
        """False if that shard was stopped before its end."""
        if shard not in run.holding:
            return False
        run.outcomes.append(run.results[shard].outcome)
        self._vacate(run, shard, now)
        return True

    def release(self, build: int, now: float) -> None:
        self._waiting.pop(build, None)
        if run := self.running.get(build):
            for shard in sorted(run.holding):
                self._vacate(run, shard, now)

    def _vacate(self, run: Run, shard: int, now: float) -> None:
        run.holding.remove(shard)
        self.worker_seconds += now - run.started
        self._free[run.seats[shard].machine].append(run.seats[shard])
        self._idle += 1
        if not run.holding:
            del self.running[run.order.build]

    def take_down(self, seats: set[Seat], now: float) -> list[tuple[int, str]]:
        """Returns each build that is lost, and the machine that went away under it."""
        lost = []
        for build, run in list(self.running.items()):
            if struck := [run.seats[shard] for shard in sorted(run.holding) if run.seats[shard] in seats]:
                lost.append((build, struck[0].machine))
                self.release(build, now)
        for machine, free in self._free.items():
            self._free[machine] = [seat for seat in free if seat not in seats]
        self.down |= seats
        self._idle -= len(seats)
        return lost

    def bring_back(self, seats: set[Seat]) -> None:
        for seat in self.seats:
            if seat in seats:
                self._free[seat.machine].append(seat)
        self.down -= seats
        self._idle += len(seats)
