"""Machines and their workers, sorted by what they can do and by how many are free."""

from collections import Counter, OrderedDict
from collections.abc import Iterator, Mapping, Sequence, Set
from dataclasses import dataclass, field

from tollgate.pool.machine_status import MachineStatus
from tollgate.protocol.abilities import Abilities
from tollgate.protocol.messages import Report


@dataclass(slots=True, eq=False)
class Machine:
    name: str
    rack: "Rack"
    workers: dict[str, "Worker"] = field(default_factory=dict)
    free: dict[str, "Worker"] = field(default_factory=dict)
    status: MachineStatus = field(default_factory=MachineStatus)
    # How many of its workers have each set of them.
    abilities: Counter[Abilities] = field(default_factory=Counter)
    # Its part in its rack's totals. Both are 0 unless it is in service.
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


class Rack:
    """The machines that have the same abilities."""

    def __init__(self, abilities: Abilities, shards: int) -> None:
        self.abilities = abilities
        self.live = self.free = 0
        self._full = shards
        # By their free workers, up to a build's worth. The longest unused come first.
        self.shelves: list[OrderedDict[str, Machine]] = [OrderedDict() for _ in range(shards + 1)]

    def count(self, machine: Machine, live: int, free: int) -> None:
        before, full = machine.counted_free, self._full
        self.live += live - machine.counted_live
        self.free += free - before
        machine.counted_live, machine.counted_free = live, free
        if before != free and (before < full or free < full):
            self.shelves[min(before, full)].pop(machine.name, None)
            if free:
                self.shelves[min(free, full)][machine.name] = machine

    def mark_used(self, machine: Machine) -> None:
        """Sends it to the back, so that the next build goes elsewhere."""
        if machine.counted_free >= self._full:
            self.shelves[-1].move_to_end(machine.name)


class Stock:
    """The racks that one build may use, as they are at this moment."""

    def __init__(self, racks: Sequence[Rack], machines: Mapping[str, Machine]) -> None:
        self.racks, self._machines = racks, machines
        self.live = sum(rack.live for rack in racks)
        self.free = sum(rack.free for rack in racks)

    def machine(self, name: str) -> Machine | None:
        machine = self._machines.get(name)
        return machine if machine and machine.rack in self.racks else None

    def best_fits(self, needed: int) -> Iterator[Machine]:
        """Machines with free workers: first those that have just enough, last those that have fewest."""
        for free in (*range(needed, len(self.racks[0].shelves)), *range(needed - 1, 0, -1)):
            for rack in self.racks:
                yield from rack.shelves[free].values()

    def outside(self, names: Set[str]) -> tuple[int, int]:
        """The live workers and the free ones, on all but those machines."""
        live, free = self.live, self.free
        for machine in filter(None, map(self.machine, names)):
            live, free = live - machine.counted_live, free - machine.counted_free
        return live, free
