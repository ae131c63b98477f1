"""Which workers and machines exist, where they are attached, and which are free.

The counts are kept as things change, so that placing a build never scans the workers.
"""

from collections import OrderedDict
from collections.abc import Iterable, Iterator, Set
from dataclasses import dataclass, field

from msgspec import Struct

from tollgate.pool.machine_status import MachineStatus, Sickness
from tollgate.protocol.messages import Report

# A machine that keeps crashing must not come back with a clean record each time.
VACANT_MACHINE_KEPT_SECONDS = 3600.0


class MachineSummary(Struct, frozen=True, kw_only=True):
    name: str
    # None while none of its workers is attached.
    cell: str | None
    workers: int
    busy: int
    drained: bool
    # Why it was taken out of service.
    quarantined: str | None
    # Why it is used only when no other is free.
    slow: str | None = None


@dataclass(slots=True, eq=False)
class Machine:
    name: str
    workers: dict[str, "Worker"] = field(default_factory=dict)
    free: dict[str, "Worker"] = field(default_factory=dict)
    status: MachineStatus = field(default_factory=MachineStatus)
    # Its part in the roster's totals. Both are 0 unless it is in service.
    counted_live: int = 0
    counted_free: int = 0

    @property
    def out_of_service(self) -> bool:
        sickness = self.status.sickness
        return sickness is not None and sickness.out_of_service


@dataclass(slots=True, eq=False)
class Worker:
    name: str
    machine: Machine
    report: Report
    # The cell through which `report` came. None: it is between cells, or dead.
    cell: str | None
    # What other cells say of it. One that was paused tells of the past for a moment.
    hearsay: dict[str, Report] = field(default_factory=dict)
    # A Start is on its way, so `report` is out of date.
    awaited: bool = False
    # Its cell went away under a shard, so no namesake takes its place while it looks for another.
    is_moving: bool = False


