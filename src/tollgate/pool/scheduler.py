"""Places builds on workers, and follows each shard to its end. It does no I/O and reads no clock.

A build is queued, then offered to a worker for each shard, and started once they have all accepted.
Until then a worker that fails only sends it back to the queue. After that, it makes the build lost.
"""

import heapq
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from tollgate.base.config import Config
from tollgate.core.effects import Dispatch
from tollgate.core.model import Build, Seat, ShardResult
from tollgate.packs.ticket import Ticket
from tollgate.pool.interface import PoolListener
from tollgate.pool.machine_health import MachineHealth, MachineRun
from tollgate.pool.quarantine import Quarantine
from tollgate.pool.roster import Roster, Worker
from tollgate.protocol.connection import silence_seconds
from tollgate.protocol.messages import Held, Limit, Order, Report, Start, Stop

# As shares of the worker lease: the time to accept an offer, and to come back after hanging up.
ACCEPT_SHARE = 0.5
RETURN_SHARE = 0.25
BUILDS_PER_TURN = 200


@dataclass(slots=True, eq=False)
class Request:
    dispatch: Dispatch
    ticket: Ticket

    @property
    def shards(self) -> Sequence[int]:
        return self.dispatch.only or range(self.dispatch.shards)


@dataclass(slots=True, eq=False)
class Placement:
    build: int
    # By shard.
    seats: dict[int, Seat]
    # None if an earlier leader started it.
    request: Request | None
    started: bool = False
    lost: bool = False
    spoiled: bool = False
    # The machines on which a shard has been silent for unusually long.
    silent_on: set[str] = field(default_factory=set)
    # By machine. Empty if an earlier leader started it.
    visits: dict[str, MachineRun] = field(default_factory=dict)
    # Empty until one of its workers has been heard.
    tree: str = ""
    # Shards by index: those not yet seen on their worker, and those whose result was passed on.
    unseen: set[int] = field(default_factory=set)
    ended: set[int] = field(default_factory=set)
    # By shard: how many of its symptoms were passed on.
    symptoms: Counter[int] = field(default_factory=Counter)

    @property
    def workers(self) -> list[str]:
        return [seat.worker for seat in self.seats.values()]


