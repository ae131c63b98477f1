"""Models of the worker nodes. They obey the production scheduler, and report to it as real ones do.

Orders arrive at once. A node's news waits in `unheard`, so whoever plays the world decides how late it is.
"""

from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from tollgate.base.config import Job as JobConfig
from tollgate.core.model import Focus, Outcome, Seat, ShardResult, Symptom
from tollgate.core.outcomes import Failed, Lost, Passed, ShardOutcome, TimedOut
from tollgate.protocol.messages import Greet, Held, Limit, Report, Start, WorkerCommand


@dataclass(eq=False, slots=True)
class Run:
    """One placement of a build, and what really happened on its workers."""

    build: int
    tree: str
    attempt: int
    # The numbers of its shards, in the order of `seats`.
    shards: tuple[int, ...]
    seats: tuple[Seat, ...]
    started_at: float
    results: dict[int, ShardResult] = field(default_factory=dict)
    # Every shard and outcome that its workers have told of. A shard that ends again keeps both.
    told: set[tuple[int, Outcome]] = field(default_factory=set)
    aborted_on: set[str] = field(default_factory=set)
    focus: Focus | None = None
    quarantined: tuple[str, ...] = ()
    # The tests that its jobs confirmed.
    confirmed: tuple[str, ...] = ()
    # By shard, under a jobs file: the job that it was ordered to run, and its number in that job.
    jobs: dict[int, tuple[JobConfig, int]] = field(default_factory=dict)

    @property
    def unfinished(self) -> list[int]:
        return [shard for shard in self.shards if shard not in self.results]

    def seat(self, shard: int) -> Seat:
        return self.seats[self.shards.index(shard)]

    def end(self, shard: int, outcome: Outcome, seconds: float, test: str | None = None) -> ShardResult:
        worker = self.seat(shard).worker
        self.told.add((shard, outcome))
        self.results[shard] = ShardResult(
            shard=shard, worker=worker, tree=self.tree, outcome=outcome, seconds=seconds, test=test
        )
        return self.results[shard]


@dataclass(eq=False, slots=True)
class Job:
    """One shard on its node, from the order to start until it ends or is stopped."""

    node: "Node"
    run: Run
    order: Start
    began_at: float

    @property
    def shard(self) -> int:
        return self.order.held.shard

    @property
    def held(self) -> Held:
        assert self.node.held and self.running
        return self.node.held

    @property
    def running(self) -> bool:
        return self.node.job is self


@dataclass(eq=False, slots=True)
class Node:
    seat: Seat
    attached: bool = True
    # Whether it left without closing its connection.
    silent: bool = False
    leaving: bool = False
    why_unsealed: str = ""
    labels: tuple[str, ...] = ()
    boots: int = 0
    serial: int = 0
    held: Held | None = None
    job: Job | None = None

    def report(self) -> Report:
        self.serial += 1
        worker, machine = self.seat.worker, self.seat.machine
        return Report(
            worker=worker,
            machine=machine,
            boot=str(self.boots),
            serial=self.serial,
            held=self.held,
            leaving=self.leaving,
            why_unsealed=self.why_unsealed,
            labels=self.labels,
        )


