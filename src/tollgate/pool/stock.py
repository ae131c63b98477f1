"""Machines and their workers, sorted by what they can do and by how many are free."""

from collections import OrderedDict
from collections.abc import Iterable, Iterator, Mapping, Sequence, Set
from dataclasses import dataclass, field, replace
from itertools import groupby, islice

from tollgate.pool.machine_status import MachineStatus
from tollgate.pool.sharing import Labels
from tollgate.protocol.messages import Report


@dataclass(slots=True, eq=False)
class Machine:
    name: str
    workers: dict[str, "Worker"] = field(default_factory=dict)
    # One, unless its workers differ in their labels.
    bays: dict["Rack", "Bay"] = field(default_factory=dict)
    status: MachineStatus = field(default_factory=MachineStatus)

    @property
    def counted_live(self) -> int:
        return sum(bay.counted_live for bay in self.bays.values())

    @property
    def out_of_service(self) -> bool:
        sickness = self.status.sickness
        return sickness is not None and sickness.out_of_service


@dataclass(slots=True, eq=False)
class Bay:
    """The workers of one machine that have the same labels."""

    machine: Machine
    rack: "Rack"
    workers: int = 0
    free: dict[str, "Worker"] = field(default_factory=dict)
    # Its part in its rack's totals. Both are 0 unless it is in service.
    counted_live: int = 0
    counted_free: int = 0


@dataclass(slots=True, eq=False)
class Worker:
    name: str
    machine: Machine
    bay: Bay
    report: Report
    # The cell through which `report` came. None: it is between cells, or dead.
    cell: str | None
    # What other cells say of it. One that was paused tells of the past for a moment.
    reports_elsewhere: dict[str, Report] = field(default_factory=dict)
    # A Start is on its way, so `report` is out of date.
    awaited: bool = False
    # Its cell went away under a shard, so no namesake takes its place while it looks for another.
    is_moving: bool = False


class Rack:
    """The bays of all machines that have the same labels."""

    def __init__(self, labels: Labels, shards: int) -> None:
        self.labels = labels
        self.live = self.free = 0
        self._full = shards
        # By their free workers, up to a build's worth. The longest unused come first.
        self.shelves: list[OrderedDict[Bay, None]] = [OrderedDict() for _ in range(shards + 1)]

    def resize(self, shards: int) -> None:
        bays, self._full = [bay for shelf in self.shelves for bay in shelf], shards
        self.shelves = [OrderedDict() for _ in range(shards + 1)]
        for bay in bays:
            self.shelves[min(bay.counted_free, shards)][bay] = None

    def count(self, bay: Bay, *, in_service: bool) -> None:
        before, full = bay.counted_free, self._full
        live, free = (bay.workers, len(bay.free)) if in_service else (0, 0)
        self.live += live - bay.counted_live
        self.free += free - before
        bay.counted_live, bay.counted_free = live, free
        if before != free and (before < full or free < full):
            self.shelves[min(before, full)].pop(bay, None)
            if free:
                self.shelves[min(free, full)][bay] = None

    def mark_used(self, bay: Bay) -> None:
        """Sends it to the back, so that the next build goes elsewhere."""
        if bay.counted_free >= self._full:
            self.shelves[-1].move_to_end(bay)


@dataclass(slots=True, frozen=True)
class Stock:
    """The workers that one build may choose from."""

    # Those with the fewest labels come first.
    racks: Sequence[Rack]
    machines: Mapping[str, Machine]
    # Free workers that it can't have, and those of them that its own other shards have taken.
    withheld: frozenset[Worker] = frozenset()
    taken: frozenset[Worker] = frozenset()

    def able_to(self, needs: Labels) -> "Stock":
        return self.only([rack for rack in self.racks if needs <= rack.labels])

    def only(self, racks: Sequence[Rack]) -> "Stock":
        return self if len(racks) == len(self.racks) else replace(self, racks=racks)

    def after(self, workers: Sequence[Worker]) -> "Stock":
        return replace(self, withheld=self.withheld.union(workers), taken=self.taken.union(workers))

    @property
    def free(self) -> int:
        return self.outside(frozenset())[1]

    @property
    def free_by_kind(self) -> dict[Labels, int]:
        return {rack.labels: self.only([rack]).free for rack in self.racks}

    def bays_of(self, name: str) -> list[Bay]:
        bays = machine.bays if (machine := self.machines.get(name)) else {}
        return [bays[rack] for rack in self.racks if rack in bays]

    def free_in(self, bays: Iterable[Bay]) -> Iterator[Worker]:
        workers = (worker for bay in bays if bay.counted_free for worker in bay.free.values())
        return (worker for worker in workers if worker not in self.withheld)

    def best_fits(self, needed: int) -> Iterator[Bay]:
        """Bays with free workers: first those that have just enough, last those that have fewest."""
        for _, group in groupby(self.racks, lambda rack: len(rack.labels)):
            alike = list(group)
            least = min(needed, len(alike[0].shelves))
            for free in (*range(least, len(alike[0].shelves)), *range(least - 1, 0, -1)):
                for rack in alike:
                    yield from rack.shelves[free]

    def has_free_outside(self, names: Set[str], count: int) -> bool:
        """Unlike `outside`, it is quick however many they are, unless nearly all free workers are theirs."""
        bays = (bay for bay in self.best_fits(1) if bay.machine.name not in names)
        return len([*islice(self.free_in(bays), count)]) == count

    def outside(self, names: Set[str]) -> tuple[int, int]:
        """The live workers and the free ones, on all but those machines."""
        live, free = sum(rack.live for rack in self.racks), sum(rack.free for rack in self.racks)
        for machine in filter(None, map(self.machines.get, names)):
            for rack, bay in machine.bays.items():
                if rack in self.racks:
                    live, free = live - bay.counted_live, free - bay.counted_free
        for worker in self.withheld:
            if worker.bay.rack in self.racks and worker.machine.name not in names:
                live, free = live - (worker in self.taken), free - 1
        return live, free
