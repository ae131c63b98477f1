"""A build's place on the workers, and the table of all such places."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from enum import Enum, auto

from tollgate.core.effects import Dispatch
from tollgate.core.model import Seat
from tollgate.packs.ticket import Ticket
from tollgate.pool.labels import Labels


@dataclass(slots=True, eq=False)
class Request:
    dispatch: Dispatch
    ticket: Ticket
    # Its shards are grouped by what they need of their workers. The most demanding come first.
    groups: dict[Labels, list[int]] = field(default_factory=dict)

    @property
    def shards(self) -> Sequence[int]:
        return self.dispatch.only or range(self.dispatch.shards)

    @property
    def wanted(self) -> dict[Labels, int]:
        """How many workers it needs with each set of labels."""
        return {needs: len(shards) for needs, shards in self.groups.items()}

    def needs(self, shard: int) -> Labels:
        return next(needs for needs, shards in self.groups.items() if shard in shards)


class Stage(Enum):
    # Some workers have yet to accept. If one fails, the build is lost.
    OFFERED = auto()
    # The core knows its seats. If a worker fails, its shard is moved or the build is lost.
    STARTED = auto()
    # The core knows that too, and hears nothing more of it.
    LOST = auto()


@dataclass(slots=True, eq=False)
class Placement:
    build: int
    stage: Stage
    # Each shard has one seat.
    seats: dict[int, Seat]
    # None if an earlier leader started it. Its tree is then unknown until one of its workers is heard.
    request: Request | None = None
    tree: str | None = None
    # See `Held.offer`.
    offer: int = 0
    # Shards by number: those whose result was passed on, and those not yet seen on their worker.
    ended: set[int] = field(default_factory=set)
    unseen: set[int] = field(default_factory=set)
    # These shards were given to another worker after the start.
    moved: set[int] = field(default_factory=set)
    # The shards that the listener takes to be preparing.
    preparing: set[int] = field(default_factory=set)
    # The shards whose workers have said that they are leaving.
    leaving: set[int] = field(default_factory=set)
    # Its own job could have told one of those workers to leave.
    may_have_given_notice: bool = False
    # This has the `Report.boot` of the process that was offered each shard, by shard and worker.
    ordered: dict[tuple[int, str], str] = field(default_factory=dict)
    # This counts, for each shard, the symptoms that were passed on.
    symptoms: dict[int, int] = field(default_factory=dict)
    # The machines on which a shard has been silent for unusually long.
    silent_on: set[str] = field(default_factory=set)
    # It is the run of a side build, so nothing is learnt from it.
    is_side_build: bool = False
    # It is a side build that nobody waits for, so it also gives way to a try.
    is_advice: bool = False

    @property
    def is_hint(self) -> bool:
        return self.is_side_build or (self.request is not None and self.request.dispatch.is_hint)

    def awaits(self, shard: int) -> bool:
        """Whether news of that shard still matters."""
        return shard not in self.ended and self.stage is not Stage.LOST


# A placement, and the number of one of its shards.
PlacedShard = tuple[Placement, int]


class Placements:
    def __init__(self) -> None:
        self.by_build: dict[int, Placement] = {}
        # The shard that each worker should hold.
        self.by_worker: dict[str, PlacedShard] = {}
        self._by_tree: dict[str, list[Placement]] = {}
        # The part of each that is for side builds, oldest first.
        self.side_builds: dict[int, Placement] = {}
        self.workers_aside: set[str] = set()

    def of_tree(self, tree: str) -> Sequence[Placement]:
        return self._by_tree.get(tree, ())

    def add(self, placement: Placement) -> None:
        self.by_build[placement.build] = placement
        placement.unseen = placement.seats.keys() - placement.ended
        for shard in placement.unseen:
            self.by_worker[placement.seats[shard].worker] = (placement, shard)
        if placement.is_side_build:
            self.side_builds[placement.build] = placement
            self.workers_aside.update(placement.seats[shard].worker for shard in placement.unseen)

    def move(self, placement: Placement, shard: int, seat: Seat) -> list[str]:
        """Returns the workers that it concerns."""
        vacated = self.vacate([(placement, shard)])
        placement.seats[shard], self.by_worker[seat.worker] = seat, (placement, shard)
        placement.moved.add(shard)
        placement.unseen.add(shard)
        placement.preparing.discard(shard)
        placement.leaving.discard(shard)
        return [*vacated, seat.worker]

    def set_tree(self, placement: Placement, tree: str) -> None:
        placement.tree = tree
        self._by_tree.setdefault(tree, []).append(placement)

    def remove(self, placement: Placement) -> list[str]:
        """Returns the workers that it still had."""
        del self.by_build[placement.build]
        self.side_builds.pop(placement.build, None)
        if placement.tree is not None:
            self._by_tree[placement.tree].remove(placement)
            if not self._by_tree[placement.tree]:
                del self._by_tree[placement.tree]
        return self.vacate([(placement, shard) for shard in placement.seats])

    def vacate(self, placed: Sequence[PlacedShard]) -> list[str]:
        """Returns the workers that still had those shards."""
        vacated = []
        for placement, shard in placed:
            name = placement.seats[shard].worker
            if self.by_worker.get(name) == (placement, shard):
                del self.by_worker[name]
                self.workers_aside.discard(name)
                vacated.append(name)
        return vacated
