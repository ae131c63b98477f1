"""A model of the pool. It frees a build's workers only when told to, so a missing `Release` shows."""

from dataclasses import dataclass, field

from tollgate.core.effects import Dispatch
from tollgate.core.model import Outcome, Seat, ShardResult


@dataclass(eq=False)
class Run:
    """One placement of a build, and what really happened on its workers."""

    build: int
    tree: str
    seats: tuple[Seat, ...]
    started_at: float
    results: dict[int, ShardResult] = field(default_factory=dict)
    # Shards whose result is in the store.
    acknowledged: set[int] = field(default_factory=set)
    lost: bool = False
    lost_machine: str | None = None

    @property
    def unfinished(self) -> list[int]:
        return [] if self.lost else [shard for shard in range(len(self.seats)) if shard not in self.results]

    def end(self, shard: int, outcome: Outcome, now: float, test: str | None = None) -> ShardResult:
        self.results[shard] = ShardResult(
            shard=shard,
            worker=self.seats[shard].worker,
            tree=self.tree,
            outcome=outcome,
            seconds=now - self.started_at,
            test=test,
        )
        return self.results[shard]


class Workers:
    def __init__(self, count: int, machines: int) -> None:
        self.seats = [Seat(f"w{number}", f"m{number % machines}") for number in range(count)]
        # The first so many seats are in service.
        self.live = count
        self.waiting: dict[int, Dispatch] = {}
        self.runs: list[Run] = []
        # Every run there ever was, by build.
        self.history: dict[int, list[Run]] = {}

    @property
    def machines(self) -> int:
        return len({seat.machine for seat in self.seats[: self.live]})

    @property
    def busy(self) -> set[Seat]:
        return {seat for run in self.runs for seat in run.seats}

    def place_waiting(self, now: float) -> list[Run]:
        placed = []
        for order in sorted(self.waiting.values(), key=lambda order: (order.priority, order.build)):
            if (run := self.place(order, now)) is None:
                break
            del self.waiting[order.build]
            placed.append(run)
        return placed

    def place(self, order: Dispatch, now: float) -> Run | None:
        busy = self.busy
        free = [seat for seat in self.seats[: self.live] if seat not in busy]
        if len(free) < order.shards:
            return None
        free.sort(key=lambda seat: seat.machine in order.avoid)
        # Where a build needs every machine, its shards still change places from one try to the next.
        seats = (free[(shard + order.attempt - 1) % order.shards] for shard in range(order.shards))
        run = Run(order.build, order.tree, tuple(seats), now)
        self.runs.append(run)
        self.history.setdefault(order.build, []).append(run)
        return run

    def release(self, build: int) -> None:
        self.waiting.pop(build, None)
        self.runs = [run for run in self.runs if run.build != build]

    def stop(self, run: Run) -> None:
        self.runs = [other for other in self.runs if other is not run]

    def adopt(self, live_builds: set[int]) -> None:
        self.waiting.clear()
        self.runs = [run for run in self.runs if run.build in live_builds]