class Scheduler:
    def __init__(
        self,
        config: Config,
        epoch: int,
        listener: PoolListener,
        send: Callable[[str, str, Order], None],
    ) -> None:
        self.roster = Roster(config.shards)
        # Results that the listener has, and whose workers wait to hear that they are stored.
        self.unacknowledged: list[tuple[Placement, int]] = []
        self._config = config
        self._job_digest = config.job_digest
        self._jobs = [(job, shard) for job in config.jobs for shard in range(job.shards)]
        self._lease = config.cluster.worker_lease_seconds
        self._epoch = epoch
        self._listener = listener
        self._send = send
        self._health = MachineHealth(listener.changes_in)
        self._quarantine = Quarantine(self.roster, max(config.queue.min_workers or 0, config.shards))
        self._now = 0.0
        self._queued: dict[int, Request] = {}
        # (priority, build). An entry that no longer matches `_queued` is skipped.
        self._order: list[tuple[int, int]] = []
        self._placements: dict[int, Placement] = {}
        self._by_tree: dict[str, list[Placement]] = {}
        # By shard: the limit for hangs that workers are given.
        self._limits = [listener.hang_limit(shard) for shard in range(config.shards)]
        # By worker: the shard that it should hold.
        self._wanted: dict[str, tuple[Placement, int]] = {}
        # Builds that the last leader may have offered, with the workers found holding them.
        self._inherited: dict[int, set[str]] = {}
        # Deadlines. An absent worker's comes with whether its machine is to blame.
        self._unseen_until: dict[Placement, float] = {}
        self._absent_until: dict[str, tuple[float, bool]] = {}
        self._deferring_until: float | None = None
        self._deferred: set[str] = set()

    def adopt(self, builds: Iterable[Build]) -> None:
        for build in builds:
            if build.state != "running":
                self._inherited[build.id] = set()
                continue
            seats = dict(zip(build.shard_numbers, build.seats, strict=True))
            placement = Placement(build.id, seats, None, started=True)
            placement.ended = {result.shard for result in build.results}
            placement.spoiled = build.failure is not None
            self._seat(placement, self._lease)

    def dispatch(self, dispatch: Dispatch, ticket: Ticket) -> None:
        if dispatch.build not in self._placements:
            self._enqueue(Request(dispatch, ticket))

    def release(self, build: int) -> None:
        self._queued.pop(build, None)
        self._reconcile_all(self._inherited.pop(build, ()))
        if placement := self._placements.get(build):
            self._unseat(placement)

    def acknowledge(self, results: Iterable[tuple[Placement, int]]) -> None:
        for placement, shard in results:
            self._vacate(placement, shard)

    def running_on(self, build: int, shard: int, worker: str) -> bool:
        placement, index = self._wanted.get(worker, (None, 0))
        return placement is not None and (placement.build, index) == (build, shard) and not placement.lost

    def place(self) -> bool:
        """Serves the queue in order, so that its front never starves. True: call again for more.

        Only a copy that waits for another machine is passed over, and only while its twin runs.
        """
        for build in self._inherited.keys() & self._queued.keys():
            self._claim(self._queued[build])
        passed_over, turns = [], 0
        while self._order and turns < BUILDS_PER_TURN:
            priority, build = self._order[0]
            request = self._queued.get(build)
            if request is None or request.dispatch.priority != priority:
                heapq.heappop(self._order)
                turns += 1
            elif self._waits_for_another_machine(request):
                passed_over.append(heapq.heappop(self._order))
            elif workers := self._take(request):
                self._offer(request, self._arrange(request, workers))
                turns += 1
            else:
                break
        for entry in passed_over:
            heapq.heappush(self._order, entry)
        return turns == BUILDS_PER_TURN

    def heard(self, cell: str, report: Report) -> None:
        if worker := self.roster.heard(cell, report):
            self._absent_until.pop(worker.name, None)
            self._reconcile(worker)

    def gone(self, cell: str, name: str, *, silent: bool) -> None:
        if worker := self.roster.workers.get(name):
            grace = self._lease - silence_seconds(self._lease) if silent else self._lease * RETURN_SHARE
            self._detach(worker, cell, grace, blame=True)

    def cut(self, cell: str) -> None:
        for worker in [each for each in self.roster.workers.values() if each.cell == cell or each.hearsay]:
            self._detach(worker, cell, self._lease, blame=False)

    def tick(self, seconds: float, *, blind: bool = False) -> None:
        """`blind`: no cell answers. The jobs may well be running, and could not be run elsewhere."""
        self._now = now = self._now + seconds
        for name, (deadline, blame) in list(self._absent_until.items()):
            if deadline <= now:
                self._give_up_on(self.roster.workers[name], blame, blind)
        for placement, deadline in list(self._unseen_until.items()):
            if blind and placement.started:
                self._unseen_until[placement] = now + self._lease
            elif deadline <= now and placement in self._unseen_until:
                worker = placement.seats[min(placement.unseen)].worker
                self._lose(placement, f"worker {worker} was not found holding its shard", None)
        for machine, count in self._health.slow_machines(now):
            self._quarantine.found_slow(machine, count, now)
        for machine in self._quarantine.tick(now):
            self._health.forget(machine)
        while self._inherited and now >= self._lease:
            self._reconcile_all(self._inherited.popitem()[1])
        if self._deferring_until is not None and self._deferring_until <= now:
            self._reconcile_all(self._deferred)
            self._deferred.clear()

    def _waits_for_another_machine(self, request: Request) -> bool:
        """Two copies that hang on one machine blame nobody, so a second one there would be wasted."""
        dispatch, count = request.dispatch, len(request.shards)
        copies = self._by_tree.get(dispatch.tree, ())
        twins = (copy for copy in copies if not (copy.request and copy.request.dispatch.is_hint))
        used = {seat.machine for twin in twins for seat in twin.seats.values()}
        if len(used) != 1 or dispatch.is_hint or dispatch.prefer:
            return False
        live, free = self.roster.outside(used)
        return free < count <= live and self.roster.outside(set())[1] >= count

    def _arrange(self, request: Request, workers: list[Worker]) -> list[Worker]:
        """By shard. Where a retry or a copy must use the same machines, each shard moves to another."""
        workers.sort(key=lambda worker: (worker.report.machine, worker.name))
        copies = self._by_tree.get(request.dispatch.tree, ())
        used = {(shard, seat.machine) for copy in copies for shard, seat in copy.seats.items()}
        first = request.dispatch.attempt - 1
        turns = ((first + step) % len(workers) for step in range(len(workers) if used else 1))
        return min(
            (workers[turn:] + workers[:turn] for turn in turns),
            key=lambda order: len(
                used & {*zip(request.shards, (each.report.machine for each in order), strict=True)}
            ),
        )

    def _take(self, request: Request) -> list[Worker] | None:
        """A build would rather wait than go where it is shunned, but not where it is only unwelcome."""
        dispatch, count, quarantine = request.dispatch, len(request.shards), self._quarantine
        copies = self._by_tree.get(dispatch.tree, ())
        doubtful = self._health.doubtful(self.roster.live_machines) if dispatch.attempt > 1 else ()
        hanging = (machine for copy in copies for machine in copy.silent_on)
        shunned = {*dispatch.avoid, *doubtful, *hanging, *quarantine.barred} - {*dispatch.prefer}
        # A machine is tried again on a hint, which decides nothing if it goes wrong.
        prefer = dispatch.prefer or (quarantine.awaiting_trial[:1] if dispatch.is_hint else ())
        sick = quarantine.avoided - {*prefer}
        used = {seat.machine for copy in copies for seat in copy.seats.values()} - {*prefer}
        for unwelcome in filter(None, (sick | used, sick)):
            if workers := self.roster.take(count, shunned | unwelcome, strictly=True, prefer=prefer):
                return workers
        return self.roster.take(count, shunned, prefer=prefer)

    def _index(self, placement: Placement, tree: str) -> None:
        if not placement.tree:
            placement.tree = tree
            self._by_tree.setdefault(tree, []).append(placement)

    def _enqueue(self, request: Request) -> None:
        self._queued[request.dispatch.build] = request
        heapq.heappush(self._order, (request.dispatch.priority, request.dispatch.build))
        if len(self._order) > 2 * len(self._queued) + 1000:
            self._order = sorted((queued.dispatch.priority, build) for build, queued in self._queued.items())

    def _claim(self, request: Request) -> None:
        """Takes over the last leader's offer if every shard of it is still held."""
        names = self._inherited.pop(request.dispatch.build)
        holders = {}
        for name in sorted(names & self.roster.workers.keys() - self._wanted.keys()):
            worker = self.roster.workers[name]
            held = worker.report.held
            if worker.cell and held and _fresh(held) == self._held(request, held.shard, held.epoch):
                holders[held.shard] = worker
        if sorted(holders) == list(request.shards):
            self._offer(request, [holders[shard] for shard in sorted(holders)])
        self._reconcile_all(names)

    def _offer(self, request: Request, workers: list[Worker]) -> None:
        del self._queued[request.dispatch.build]
        seats = {
            shard: Seat(worker.name, worker.report.machine)
            for shard, worker in zip(request.shards, workers, strict=True)
        }
        placement = Placement(request.dispatch.build, seats, request)
        machines = (seat.machine for seat in seats.values())
        placement.visits = self._health.started(
            placement.build, machines, self._now, whole=not request.dispatch.only
        )
        self._quarantine.started(placement.visits.values())
        self._index(placement, request.dispatch.tree)
        self._seat(placement, self._lease * ACCEPT_SHARE)

    def _seat(self, placement: Placement, seconds: float) -> None:
        self._placements[placement.build] = placement
        placement.unseen = placement.seats.keys() - placement.ended
        for shard in placement.unseen:
            self._wanted[placement.seats[shard].worker] = (placement, shard)
        if placement.unseen:
            self._unseen_until[placement] = self._now + seconds
        self._reconcile_all(placement.workers)

    def _unseat(self, placement: Placement) -> None:
        del self._placements[placement.build]
        for visit in placement.visits.values():
            visit.end(self._now)
        if copies := self._by_tree.get(placement.tree):
            copies.remove(placement)
            if not copies:
                del self._by_tree[placement.tree]
        self._unseen_until.pop(placement, None)
        for shard in placement.seats:
            self._vacate(placement, shard)

    def _vacate(self, placement: Placement, shard: int) -> None:
        name = placement.seats[shard].worker
        if self._wanted.get(name) == (placement, shard):
            del self._wanted[name]
            self._reconcile_all([name])

    def _reconcile_all(self, names: Iterable[str]) -> None:
        for name in list(names):
            if worker := self.roster.workers.get(name):
                self._reconcile(worker)

    def _reconcile(self, worker: Worker) -> None:
        """Compares what the worker holds with what it should hold."""
        if worker.cell:
            held, wanted = worker.report.held, self._wanted.get(worker.name)
            if wanted and held and (held.build, held.shard) == (wanted[0].build, wanted[1]):
                limit = self._limits[held.shard]
                if held.limit and not held.ending and not held.limit.is_close(limit):
                    self._send(worker.cell, worker.name, Limit(build=held.build, limit=limit))
                self._follow(*wanted, held)
            else:
                if held and not self._spares(worker, held):
                    self._send(worker.cell, worker.name, Stop(build=held.build))
                if wanted:
                    self._missing(*wanted, worker, worker.cell)
        busy = worker.awaited or worker.report.held is not None or worker.name in self._wanted
        self.roster.mark(worker, busy=busy)

    def _spares(self, worker: Worker, held: Held) -> bool:
        if held.build in self._inherited:
            self._inherited[held.build].add(worker.name)
            return True
        if held.epoch > self._epoch:
            # This leader has most likely been deposed, and is about to find out.
            self._deferring_until = self._deferring_until or self._now + self._lease
            if self._now < self._deferring_until:
                self._deferred.add(worker.name)
                return True
        return False

    def _missing(self, placement: Placement, shard: int, worker: Worker, cell: str) -> None:
        if shard in placement.ended or placement.lost:
            return
        if shard not in placement.unseen:
            self._lose(placement, f"worker {worker.name} came back without its shard", worker.report.machine)
        elif placement.started or placement.request is None:
            # Not at once: the report may be an old one, from a cell that was paused.
            soon = self._now + self._lease * RETURN_SHARE
            self._unseen_until[placement] = min(self._unseen_until[placement], soon)
        elif worker.report.held is None:
            worker.awaited = True
            self._send(cell, worker.name, self._start_order(placement.request, shard))

    def _held(self, request: Request, shard: int, epoch: int) -> Held:
        build, tree = request.dispatch.build, request.dispatch.tree
        return Held(build=build, shard=shard, tree=tree, job_digest=self._job_digest, epoch=epoch)

    def _start_order(self, request: Request, shard: int) -> Start:
        job, job_shard = self._jobs[shard]
        return Start(
            held=replace(self._held(request, shard, self._epoch), limit=self._limits[shard]),
            attempt=request.dispatch.attempt,
            job=job,
            job_shard=job_shard,
            ticket=request.ticket,
            patience=request.dispatch.patience,
            prepare_seconds=self._config.cluster.prepare_seconds,
            log_bytes=self._config.retention.log_bytes_per_shard,
        )

    def _follow(self, placement: Placement, shard: int, held: Held) -> None:
        self._index(placement, held.tree)
        placement.unseen.discard(shard)
        if not placement.unseen:
            self._unseen_until.pop(placement, None)
        if placement.started:
            self._pass_on(placement, shard, held)
        elif not placement.unseen:
            placement.started = True
            if self._listener.build_started(placement.build, tuple(placement.seats.values())):
                # Some shards may have ended already.
                self._reconcile_all(placement.workers)
            else:
                self.release(placement.build)

    def _pass_on(self, placement: Placement, shard: int, held: Held) -> None:
        if shard in placement.ended or placement.lost:
            return
        seat = placement.seats[shard]
        for symptom in held.symptoms[placement.symptoms[shard] :]:
            placement.symptoms[shard] += 1
            if symptom.test is None:
                placement.silent_on.add(seat.machine)
            self._listener.symptom_seen(placement.build, symptom)
        if held.error is not None:
            self._blame(placement, seat.machine, held.error)
            why = f"worker {seat.worker}: {held.error}"
            if held.aborted:
                placement.lost = True
                self._unseen_until.pop(placement, None)
                self._listener.build_aborted(placement.build, why, seat.machine)
            else:
                self._lose(placement, why, None)
        elif ending := held.ending:
            placement.ended.add(shard)
            if visit := placement.visits.get(seat.machine):
                visit.end_shard(self._now)
            if ending.outcome != "passed":
                self._blame(
                    placement, seat.machine, f"build {placement.build} failed", named_test=bool(ending.test)
                )
            elif len(placement.ended) == len(placement.seats) and not placement.spoiled:
                self._health.passed(placement.visits.values(), self._now)
            self.unacknowledged.append((placement, shard))
            result = ShardResult(
                shard=shard,
                worker=seat.worker,
                tree=ending.tree,
                outcome=ending.outcome,
                seconds=ending.seconds,
                test=ending.test,
                excerpt=ending.excerpt,
                silence=ending.silence,
            )
            self._listener.shard_ended(placement.build, result)
            self._update_limit(shard)

    def _update_limit(self, shard: int) -> None:
        """Only a marked change is passed on, since it goes to every worker that runs that shard."""
        limit = self._listener.hang_limit(shard)
        if not limit.is_close(self._limits[shard]):
            self._limits[shard] = limit
            self._reconcile_all(name for name, (_, other) in self._wanted.items() if other == shard)

    def _detach(self, worker: Worker, cell: str, grace: float, *, blame: bool) -> None:
        worker.hearsay.pop(cell, None)
        if worker.cell != cell:
            return
        worker.cell = None
        self._absent_until[worker.name] = (self._now + grace, blame)
        self._reconcile(worker)
        placement, shard = self._wanted.get(worker.name, (None, 0))
        if placement and not placement.started and shard in placement.unseen:
            self._take_back(placement)
        if worker.hearsay:
            self.heard(*worker.hearsay.popitem())

    def _give_up_on(self, worker: Worker, blame: bool, blind: bool) -> None:
        del self._absent_until[worker.name]
        self.roster.forget(worker)
        placement, shard = self._wanted.get(worker.name, (None, 0))
        if placement is None or shard in placement.ended:
            return
        if blame:
            self._lose(placement, f"worker {worker.name} went away", worker.report.machine)
        elif blind and placement.started and not placement.lost:
            placement.unseen.add(shard)
            self._unseen_until[placement] = self._now + self._lease
        else:
            self._lose(placement, f"the cell of worker {worker.name} went away, and it found no other", None)

    def _take_back(self, placement: Placement) -> None:
        self._unseat(placement)
        if placement.request:
            self._enqueue(placement.request)

    def _lose(self, placement: Placement, why: str, machine: str | None) -> None:
        if not placement.started:
            self._take_back(placement)
        elif not placement.lost:
            placement.lost = True
            self._unseen_until.pop(placement, None)
            if machine:
                self._blame(placement, machine, why, died=True)
            self._listener.build_lost(placement.build, why, machine)

    def _blame(
        self, placement: Placement, machine: str, why: str, *, named_test: bool = False, died: bool = False
    ) -> None:
        """Only a build's first mishap counts against a machine."""
        if placement.spoiled:
            return
        placement.spoiled = True
        if (visit := placement.visits.get(machine)) and (
            count := self._health.failed(visit, self._now, named_test=named_test, died=died)
        ):
            self._quarantine.found_failing(visit, count, why, self._now)


def _fresh(held: Held) -> Held:
    return Held(
        build=held.build, shard=held.shard, tree=held.tree, job_digest=held.job_digest, epoch=held.epoch
    )
