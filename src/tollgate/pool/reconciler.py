"""Makes each worker hold the shard that is placed on it, and tells the listener how the shards fare.

It does no I/O and reads no clock. A change of placements only lists the workers that it concerns. They are
compared with what they should hold once that change is complete, so no method is entered twice.
"""

from collections import deque
from collections.abc import Callable, Iterable, Sequence
from itertools import count

from msgspec.structs import replace

from tollgate.base.config import Config
from tollgate.core.model import Build, Seat
from tollgate.core.outcomes import Failed, Lost, Passed, Ran, ShardOutcome, TimedOut
from tollgate.core.side_builds.model import GAVE_WAY
from tollgate.pool.choice import choose_stand_in
from tollgate.pool.commands import CommandWriter
from tollgate.pool.crowded_hosts import CrowdedHosts
from tollgate.pool.hosts import host_of
from tollgate.pool.interface import PoolListener
from tollgate.pool.labels import Labels
from tollgate.pool.machine_health import MachineHealth
from tollgate.pool.placement import PlacedShard, Placement, Placements, Request, Stage
from tollgate.pool.roster import Roster
from tollgate.pool.stock import Worker
from tollgate.protocol.connection import silence_seconds
from tollgate.protocol.messages import ALL_THE_ROOM, Held, Report, Stop, WorkerCommand

# A worker has these shares of its lease to accept an offer, and to come back after hanging up.
ACCEPT_SHARE = 0.5
RETURN_SHARE = 0.25
# A job may itself cause its worker's notice of a shutdown. Each tree is excused so many of those, among the
# last so many.
EXCUSED_NOTICES, REMEMBERED_NOTICES = 2, 10_000
# From this build of a tree on, a loss is no longer put down to chance.
TELLING_ATTEMPT = 3

# It takes a cell, one of its workers, and the command for that worker.
Send = Callable[[str, str, WorkerCommand], None]


class Handover:
    """Spares for one lease the shards that a later leader started.

    After that they are stopped like any stray.
    """

    def __init__(self, epoch: int, lease_seconds: float) -> None:
        self._epoch, self._lease = epoch, lease_seconds
        # These workers obey a later leader, and are left alone until that time.
        self._deferred: set[str] = set()
        self._deferring_until: float | None = None

    def spares(self, worker: str, held: Held, now: float) -> bool:
        """Whether to leave the shard alone for now. If so, `expire` returns its worker later."""
        if held.epoch > self._epoch:
            # This leader has most likely been deposed, and is about to find out.
            self._deferring_until = self._deferring_until or now + self._lease
            if now < self._deferring_until:
                self._deferred.add(worker)
                return True
        return False

    def expire(self, now: float) -> list[str]:
        """Returns the workers that are spared no longer."""
        workers: list[str] = []
        if self._deferring_until is not None and self._deferring_until <= now:
            workers += sorted(self._deferred)
            self._deferred.clear()
        return workers


