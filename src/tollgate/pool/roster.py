"""Which workers exist, where they are attached, and which are free. No step but `summary` scans them."""

from collections import OrderedDict
from collections.abc import Sequence, Set
from dataclasses import dataclass, field
from itertools import chain, islice, zip_longest

from msgspec import Struct

from tollgate.protocol.messages import Report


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
class Worker:
    report: Report
    # The cell through which `report` came. None: it is between cells, or dead.
    cell: str | None
    # What other cells say of it. One that was paused tells of the past for a moment.
    hearsay: dict[str, Report] = field(default_factory=dict)
    # A Start is on its way, so `report` is out of date.
    awaited: bool = False

    @property
    def name(self) -> str:
        return self.report.worker


@dataclass(slots=True, eq=False)
class Machine:
    name: str
    workers: dict[str, Worker] = field(default_factory=dict)
    free: dict[str, Worker] = field(default_factory=dict)
    # Its part in the roster's totals and shelves.
    counted_live: int = 0
    counted_free: int = 0


class Roster:
    def __init__(self, shards: int) -> None:
        self.workers: dict[str, Worker] = {}
        self.busy: set[str] = set()
        # Workers in service, and the machines that they are on.
        self.live = 0
        self.live_machines = 0
        self.quarantined: dict[str, str] = {}
        self.slow: dict[str, str] = {}
        self._free = 0
        self._drained: set[str] = set()
        self._machines: dict[str, Machine] = {}
        self._shards = shards
        # Machines in service by their free workers, up to a build's worth. The longest unused come first.
        self._shelves: list[OrderedDict[str, Machine]] = [OrderedDict() for _ in range(shards + 1)]

    @property
    def busy_in_service(self) -> int:
        """Never more than `live`: a drained or quarantined machine may still be finishing its work."""
        out = (self._machines[name] for name in self._machines.keys() & {*self._drained, *self.quarantined})
        return len(self.busy) - sum(name in self.busy for machine in out for name in machine.workers)

    def has(self, machine: str) -> bool:
        return machine in self._machines

    def heard(self, cell: str, report: Report) -> Worker | None:
        """Returns the worker if this is news of it."""
        worker = self.workers.get(report.worker)
        if worker is None:
            worker = self.workers[report.worker] = Worker(report, cell)
            machine = self._machines.setdefault(report.machine, Machine(report.machine))
            machine.workers[worker.name] = worker
            self._recount(machine)
            return worker
        same_boot = report.boot == worker.report.boot
        if report.serial < worker.report.serial if same_boot else worker.cell not in (None, cell):
            if not same_boot:
                worker.hearsay[cell] = report
            return None
        if report.machine != worker.report.machine:
            self.forget(worker)
            return self.heard(cell, report)
        worker.hearsay.pop(cell, None)
        worker.report, worker.cell, worker.awaited = report, cell, False
        return worker

    def forget(self, worker: Worker) -> None:
        machine = self._machines[worker.report.machine]
        del self.workers[worker.name], machine.workers[worker.name]
        machine.free.pop(worker.name, None)
        self.busy.discard(worker.name)
        self._recount(machine)
        if not machine.workers:
            del self._machines[machine.name]

    def mark(self, worker: Worker, *, busy: bool) -> None:
        machine = self._machines[worker.report.machine]
        if busy:
            self.busy.add(worker.name)
        else:
            self.busy.discard(worker.name)
        if busy or worker.cell is None:
            machine.free.pop(worker.name, None)
        else:
            machine.free[worker.name] = worker
        self._recount(machine)

    def take(
        self, count: int, avoid: Set[str], *, strictly: bool = False, prefer: Sequence[str] = ()
    ) -> list[Worker] | None:
        """`count` free workers on as few machines as may be, or none.

        It waits for machines outside `avoid`. Unless `strictly`, not if those could never hold the build.
        The machines in `prefer` come first, and take turns.
        """
        if self._free < count:
            return None
        live, free = self.outside(avoid)
        if free < count and (strictly or live >= count):
            return None
        wanted = (self._machines[name] for name in prefer if name in self._machines)
        in_turn = zip_longest(*(machine.free.values() for machine in wanted if machine.counted_free))
        taken = list(islice(filter(None, chain.from_iterable(in_turn)), count))
        for worker in taken:
            self.mark(worker, busy=True)
        while needed := count - len(taken):
            machine = self._best_fit(needed, avoid) or self._best_fit(needed, set())
            if machine is None:
                raise RuntimeError("the count of free workers is wrong")
            self._shelves[min(machine.counted_free, self._shards)].move_to_end(machine.name)
            for worker in list(machine.free.values())[:needed]:
                self.mark(worker, busy=True)
                taken.append(worker)
        return taken

    def outside(self, names: Set[str]) -> tuple[int, int]:
        """The live workers and the free ones, on all but those machines."""
        machines = [self._machines[name] for name in names if name in self._machines]
        live, free = sum(m.counted_live for m in machines), sum(m.counted_free for m in machines)
        return self.live - live, self._free - free

    def set_drained(self, names: set[str]) -> None:
        changed, self._drained = self._drained ^ names, set(names)
        for name in changed & self._machines.keys():
            self._recount(self._machines[name])

    def can_spare(self, name: str, least_workers: int) -> bool:
        """Whatever the evidence, three quarters of the machines and `least_workers` stay in service."""
        own = self._machines[name].counted_live if name in self._machines else 0
        room = len(self.quarantined) < max(1, len(self._machines) // 4)
        return room and self.live - own >= least_workers

    def set_quarantined(self, name: str, why: str | None) -> None:
        if why:
            self.quarantined[name] = why
        else:
            self.quarantined.pop(name, None)
        if name in self._machines:
            self._recount(self._machines[name])

    def set_slow(self, name: str, why: str | None) -> None:
        if why:
            self.slow[name] = why
        else:
            self.slow.pop(name, None)

    def summary(self) -> list[MachineSummary]:
        names = self._machines.keys() | self._drained | self.quarantined.keys()
        return [self._summarise(self._machines.get(name) or Machine(name)) for name in sorted(names)]

    def _summarise(self, machine: Machine) -> MachineSummary:
        return MachineSummary(
            name=machine.name,
            cell=next((worker.cell for worker in machine.workers.values() if worker.cell), None),
            workers=len(machine.workers),
            busy=sum(name in self.busy for name in machine.workers),
            drained=machine.name in self._drained,
            quarantined=self.quarantined.get(machine.name),
            slow=self.slow.get(machine.name),
        )

    def _best_fit(self, needed: int, avoid: Set[str]) -> Machine | None:
        for shelf in self._shelves[needed:] + self._shelves[needed - 1 : 0 : -1]:
            for machine in shelf.values():
                if machine.name not in avoid:
                    return machine
        return None

    def _recount(self, machine: Machine) -> None:
        serving = machine.name not in self._drained and machine.name not in self.quarantined
        live, free = (len(machine.workers), len(machine.free)) if serving else (0, 0)
        self.live += live - machine.counted_live
        self.live_machines += bool(live) - bool(machine.counted_live)
        self._free += free - machine.counted_free
        old, new = min(machine.counted_free, self._shards), min(free, self._shards)
        if old != new:
            self._shelves[old].pop(machine.name, None)
            if new:
                self._shelves[new][machine.name] = machine
        machine.counted_live, machine.counted_free = live, free