class Workers:
    # Whether to fill in `Run.jobs`, which a large day has no memory for.
    notes_jobs = False

    def __init__(self, count: int, machines: int, clock: Callable[[], float]) -> None:
        self.seats = [Seat(f"w{number}", f"m{number % machines}") for number in range(count)]
        self.nodes = {seat.worker: Node(seat) for seat in self.seats}
        self.unheard = dict(self.nodes)
        # Every run there ever was, by build.
        self.history: dict[int, list[Run]] = {}
        self.worker_seconds = 0.0
        self.on_job: Callable[[Job], None] = lambda job: None
        self.on_limit: Callable[[Job], None] = lambda job: None
        self._clock = clock

    @property
    def busy(self) -> list[Node]:
        return [node for node in self.nodes.values() if node.held]

    @property
    def jobs(self) -> list[Job]:
        """The running ones, by build and shard."""
        jobs = (node.job for node in self.nodes.values() if node.job)
        return sorted(jobs, key=lambda job: (job.run.build, job.shard))

    @property
    def runs(self) -> list[Run]:
        """Those with a running job."""
        return list(dict.fromkeys(job.run for job in self.jobs))

    def obey(self, orders: Sequence[tuple[str, WorkerCommand]]) -> None:
        """`orders` are all that one call of the scheduler gave, so they hold every shard of a new offer."""
        offers: dict[int, dict[int, Seat]] = defaultdict(dict)
        for name, order in orders:
            if isinstance(order, Start):
                offers[order.held.build][order.held.shard] = self.nodes[name].seat
        for name, order in orders:
            node = self.nodes[name]
            if isinstance(order, Start):
                self._start(node, order, self._run_of(order, offers[order.held.build]))
            elif node.attached and node.held and node.held.build == order.build:
                if isinstance(order, Limit):
                    self._set_limit(node, node.held, order)
                elif isinstance(order, Greet):
                    self._greet(node, node.held, order)
                else:
                    self._hold(node, None)

    def _run_of(self, order: Start, offer: dict[int, Seat]) -> Run:
        """An order that is repeated belongs to the run that it first began."""
        held = order.held
        runs, shards = self.history.setdefault(held.build, []), tuple(sorted(offer))
        for run in reversed(runs):
            if all(shard in run.shards and run.seat(shard) == seat for shard, seat in offer.items()):
                return run
        seats = tuple(offer[shard] for shard in shards)
        runs.append(
            Run(held.build, held.tree, order.attempt, shards, seats, self._clock(), focus=order.focus)
        )
        runs[-1].quarantined = order.quarantined
        return runs[-1]

    def _start(self, node: Node, order: Start, run: Run) -> None:
        if node.attached:
            self.unheard[node.seat.worker] = node
            if node.held is None and not node.leaving:
                node.held, node.job = order.held, Job(node, run, order, self._clock())
                if self.notes_jobs:
                    run.jobs[order.held.shard] = order.job, order.job_shard
                self.on_job(node.job)

    def _set_limit(self, node: Node, held: Held, order: Limit) -> None:
        node.held, self.unheard[node.seat.worker] = replace(held, limit=order.limit), node
        if node.job:
            self.on_limit(node.job)

    def _greet(self, node: Node, held: Held, order: Greet) -> None:
        if node.job:
            node.held = replace(held, greeted_by=max(order.epoch, held.greeted_by))
            self.unheard[node.seat.worker] = node

    def _hold(self, node: Node, held: Held | None) -> None:
        """Its job is over."""
        if node.job:
            self.worker_seconds += self._clock() - node.job.began_at
        node.held, node.job = held, None
        self.unheard[node.seat.worker] = node

    # What befalls a running job.

    def prepare(self, job: Job, preparing: bool) -> None:
        if job.running:
            job.node.held = replace(job.held, preparing=preparing)
            self.unheard[job.node.seat.worker] = job.node

    def show(self, job: Job, symptoms: tuple[Symptom, ...]) -> None:
        job.node.held = replace(job.held, symptoms=symptoms)
        self.unheard[job.node.seat.worker] = job.node

    def end(
        self,
        job: Job,
        outcome: Outcome,
        seconds: float,
        test: str | None = None,
        silence: float | None = None,
        confirmed: tuple[str, ...] = (),
    ) -> None:
        job.run.end(job.shard, outcome, seconds, test)
        job.run.confirmed += confirmed
        tree = job.run.tree
        ended: ShardOutcome = TimedOut(tree=tree, seconds=seconds, silence=silence)
        if outcome == "passed":
            ended = Passed(tree=tree, seconds=seconds, silence=silence, confirmed=confirmed)
        elif outcome == "failed":
            ended = Failed(tree=tree, seconds=seconds, test=test, confirmed=confirmed)
        self._hold(job.node, replace(job.held, outcome=ended))

    def err(self, job: Job, error: str, *, aborted: bool = False) -> None:
        """`aborted`: the tree could not be checked out, or its job destroyed its own run."""
        if aborted:
            job.run.aborted_on.add(job.node.seat.machine)
        self._hold(
            job.node, replace(job.held, outcome=Lost(fault="tree" if aborted else "machine", why=error))
        )

    # What befalls a node.

    def give_notice(self, node: Node) -> None:
        node.leaving = True
        self.unheard[node.seat.worker] = node

    def restart(self, node: Node) -> None:
        """It forgets its shard."""
        node.boots, node.serial, node.leaving = node.boots + 1, 0, False
        self._hold(node, None)

    def detach(self, node: Node, *, silent: bool = False) -> None:
        node.attached, node.silent = False, silent
        self.unheard[node.seat.worker] = node

    def attach(self, node: Node) -> None:
        node.attached = True
        self.unheard[node.seat.worker] = node