class WorkerReconciler:
    """Compares each worker's report with the shard that is placed on it, and sends what closes the gap.

    A build is first offered to its workers. It starts once all of them hold their shards, and is lost if one
    does not accept in time.
    """

    def __init__(self, config: Config, epoch: int, listener: PoolListener, send: Send) -> None:
        self._lease = config.cluster.worker_lease_seconds
        self._listener, self._send = listener, send
        self.commands = CommandWriter(config, epoch, listener.hang_limit)
        self.roster = Roster(config.shards, config.voting_jobs)
        self.roster.learn_labels({*config.job_limits.labels})
        self.placements = Placements()
        self.crowded_hosts = CrowdedHosts(self.roster, self.placements, self.lose)
        self.handover = Handover(epoch, self._lease)
        least_workers = max(config.queue.min_workers or 0, config.shards)
        self._health = MachineHealth(self.roster, listener.changes_in, least_workers)
        self._now = 0.0
        self._offers = count(1)
        self._to_compare: deque[str] = deque()
        self._results: list[PlacedShard] = []
        self._adopted_controls: set[int] = set()
        self._excused: deque[str | None] = deque(maxlen=REMEMBERED_NOTICES)
        # These are deadlines. An absent worker's comes with whether its machine is to blame.
        self._unseen_until: dict[Placement, float] = {}
        self._absent_until: dict[str, tuple[float, bool]] = {}

    # The leader calls these.

    def follow_jobs(self, digest: str, of_main: Config) -> None:
        self.commands.follow_jobs(digest, of_main)
        self.roster.follow_jobs(of_main.shards, of_main.voting_jobs)
        self._health.least_workers = max(of_main.queue.min_workers or 0, of_main.shards)

    def adopt(self, builds: Iterable[Build]) -> None:
        for build in builds:
            if build.state == "running":
                if build.purpose == "control":
                    self._adopted_controls.add(build.id)
                seats = dict(zip(build.shard_numbers, build.seats, strict=True))
                ended = {result.shard for result in build.results}
                preparing = {shard for shard, at in build.began.items() if at is None}
                placement = Placement(build.id, Stage.STARTED, seats, ended=ended, preparing=preparing)
                placement.is_side_build, placement.is_advice = build.is_side_build, build.purpose == "advice"
                self._seat(placement, self._lease)
        self._settle()

    def offer(self, request: Request, workers: list[Worker]) -> None:
        """`workers` has one for each shard in turn."""
        dispatch, machines = request.dispatch, [worker.machine for worker in workers]
        seats = {
            shard: self._seat_of(worker, request.needs(shard))
            for shard, worker in zip(request.shards, workers, strict=True)
        }
        placement = Placement(dispatch.build, Stage.OFFERED, seats, request, offer=next(self._offers))
        self.placements.set_tree(placement, dispatch.tree)
        for worker in workers:
            worker.bucket.subpool.mark_used(worker.bucket)
        placement.is_side_build = dispatch.side_build is not None
        placement.is_advice = dispatch.side_build is not None and not dispatch.side_build.is_try
        if not placement.is_side_build:
            self._health.started(dispatch.build, machines, whole=not dispatch.only)
        self._seat(placement, self._lease * ACCEPT_SHARE)
        self._settle()

    def release(self, build: int) -> None:
        if placement := self.placements.by_build.get(build):
            self._unseat(placement)
        self._settle()

    @property
    def now(self) -> float:
        return self._now

    @property
    def has_results(self) -> bool:
        return bool(self._results)

    def take_results(self) -> list[PlacedShard]:
        """The shards whose results the listener got since the last call. Acknowledge them once stored."""
        results, self._results = self._results, []
        return results

    def acknowledge(self, results: Sequence[PlacedShard]) -> None:
        self._settle(self.placements.vacate(results))

    def running_on(self, build: int, shard: int, worker: str) -> bool:
        placement = self.placements.by_build.get(build)
        is_placed = placement is not None and placement.stage is not Stage.LOST
        return is_placed and self.placements.by_worker.get(worker) == (placement, shard)

    # The cells and the clock drive these.

    def heard(self, cell: str, report: Report) -> None:
        if worker := self.roster.heard(cell, report):
            self._absent_until.pop(worker.name, None)
            self._compare(worker)
            if self._to_compare:
                self._settle()

    def gone(self, cell: str, name: str, *, silent: bool) -> None:
        if worker := self.roster.workers.get(name):
            grace = self._lease - silence_seconds(self._lease) if silent else self._lease * RETURN_SHARE
            self._detach(worker, cell, grace, blame=True)

    def cut(self, cell: str, *, silent: bool = False) -> None:
        """A lease runs from a worker's last word, so the cell's silence counts against it."""
        grace = self._lease - silence_seconds(self._lease) if silent else self._lease
        for worker in [
            each for each in self.roster.workers.values() if each.cell == cell or each.reports_elsewhere
        ]:
            self._detach(worker, cell, grace, blame=False)

    def tick(self, seconds: float, *, blind: bool = False) -> None:
        """`blind`: no cell answers. The jobs may well be running, and could not be run elsewhere."""
        self._now = now = self._now + seconds
        self.roster.tick(now)
        self._health.tick(now)
        self.crowded_hosts.tick(now)
        self.commands.precautions.forget_old(now)
        for name, (deadline, blame) in list(self._absent_until.items()):
            if deadline <= now:
                self._give_up_on(absent := self.roster.workers[name], blame, blind)
                if absent.reports_elsewhere:
                    self.heard(*absent.reports_elsewhere.popitem())
        for placement, deadline in list(self._unseen_until.items()):
            if blind and placement.stage is Stage.STARTED:
                self._unseen_until[placement] = now + self._lease
            elif deadline <= now:
                worker = placement.seats[min(placement.unseen)].worker
                self.lose(placement, f"worker {worker} was not found holding its shard")
        self._settle(self.handover.expire(now))

    # Comparing a worker with its placement.

    def _settle(self, names: Iterable[str] = ()) -> None:
        due = self._to_compare
        due += names
        while due:
            if worker := self.roster.workers.get(due.popleft()):
                self._compare(worker)

    def _compare(self, worker: Worker) -> None:
        cell, name, held = worker.cell, worker.name, worker.report.held
        wanted, is_leaving = self.placements.by_worker.get(name), worker.report.leaving
        if wanted and is_leaving:
            wanted[0].leaving.add(wanted[1])
            wanted[0].may_have_given_notice |= worker.report.may_be_jobs_doing
        if cell and wanted and held and (held.build, held.shard) == (wanted[0].build, wanted[1]):
            if not wanted[0].is_side_build and (command := self.commands.new_limit(held)):
                self._send(cell, name, command)
            if held.build in self._adopted_controls and (greeting := self.commands.greeting(held)):
                self._send(cell, name, greeting)
            self._follow(wanted[0], held)
        elif cell:
            if held and not self.handover.spares(name, held, self._now):
                self._send(cell, name, Stop(build=held.build, gate=held.gate))
            if wanted and wanted[0].awaits(wanted[1]):
                self._missing(*wanted, worker, cell)
        # If that freed the worker, it is listed to be compared again.
        is_spoken_for = worker.awaited or is_leaving or worker.report.taken
        self.roster.mark(worker, busy=is_spoken_for or held is not None or wanted is not None)

    def _missing(self, placement: Placement, shard: int, worker: Worker, cell: str) -> None:
        is_offered = placement.stage is Stage.OFFERED or shard in placement.moved
        if worker.report.taken and (is_offered or shard not in placement.unseen):
            # A side build yields to any gate, so this is no loss of its own.
            why = GAVE_WAY if placement.is_side_build else f"another gate took worker {worker.name}"
            self._lose_shard(placement, shard, why, died=False)
        elif shard not in placement.unseen or (worker.report.leaving and is_offered):
            self._worker_lost(placement, shard, "came back without its shard")
        elif not is_offered:
            # The build is not lost at once, since the report may be an old one from a cell that was paused.
            soon = self._now + self._lease * RETURN_SHARE
            self._unseen_until[placement] = min(self._unseen_until[placement], soon)
        elif placement.ordered.setdefault((shard, worker.name), worker.report.boot) != worker.report.boot:
            self._worker_lost(placement, shard, "started anew")
        elif placement.request and worker.report.held is None:
            worker.awaited = True
            if placement.is_side_build:
                command = self.commands.side_start(placement.request, shard, placement.offer)
            else:
                command = self.commands.start(
                    placement.request, shard, placement.offer, is_rerun=shard in placement.moved
                )
            self._send(cell, worker.name, command)

    def _follow(self, placement: Placement, held: Held) -> None:
        if placement.tree is None:
            self.placements.set_tree(placement, held.tree)
        if held.shard in placement.unseen:
            placement.unseen.remove(held.shard)
            if not placement.unseen:
                self._unseen_until.pop(placement, None)
        if placement.stage is Stage.OFFERED:
            if not placement.unseen:
                self._start(placement)
        elif placement.awaits(held.shard):
            self._pass_on(placement, held)

    def _start(self, placement: Placement) -> None:
        placement.stage = Stage.STARTED
        if not self._listener.build_started(placement.build, tuple(placement.seats.values())):
            self._unseat(placement)
            return
        for seat in placement.seats.values():
            # What a quick shard reported before its build had started was not passed on.
            worker = self.roster.workers.get(seat.worker)
            if worker and (held := worker.report.held) and (held.outcome or held.symptoms or held.preparing):
                self._to_compare.append(seat.worker)

    def _pass_on(self, placement: Placement, held: Held) -> None:
        shard, seat = held.shard, placement.seats[held.shard]
        if held.preparing != (shard in placement.preparing):
            placement.preparing ^= {shard}
            self._listener.shard_prepares(placement.build, shard, held.preparing)
        for symptom in held.symptoms[placement.symptoms.get(shard, 0) :]:
            placement.symptoms[shard] = len(held.symptoms)
            if symptom.test is None:
                placement.silent_on.add(seat.machine)
            self._listener.symptom_seen(placement.build, symptom)
        if (outcome := held.outcome) is None:
            return
        if not (placement.is_side_build or shard in placement.leaving):
            outcome = self._allowing_for_side_builds(placement, held, outcome)
        if not isinstance(outcome, Lost):
            self._note_end(placement, shard, outcome)
        elif shard in placement.leaving:
            self._worker_lost(placement, shard, outcome.why)
            return
        else:
            self._note_loss(placement, held, outcome)
        self._listener.shard_reported(placement.build, shard, seat, outcome, held.greeted_by)
        if not placement.is_side_build and self.commands.relearn_limit(held):
            self._to_compare += self.placements.by_worker

    def _allowing_for_side_builds(
        self, placement: Placement, held: Held, outcome: ShardOutcome
    ) -> ShardOutcome:
        """Stops those that may have caused the outcome. A loss beside one is then nobody's fault.

        The worker has already made a loss of any failure that a shortage may explain.
        """
        host = host_of(self.roster.workers[placement.seats[held.shard].worker].report)
        if isinstance(outcome, TimedOut):
            # It counts, since it takes several to fail a change, and the next has no such neighbour here.
            self.crowded_hosts.clear(host)
        if not isinstance(outcome, Lost) or outcome.fault == "server":
            return outcome
        if outcome.fault == "nobody" and ALL_THE_ROOM not in outcome.needs:
            return outcome
        is_telling = placement.request is not None and placement.request.dispatch.attempt >= TELLING_ATTEMPT
        # A tree that no machine can build must not go round a large pool, and stop every side build in it.
        if self.crowded_hosts.clear(host) and not (is_telling and outcome.fault == "tree"):
            return Lost(fault="nobody", why=f"{outcome.why} (beside a side build)", needs=outcome.needs)
        neighbours = self.roster.hosts.workers[host].values()
        if is_telling and outcome.fault == "machine" and any(each.report.taken for each in neighbours):
            # Another gate stops its side builds only for a job that runs alone.
            self.commands.note_lack(held, replace(outcome, needs=(ALL_THE_ROOM,)), self._now)
        return outcome

    def _note_loss(self, placement: Placement, held: Held, lost: Lost) -> None:
        self._mark_lost(placement)
        if placement.is_side_build:
            return
        if lost.fault == "nobody":
            self.commands.note_lack(held, lost, self._now)
        else:
            self._health.failed(placement.build, placement.seats[held.shard].machine, lost.fault, lost.why)

    def _note_end(self, placement: Placement, shard: int, outcome: Ran) -> None:
        build, machine = placement.build, placement.seats[shard].machine
        placement.ended.add(shard)
        self._results.append((placement, shard))
        if isinstance(outcome, Passed):
            self._health.shard_passed(build, machine)
        else:
            names_a_test = isinstance(outcome, Failed) and outcome.test
            self._health.failed(
                build, machine, "test" if names_a_test else "machine", f"build {build} failed"
            )

    # Workers that went away.

    def _detach(self, worker: Worker, cell: str, grace: float, *, blame: bool) -> None:
        worker.reports_elsewhere.pop(cell, None)
        if worker.cell != cell:
            return
        worker.cell, worker.is_moving = None, not blame and worker.report.held is not None
        self._absent_until[worker.name] = (self._now + grace, blame)
        placement, shard = self.placements.by_worker.get(worker.name, (None, 0))
        if placement and placement.stage is Stage.OFFERED and shard in placement.unseen:
            self.lose(placement, f"worker {worker.name} went away")
        self._settle([worker.name])
        if worker.reports_elsewhere and not worker.is_moving:
            self.heard(*worker.reports_elsewhere.popitem())

    def _give_up_on(self, worker: Worker, blame: bool, blind: bool) -> None:
        del self._absent_until[worker.name]
        self.roster.forget(worker)
        placement, shard = self.placements.by_worker.get(worker.name, (None, 0))
        if placement is None or not placement.awaits(shard):
            return
        if blame:
            self._worker_lost(placement, shard, "went away")
        elif blind and placement.stage is Stage.STARTED:
            placement.unseen.add(shard)
            self._unseen_until[placement] = self._now + self._lease
        else:
            why = f"the cell of worker {worker.name} went away, and it found no other"
            self._lose_shard(placement, shard, why, died=False)

    def _worker_lost(self, placement: Placement, shard: int, how: str) -> None:
        """After notice, that counts against neither the tree nor the machine."""
        seat = placement.seats[shard]
        if shard not in placement.leaving:
            never_had_it = shard in placement.moved and shard in placement.unseen
            self._lose_shard(placement, shard, f"worker {seat.worker} {how}", died=not never_had_it)
        elif self._excuse_notice(placement):
            self._lose_shard(placement, shard, f"worker {seat.worker} was shut down", died=False)
        else:
            self._mark_lost(placement)
            why = f"worker {seat.worker} was shut down, perhaps by the job"
            self._listener.build_lost(placement.build, why, seat.machine)

    def _excuse_notice(self, placement: Placement) -> bool:
        """A job that stops its own worker looks like a shutdown, so a tree has only a few such excuses."""
        if placement.is_side_build or not placement.may_have_given_notice or placement.stage is Stage.OFFERED:
            return True
        self._excused.append(placement.tree)
        return self._excused.count(placement.tree) <= EXCUSED_NOTICES

    def _lose_shard(self, placement: Placement, shard: int, why: str, *, died: bool) -> None:
        machine = placement.seats[shard].machine
        if not (self._has_work_to_save(placement, shard) and self._move(placement, shard, why, died)):
            self.lose(placement, why, machine if died else None)
        elif died:
            self._health.failed(placement.build, machine, "machine", why, died=True)
        else:
            self._health.ended(placement.build)

    def _has_work_to_save(self, placement: Placement, lost: int) -> bool:
        """If a machine took all its shards along, the policy decides whether it is still worth a run."""
        others = placement.seats.keys() - placement.leaving - placement.moved - {lost}
        workers = (self.roster.workers.get(placement.seats[shard].worker) for shard in others)
        is_running = any(worker and worker.cell and worker.report.held for worker in workers)
        return placement.stage is Stage.STARTED and (is_running or bool(placement.ended))

    def _move(self, placement: Placement, shard: int, why: str, died: bool) -> bool:
        worker = choose_stand_in(placement, shard, self.roster, self.placements.of_tree(placement.tree or ""))
        if worker is None or placement.request is None or placement.is_side_build:
            return False
        seat = self._seat_of(worker, placement.request.needs(shard))
        if not self._listener.move_shard(placement.build, shard, seat, why, died):
            return False
        self.roster.mark(worker, busy=True)
        self._to_compare += self.placements.move(placement, shard, seat)
        self._unseen_until[placement] = self._now + self._lease * ACCEPT_SHARE
        return True

    # Changing placements.

    def _seat_of(self, worker: Worker, needs: Labels) -> Seat:
        machine = worker.machine.name
        is_sole = (
            bool(worker.bucket.subpool.labels)
            and not self.roster.stock().able_to(needs).outside({machine})[0]
        )
        return Seat(worker.name, machine, is_sole)

    def _seat(self, placement: Placement, seconds: float) -> None:
        self.placements.add(placement)
        if placement.unseen:
            self._unseen_until[placement] = self._now + seconds
        self._to_compare += [seat.worker for seat in placement.seats.values()]

    def _unseat(self, placement: Placement) -> None:
        self._health.ended(placement.build)
        self._unseen_until.pop(placement, None)
        self._to_compare += self.placements.remove(placement)

    def _mark_lost(self, placement: Placement) -> None:
        placement.stage = Stage.LOST
        self._unseen_until.pop(placement, None)

    def lose(self, placement: Placement, why: str, machine: str | None = None) -> None:
        """`machine` is given if its worker died. An offer is never made twice: some shard may have begun."""
        # A worker that failed to accept a build may have died long before.
        machine = machine if placement.stage is Stage.STARTED else None
        self._mark_lost(placement)
        if machine:
            self._health.failed(placement.build, machine, "machine", why, died=True)
        self._listener.build_lost(placement.build, why, machine)
