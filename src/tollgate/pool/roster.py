"""Which workers and machines exist, where they are attached, and which are free.

The counts are kept as things change, so that placing a build never scans the workers.
"""

from collections import Counter, OrderedDict
from collections.abc import Sequence, Set

from msgspec import Struct
from msgspec.structs import replace

from tollgate.base.config import Job
from tollgate.core.model import LabelLimit
from tollgate.pool.diagnosis import MachineStatus, Sickness
from tollgate.pool.hosts import Hosts
from tollgate.pool.labels import Counts, Labels, label_limit
from tollgate.pool.stock import Bucket, Machine, Stock, Subpool, Worker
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
    # These are the labels that any of its workers has.
    labels: tuple[str, ...] = ()
    # How many of its workers stay idle, since jobs run alone on their host.
    spare: int = 0


def _traits(report: Report) -> tuple[object, ...]:
    return report.machine, report.labels, report.host, report.why_unsealed


class Roster:
    """All the workers that the leader has heard of, with the counts that the scheduler needs."""

    def __init__(self, shards: int, jobs: Sequence[Job] = ()) -> None:
        self.workers: dict[str, Worker] = {}
        # This includes the machines that lost their last worker a short while ago.
        self.machines: dict[str, Machine] = {}
        # A worker that another gate has taken does not count as busy.
        self.busy: set[str] = set()
        # These workers can't seal a job.
        self.without_seal: set[Worker] = set()
        # By name, the machines whose last few builds may all have gone wrong. `machine_health` keeps it.
        self.on_a_streak: set[str] = set()
        # This counts the machines in service.
        self.live_machines = 0
        # This rises whenever the workers in service may have changed.
        self.revision = 0
        self._now = 0.0
        self._drained: set[str] = set()
        self._sick: dict[Machine, Sickness] = {}
        # When each machine that has no workers is forgotten, soonest first.
        self._vacant_until: OrderedDict[Machine, float] = OrderedDict()
        self._shards, self._jobs = shards, jobs
        self._labels = {label for job in jobs for label in job.labels}
        self._subpools: dict[Labels, Subpool] = {}
        self._hosts = Hosts(jobs)
        # Their subpool is never in service.
        self._spare, self._spares_subpool = set[Worker](), Subpool(Labels(), shards)
        self._seats_are_stale = False

    @property
    def live(self) -> int:
        """The workers of the machines in service."""
        return sum(subpool.live for subpool in self._subpools.values())

    @property
    def free(self) -> int:
        return sum(subpool.free for subpool in self._subpools.values())

    @property
    def busy_in_service(self) -> int:
        """Never more than `live`: a drained or quarantined machine may still be finishing its work."""
        out = (machine for machine in self.machines.values() if not machine.counted_live)
        busy = len(self.busy) - sum(name in self.busy for machine in out for name in machine.workers)
        return min(busy, self.live)

    @property
    def notices(self) -> list[str]:
        return list(self._hosts.notices(len(self._spare)))

    @property
    def blocked(self) -> frozenset[Worker]:
        """Free workers whose host a job has to itself."""
        in_service = (each for each in self._hosts.blocked if each.bucket.counted_free)
        return frozenset(each for each in in_service if each.name in each.bucket.free)

    @property
    def hosts(self) -> Hosts:
        return self._hosts

    @property
    def quarter(self) -> int:
        """A quarter of the machines that have workers, and at least one."""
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
                worker.reports_elsewhere[cell] = report
            return None
        if _traits(report) != _traits(worker.report):
            self.forget(worker)
            return self._enrol(cell, report)
        if worker.reports_elsewhere:
            worker.reports_elsewhere.pop(cell, None)
        worker.report, worker.cell, worker.awaited, worker.is_moving = report, cell, False, False
        self._hosts.note_report(worker)
        return worker

    def forget(self, worker: Worker) -> None:
        machine = worker.machine
        del self.workers[worker.name], machine.workers[worker.name]
        worker.bucket.free.pop(worker.name, None)
        worker.bucket.workers -= 1
        self.busy.discard(worker.name)
        self._hosts.remove(worker)
        self._spare.discard(worker)
        self.without_seal.discard(worker)
        self._recount(machine)
        if not machine.workers:
            self._vacant_until[machine] = self._now + VACANT_MACHINE_KEPT_SECONDS

    def tick(self, now: float) -> None:
        self._now = now
        self.revise_seats()
        while self._vacant_until and next(iter(self._vacant_until.values())) <= now:
            machine, _ = self._vacant_until.popitem(last=False)
            del self.machines[machine.name]
            self.on_a_streak.discard(machine.name)
            self._sick.pop(machine, None)

    def mark(self, worker: Worker, *, busy: bool) -> None:
        name, bucket = worker.name, worker.bucket
        if busy and not worker.report.taken:
            self.busy.add(name)
        else:
            self.busy.discard(name)
        if busy or worker.cell is None:
            bucket.free.pop(name, None)
        else:
            bucket.free[name] = worker
        if bucket.counted_live and len(bucket.free) != bucket.counted_free:
            bucket.subpool.count(bucket, in_service=True)

    def stock(self, withheld: frozenset[Worker] = frozenset()) -> Stock:
        return Stock(list(self._subpools.values()), self.machines, withheld)

    def learn_labels(self, labels: Set[str]) -> None:
        """Another gate's jobs ask for these, so the workers that have them are used last."""
        if labels <= self._labels:
            return
        self._labels.update(labels)
        for machine in self.machines.values():
            for worker in machine.workers.values():
                self._move_to_its_bucket(worker)
            self._recount(machine)

    def follow_jobs(self, shards: int, jobs: Sequence[Job]) -> None:
        """Main's jobs are others."""
        self._shards, self._jobs, self._hosts = shards, jobs, Hosts(jobs)
        for subpool in self._subpools.values():
            subpool.resize(shards)
        for worker in self.workers.values():
            self._hosts.add(worker)
            self._hosts.note_report(worker)
        self._seats_are_stale = True

    def alive_by_kind(self) -> Counter[Labels]:
        """The workers in service, with the spare ones that `seat_for` would call on."""
        alive = Counter(self.live_by_kind(frozenset()))
        spare = filter(self._is_serving, self._spare)
        alive.update(Labels(self._labels.intersection(each.report.labels)) for each in spare)
        return alive

    def seat_for(self, wanted: Counts) -> None:
        """Gives hosts the seats for a build that is wider than main's. With no needs, it takes them back."""
        if (self._spare or not wanted) and self._hosts.seat_for(wanted):
            self._seats_are_stale = True

    def revise_seats(self) -> None:
        """Call it before placing builds. Many workers may come or go at once, so it is not done for each."""
        if not self._seats_are_stale:
            return
        spare = self._hosts.spare_workers(self._live_on_other_hosts, self._is_serving, self.busy)
        changed, self._spare = spare ^ self._spare, spare
        for worker in sorted(changed, key=lambda each: each.name):
            self._move_to_its_bucket(worker)
            self._recount(worker.machine)
        self._seats_are_stale = False

    def _live_on_other_hosts(self) -> Counter[Labels]:
        limited = set(self._hosts.limited)
        others = (each for each in self.workers.values() if each not in limited and self._is_serving(each))
        return Counter(Labels(each.report.labels) for each in others)

    def _is_serving(self, worker: Worker) -> bool:
        return self._is_in_service(worker.machine)

    def _is_in_service(self, machine: Machine) -> bool:
        return machine.name not in self._drained and not machine.out_of_service

    def _move_to_its_bucket(self, worker: Worker) -> None:
        subpool = self._spares_subpool if worker in self._spare else self._subpool_for(worker.report)
        old, worker.bucket = worker.bucket, self._bucket_for(worker.machine, subpool)
        old.workers -= 1
        worker.bucket.workers += 1
        if old.free.pop(worker.name, None):
            worker.bucket.free[worker.name] = worker

    def live_by_kind(self, without: Set[str]) -> dict[Labels, int]:
        stock = self.stock()
        return {subpool.labels: stock.only([subpool]).outside(without)[0] for subpool in stock.subpools}

    def label_limit(self, without: Set[str] = frozenset()) -> LabelLimit | None:
        limit = label_limit(self._jobs, live := self.live_by_kind(without))
        if not self._spare:
            return limit
        # Spare workers are alive, so they count towards `min_workers`.
        limit = limit or LabelLimit(seats := sum(live.values()), seats // self._shards, "")
        return replace(limit, workers=limit.workers + len(self._spare))

    def set_drained(self, names: set[str]) -> None:
        """Undraining a sick machine is an admin's word that it is repaired."""
        changed, self._drained = self._drained ^ names, set(names)
        for machine in (self.machines[name] for name in sorted(changed & self.machines.keys())):
            if machine.status.sickness and machine.name not in names:
                self.clear_status(machine)
            self._recount(machine)

    def sick(self) -> list[tuple[Machine, Sickness]]:
        """The sick machines that have workers.

        One that is gone holds no other back, and troubles no operator.
        """
        return [(machine, sickness) for machine, sickness in self._sick.items() if machine.workers]

    def set_sickness(self, machine: Machine, sickness: Sickness) -> None:
        machine.status.sickness = self._sick[machine] = sickness
        self._recount(machine)

    def clear_status(self, machine: Machine) -> None:
        machine.status = MachineStatus()
        del self._sick[machine]
        self._recount(machine)

    def can_spare(self, machine: Machine, least_workers: int) -> bool:
        """Whatever the evidence, three quarters of the machines, `least_workers` and every label stay."""
        if (limit := self.label_limit(without={machine.name})) and limit.shortage:
            return False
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
            busy=sum(name in self.busy or each.report.taken for name, each in machine.workers.items()),
            drained=machine.name in self._drained,
            quarantined=why if machine.out_of_service else None,
            spare=sum(each in self._spare for each in machine.workers.values()),
            slow=None if machine.out_of_service else why,
            labels=tuple(
                sorted({label for each in machine.workers.values() for label in each.report.labels})
            ),
        )

    def _enrol(self, cell: str, report: Report) -> Worker:
        machine = self.machines.get(report.machine)
        if machine is None:
            machine = self.machines[report.machine] = Machine(report.machine)
        self._vacant_until.pop(machine, None)
        worker = Worker(
            report.worker, machine, self._bucket_for(machine, self._subpool_for(report)), report, cell
        )
        self.workers[worker.name] = machine.workers[worker.name] = worker
        worker.bucket.workers += 1
        if report.why_unsealed:
            self.without_seal.add(worker)
        self._hosts.add(worker)
        self._hosts.note_report(worker)
        self._recount(machine)
        return worker

    def _bucket_for(self, machine: Machine, subpool: Subpool) -> Bucket:
        if subpool not in machine.buckets:
            machine.buckets[subpool] = Bucket(machine, subpool)
        return machine.buckets[subpool]

    def _subpool_for(self, report: Report) -> Subpool:
        if (labels := Labels(self._labels.intersection(report.labels))) not in self._subpools:
            subpools = [*self._subpools.values(), Subpool(labels, self._shards)]
            self._subpools = {
                subpool.labels: subpool
                for subpool in sorted(subpools, key=lambda subpool: len(subpool.labels))
            }
        return self._subpools[labels]

    def _recount(self, machine: Machine) -> None:
        was_live, self.revision = machine.counted_live > 0, self.revision + 1
        serving, self._seats_are_stale = self._is_in_service(machine), True
        for subpool, bucket in machine.buckets.items():
            subpool.count(bucket, in_service=serving and subpool is not self._spares_subpool)
        is_live = machine.counted_live > 0
        if is_live != was_live:
            self.live_machines += 1 if is_live else -1
