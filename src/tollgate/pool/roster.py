"""Which workers and machines exist, where they are attached, and which are free.

The counts are kept as things change, so that placing a build never scans the workers.
"""

from collections import OrderedDict
from collections.abc import Container

from msgspec import Struct

from tollgate.pool.machine_status import MachineStatus, Sickness
from tollgate.pool.stock import Machine, Rack, Stock, Worker
from tollgate.protocol.abilities import Abilities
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


class Roster:
    def __init__(self, shards: int, required: Abilities = frozenset()) -> None:
        # A machine that lacks any of these is not in service.
        self.required = required
        self.workers: dict[str, Worker] = {}
        # With those that lost their last worker a short while ago.
        self.machines: dict[str, Machine] = {}
        self.busy: set[str] = set()
        # By name, the machines whose last few builds may all have gone wrong. `machine_health` keeps it.
        self.on_a_streak: set[str] = set()
        # Those in service.
        self.live_machines = 0
        self._now = 0.0
        self._drained: set[str] = set()
        self._sick: dict[Machine, Sickness] = {}
        # When each machine that has no workers is forgotten, soonest first.
        self._vacant_until: OrderedDict[Machine, float] = OrderedDict()
        self._shards = shards
        self._racks: dict[Abilities, Rack] = {}

    @property
    def live(self) -> int:
        """The workers of the machines in service."""
        return sum(rack.live for rack in self._racks.values())

    @property
    def free(self) -> int:
        return sum(rack.free for rack in self._racks.values())

    @property
    def busy_in_service(self) -> int:
        """Never more than `live`: a drained or quarantined machine may still be finishing its work."""
        out = (machine for machine in self.machines.values() if not machine.counted_live)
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
        if report.machine != worker.machine.name or report.abilities != worker.report.abilities:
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
        machine.abilities[worker.report.abilities] -= 1
        self.busy.discard(worker.name)
        self._recount(machine)
        if not machine.workers:
            self._vacant_until[machine] = self._now + VACANT_MACHINE_KEPT_SECONDS

    def tick(self, now: float) -> None:
        self._now = now
        while self._vacant_until and next(iter(self._vacant_until.values())) <= now:
            machine, _ = self._vacant_until.popitem(last=False)
            del self.machines[machine.name]
            self.on_a_streak.discard(machine.name)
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

    def stock(self, needs: Abilities, reserved: Container[Rack] = ()) -> Stock:
        able = [rack for rack in self._racks.values() if needs <= rack.abilities and rack not in reserved]
        return Stock(able, self.machines)

    def outdated(self, machine: Machine) -> str | None:
        """Why it can run no build, if its workers are of too early a release."""
        lacking = self.required - machine.rack.abilities
        if not lacking or not machine.workers:
            return None
        return f"upgrade its workers, which don't understand {', '.join(sorted(lacking))}"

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
        return [self._summarise(self.machines.get(name) or self._new_machine(name)) for name in sorted(names)]

    def _summarise(self, machine: Machine) -> MachineSummary:
        sickness = machine.status.sickness
        why = sickness.why if sickness and machine.workers else None
        return MachineSummary(
            name=machine.name,
            cell=next((worker.cell for worker in machine.workers.values() if worker.cell), None),
            workers=len(machine.workers),
            busy=sum(name in self.busy for name in machine.workers),
            drained=machine.name in self._drained,
            quarantined=why if machine.out_of_service else self.outdated(machine),
            slow=None if machine.out_of_service else why,
        )

    def _new_machine(self, name: str) -> Machine:
        return Machine(name, self._rack(Abilities()))

    def _enrol(self, cell: str, report: Report) -> Worker:
        machine = self.machines.get(report.machine)
        if machine is None:
            machine = self.machines[report.machine] = self._new_machine(report.machine)
        self._vacant_until.pop(machine, None)
        worker = Worker(report.worker, machine, report, cell)
        self.workers[worker.name] = machine.workers[worker.name] = worker
        machine.abilities[report.abilities] += 1
        self._recount(machine)
        return worker

    def _rack(self, abilities: Abilities) -> Rack:
        if abilities not in self._racks:
            self._racks[abilities] = Rack(abilities, self._shards)
        return self._racks[abilities]

    def _recount(self, machine: Machine) -> None:
        was_live = machine.counted_live > 0
        # While its workers differ, as in the middle of an upgrade, it can do only what they all can.
        kinds = [abilities for abilities, workers in machine.abilities.items() if workers]
        if kinds and (rack := self._rack(Abilities.intersection(*kinds))) is not machine.rack:
            machine.rack.count(machine, 0, 0)
            machine.rack = rack
        serving = machine.name not in self._drained and not machine.out_of_service
        if serving and self.required <= machine.rack.abilities:
            machine.rack.count(machine, len(machine.workers), len(machine.free))
        else:
            machine.rack.count(machine, 0, 0)
        self.live_machines += (machine.counted_live > 0) - was_live

    def _recount_free(self, machine: Machine) -> None:
        if machine.counted_live:
            machine.rack.count(machine, machine.counted_live, len(machine.free))