class Roster:
    def __init__(self, shards: int) -> None:
        self.workers: dict[str, Worker] = {}
        # With those that lost their last worker a short while ago.
        self.machines: dict[str, Machine] = {}
        self.busy: set[str] = set()
        # Of the machines in service: their workers, the free ones among them, and the machines themselves.
        self.live = 0
        self.free = 0
        self.live_machines = 0
        self._now = 0.0
        self._drained: set[str] = set()
        self._sick: dict[Machine, Sickness] = {}
        # When each machine that has no workers is forgotten, soonest first.
        self._vacant_until: OrderedDict[Machine, float] = OrderedDict()
        self._shards = shards
        # Machines in service by their free workers, up to a build's worth. The longest unused come first.
        self._shelves: list[OrderedDict[str, Machine]] = [OrderedDict() for _ in range(shards + 1)]

    @property
    def busy_in_service(self) -> int:
        """Never more than `live`: a drained or quarantined machine may still be finishing its work."""
        drained = (self.machines[name] for name in self._drained & self.machines.keys())
        out = (machine for machine in {*drained, *self._sick} if not machine.counted_live)
        return len(self.busy) - sum(name in self.busy for machine in out for name in machine.workers)

    @property
    def quarter(self) -> int:
        """Of the machines that have workers, and at least one."""
        return max(1, (len(self.machines) - len(self._vacant_until)) // 4)

    def heard(self, cell: str, report: Report) -> Worker | None:
        """Returns the worker if this is news of it."""
        worker = self.workers.get(report.worker)
        if worker is None:
            return self._enrol(cell, report)
        same_boot = report.boot == worker.report.boot
        is_taken = worker.is_moving or worker.cell not in (None, cell)
        if report.serial < worker.report.serial if same_boot else is_taken:
            if not same_boot:
                worker.hearsay[cell] = report
            return None
        if report.machine != worker.machine.name:
            self.forget(worker)
            return self._enrol(cell, report)
        if worker.hearsay:
            worker.hearsay.pop(cell, None)
        worker.report, worker.cell, worker.awaited, worker.is_moving = report, cell, False, False
        return worker

    def forget(self, worker: Worker) -> None:
        machine = worker.machine
        del self.workers[worker.name], machine.workers[worker.name]
        machine.free.pop(worker.name, None)
        self.busy.discard(worker.name)
        self._recount(machine)
        if not machine.workers:
            self._vacant_until[machine] = self._now + VACANT_MACHINE_KEPT_SECONDS

    def tick(self, now: float) -> None:
        self._now = now
        while self._vacant_until and next(iter(self._vacant_until.values())) <= now:
            machine, _ = self._vacant_until.popitem(last=False)
            del self.machines[machine.name]
            self._sick.pop(machine, None)

    def mark(self, worker: Worker, *, busy: bool) -> None:
        name, machine = worker.name, worker.machine
        if busy:
            self.busy.add(name)
        else:
            self.busy.discard(name)
        if busy or worker.cell is None:
            if machine.free.pop(name, None):
                self._recount_free(machine)
        elif name not in machine.free:
            machine.free[name] = worker
            self._recount_free(machine)

    def mark_used(self, machines: Iterable[Machine]) -> None:
        """Sends them to the back, so that the next build goes elsewhere."""
        for machine in machines:
            if machine.counted_free >= self._shards:
                self._shelves[-1].move_to_end(machine.name)

    def best_fits(self, needed: int) -> Iterator[Machine]:
        """Machines with free workers: first those that have just enough, last those that have fewest."""
        for shelf in self._shelves[needed:] + self._shelves[needed - 1 : 0 : -1]:
            yield from shelf.values()

    def outside(self, names: Set[str]) -> tuple[int, int]:
        """The live workers and the free ones, on all but those machines."""
        live, free = self.live, self.free
        for name in names:
            if machine := self.machines.get(name):
                live, free = live - machine.counted_live, free - machine.counted_free
        return live, free

    def set_drained(self, names: set[str]) -> None:
        """Undraining a sick machine is an admin's word that it is repaired."""
        changed, self._drained = self._drained ^ names, set(names)
        for machine in (self.machines[name] for name in sorted(changed & self.machines.keys())):
            if machine.status.sickness and machine.name not in names:
                self.clear_status(machine)
            self._recount(machine)

    def sick(self) -> list[tuple[Machine, Sickness]]:
        """Only those that have workers. One that is gone holds no other back, and troubles no operator."""
        return [(machine, sickness) for machine, sickness in self._sick.items() if machine.workers]

    def set_sickness(self, machine: Machine, sickness: Sickness) -> None:
        machine.status.sickness = self._sick[machine] = sickness
        self._recount(machine)

    def clear_status(self, machine: Machine) -> None:
        machine.status = MachineStatus()
        del self._sick[machine]
        self._recount(machine)

    def can_spare(self, machine: Machine, least_workers: int) -> bool:
        """Whatever the evidence, three quarters of the machines and `least_workers` stay in service."""
        room = sum(sickness.out_of_service for _, sickness in self.sick()) < self.quarter
        return room and self.live - machine.counted_live >= least_workers

    def summary(self) -> list[MachineSummary]:
        names = {name for name, machine in self.machines.items() if machine.workers} | self._drained
        return [self._summarise(self.machines.get(name) or Machine(name)) for name in sorted(names)]

    def _summarise(self, machine: Machine) -> MachineSummary:
        sickness = machine.status.sickness
        why = sickness.why if sickness and machine.workers else None
        return MachineSummary(
            name=machine.name,
            cell=next((worker.cell for worker in machine.workers.values() if worker.cell), None),
            workers=len(machine.workers),
            busy=sum(name in self.busy for name in machine.workers),
            drained=machine.name in self._drained,
            quarantined=why if machine.out_of_service else None,
            slow=None if machine.out_of_service else why,
        )

    def _enrol(self, cell: str, report: Report) -> Worker:
        machine = self.machines.get(report.machine)
        if machine is None:
            machine = self.machines[report.machine] = Machine(report.machine)
        self._vacant_until.pop(machine, None)
        worker = Worker(report.worker, machine, report, cell)
        self.workers[worker.name] = machine.workers[worker.name] = worker
        self._recount(machine)
        return worker

    def _recount(self, machine: Machine) -> None:
        serving = machine.name not in self._drained and not machine.out_of_service
        live = len(machine.workers) if serving else 0
        self.live += live - machine.counted_live
        self.live_machines += bool(live) - bool(machine.counted_live)
        machine.counted_live = live
        self._recount_free(machine)

    def _recount_free(self, machine: Machine) -> None:
        before, free = machine.counted_free, len(machine.free) if machine.counted_live else 0
        machine.counted_free = free
        self.free += free - before
        full = self._shards
        if before != free and (before < full or free < full):
            self._shelves[min(before, full)].pop(machine.name, None)
            if free:
                self._shelves[min(free, full)][machine.name] = machine
