"""Machines and their workers, sorted by what they can do and by how many are free."""

from collections import OrderedDict
from collections.abc import Iterable, Iterator, Mapping, Sequence, Set
from dataclasses import dataclass, field, replace
from itertools import groupby, islice

from tollgate.pool.diagnosis import MachineStatus
from tollgate.pool.labels import Labels
from tollgate.protocol.messages import Report


@dataclass(slots=True, eq=False)
class Machine:
    name: str
    workers: dict[str, "Worker"] = field(default_factory=dict)
    # One, unless its workers differ in their labels.
    buckets: dict["Subpool", "Bucket"] = field(default_factory=dict)
    status: MachineStatus = field(default_factory=MachineStatus)

    @property
    def counted_live(self) -> int:
        return sum(bucket.counted_live for bucket in self.buckets.values())

    @property
    def out_of_service(self) -> bool:
        sickness = self.status.sickness
        return sickness is not None and sickness.out_of_service


@dataclass(slots=True, eq=False)
class Bucket:
    """The workers of one machine that have the same labels."""

    machine: Machine
    subpool: "Subpool"
    workers: int = 0
    free: dict[str, "Worker"] = field(default_factory=dict)
    # This is what it adds to its subpool's totals. Both are 0 unless it is in service.
    counted_live: int = 0
    counted_free: int = 0


@dataclass(slots=True, eq=False)
class Worker:
    name: str
    machine: Machine
    bucket: Bucket
    report: Report
    # The cell through which `report` came. None: it is between cells, or dead.
    cell: str | None
    # What other cells say of it. One that was paused tells of the past for a moment.
    reports_elsewhere: dict[str, Report] = field(default_factory=dict)
    # A Start is on its way, so `report` is out of date.
    awaited: bool = False
    # Its cell went away under a shard, so no namesake takes its place while it looks for another.
    is_moving: bool = False


class Subpool:
    """All the workers that have the same labels, in a bucket for each machine."""

    def __init__(self, labels: Labels, shards: int) -> None:
        self.labels = labels
        self.live = self.free = 0
        self._full = shards
        # The buckets are filed by how many free workers they have, up to a build's worth. The longest unused
        # come first.
        self.by_free: list[OrderedDict[Bucket, None]] = [OrderedDict() for _ in range(shards + 1)]

    def resize(self, shards: int) -> None:
        buckets, self._full = [bucket for alike in self.by_free for bucket in alike], shards
        self.by_free = [OrderedDict() for _ in range(shards + 1)]
        for bucket in buckets:
            self.by_free[min(bucket.counted_free, shards)][bucket] = None

    def count(self, bucket: Bucket, *, in_service: bool) -> None:
        before, full = bucket.counted_free, self._full
        live, free = (bucket.workers, len(bucket.free)) if in_service else (0, 0)
        self.live += live - bucket.counted_live
        self.free += free - before
        bucket.counted_live, bucket.counted_free = live, free
        if before != free and (before < full or free < full):
            self.by_free[min(before, full)].pop(bucket, None)
            if free:
                self.by_free[min(free, full)][bucket] = None

    def mark_used(self, bucket: Bucket) -> None:
        """Sends it to the back, so that the next build goes elsewhere."""
        if bucket.counted_free >= self._full:
            self.by_free[-1].move_to_end(bucket)


@dataclass(slots=True, frozen=True)
class Stock:
    """The workers that one build may choose from."""

    # Those with the fewest labels come first.
    subpools: Sequence[Subpool]
    machines: Mapping[str, Machine]
    # Free workers that it can't have, and those of them that its own other shards have taken.
    withheld: frozenset[Worker] = frozenset()
    taken: frozenset[Worker] = frozenset()

    def able_to(self, needs: Labels) -> "Stock":
        return self.only([subpool for subpool in self.subpools if needs <= subpool.labels])

    def only(self, subpools: Sequence[Subpool]) -> "Stock":
        return self if len(subpools) == len(self.subpools) else replace(self, subpools=subpools)

    def after(self, workers: Sequence[Worker]) -> "Stock":
        return replace(self, withheld=self.withheld.union(workers), taken=self.taken.union(workers))

    @property
    def free(self) -> int:
        return self.outside(frozenset())[1]

    @property
    def free_by_kind(self) -> dict[Labels, int]:
        return {subpool.labels: self.only([subpool]).free for subpool in self.subpools}

    def buckets_of(self, name: str) -> list[Bucket]:
        buckets = machine.buckets if (machine := self.machines.get(name)) else {}
        return [buckets[subpool] for subpool in self.subpools if subpool in buckets]

    def free_in(self, buckets: Iterable[Bucket]) -> Iterator[Worker]:
        workers = (worker for bucket in buckets if bucket.counted_free for worker in bucket.free.values())
        return (worker for worker in workers if worker not in self.withheld)

    def best_fits(self, needed: int) -> Iterator[Bucket]:
        """Buckets with free workers: first those that have just enough, last those that have fewest."""
        for _, group in groupby(self.subpools, lambda subpool: len(subpool.labels)):
            alike = list(group)
            least = min(needed, len(alike[0].by_free))
            for free in (*range(least, len(alike[0].by_free)), *range(least - 1, 0, -1)):
                for subpool in alike:
                    yield from subpool.by_free[free]

    def has_free_outside(self, names: Set[str], count: int) -> bool:
        """Unlike `outside`, it is quick however many they are, unless nearly all free workers are theirs."""
        buckets = (bucket for bucket in self.best_fits(1) if bucket.machine.name not in names)
        return len([*islice(self.free_in(buckets), count)]) == count

    def outside(self, names: Set[str]) -> tuple[int, int]:
        """The live workers and the free ones, on all but those machines."""
        live, free = (
            sum(subpool.live for subpool in self.subpools),
            sum(subpool.free for subpool in self.subpools),
        )
        for machine in filter(None, map(self.machines.get, names)):
            for subpool, bucket in machine.buckets.items():
                if subpool in self.subpools:
                    live, free = live - bucket.counted_live, free - bucket.counted_free
        for worker in self.withheld:
            if worker.bucket.subpool in self.subpools and worker.machine.name not in names:
                free -= 1
                if worker in self.taken:
                    live -= 1
        return live, free
