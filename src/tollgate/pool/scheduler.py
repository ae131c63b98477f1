"""Queues builds, and places each in its turn. The reconciler follows them from there. Neither does I/O."""

import heapq

from tollgate.base.config import Config
from tollgate.core.effects import Dispatch
from tollgate.packs.ticket import Ticket
from tollgate.pool.choice import barred_machines, choose_workers, waits_for_another_machine
from tollgate.pool.commands import side_request
from tollgate.pool.fairness import Fairness
from tollgate.pool.interface import PoolListener
from tollgate.pool.labels import Labels
from tollgate.pool.oversized import OversizedBuilds
from tollgate.pool.placement import Request
from tollgate.pool.reconciler import Send, WorkerReconciler
from tollgate.pool.reservations import MachineReservations
from tollgate.pool.side_builds import SideBuildScheduler
from tollgate.pool.stock import Worker

BUILDS_PER_CALL = 200

# A heap of (priority, build). An entry that no longer matches its request is skipped.
Line = list[tuple[int, int]]


class Scheduler:
    def __init__(self, config: Config, epoch: int, listener: PoolListener, send: Send) -> None:
        self.reconciler = WorkerReconciler(config, epoch, listener, send)
        self.roster = self.reconciler.roster
        self.fairness = Fairness(config, epoch, self.roster) if config.tenant else None
        rivals = self.fairness.reserved_by_others if self.fairness else dict
        self.reservations = MachineReservations(config.gate, self.roster, self.reconciler.placements, rivals)
        self.side_builds = SideBuildScheduler(self.reconciler)
        self._oversized = OversizedBuilds(self.roster, self.reconciler.commands.jobs_of)
        # The listener was last told of these shortages.
        self._listener, self._told = listener, dict[int, str]()
        self._queued: dict[int, Request] = {}
        # There is one line for each combination of labels that builds need.
        self._lines: dict[tuple[Labels, ...], Line] = {}

    @property
    def held(self) -> int:
        """The workers of side builds count as free."""
        placements = self.reconciler.placements
        return len(placements.by_worker) - len(placements.workers_aside)

    @property
    def wanted(self) -> int:
        return self.held + sum(len(request.shards) for request in self._queued.values())

    def dispatch(self, dispatch: Dispatch, ticket: Ticket) -> None:
        if dispatch.side_build:
            self.side_builds.add(side_request(dispatch, ticket))
        elif dispatch.build not in self.reconciler.placements.by_build:
            self._admit(self.reconciler.commands.request(dispatch, ticket))

    def _admit(self, request: Request) -> None:
        build = request.dispatch.build
        if self._oversized.takes(request):
            self._queued.pop(build, None)
        elif self._queued.get(build) is not request:
            self._enqueue(request)

    def _sort_out_oversized(self) -> None:
        oversized = self._oversized
        for request in [*self._queued.values(), *oversized.requests.values()] if oversized.recount() else ():
            self._admit(request)
        if oversized.shortages != self._told:
            self._told = dict(oversized.shortages)
            self._listener.pool_lacks(self._told)

    def release(self, build: int) -> None:
        self._queued.pop(build, None)
        self._oversized.release(build)
        self.side_builds.queued.pop(build, None)
        self.reservations.released(build)
        self.reconciler.release(build)

    def place(self) -> bool:
        """Serves the queue in order, so that its front never starves. True: call again for more.

        Only builds with other needs go past one that has to wait, on workers that it can spare. A copy that
        waits for another machine is passed over too, while the build that it repeats runs.
        """
        fairness, waits = self.fairness, False
        if not (self._queued or self.held):
            self.roster.seat_for({})
        self.roster.revise_seats()
        self._sort_out_oversized()
        if not self._queued:
            self._lines.clear()
            self.reservations.end_round()
            if fairness:
                fairness.ends_wait()
            self._serve_side_builds(set(), frozenset())
            return False
        reconciler = self.reconciler
        lines, served = dict(self._lines), 0
        passed_over: list[Request] = []
        withheld, lacking = self.roster.blocked, set[Labels]()
        while served < BUILDS_PER_CALL and (waiting := [needs for needs, line in lines.items() if line]):
            line = lines[needs := min(waiting, key=lambda each: lines[each][0])]
            priority, build = line[0]
            queued = self._queued.get(build)
            if queued is None or (queued.dispatch.priority, tuple(queued.groups)) != (priority, needs):
                heapq.heappop(line)
                served += 1
                continue
            needs_own_machines = fairness and queued.dispatch.may_be_deadly
            if needs_own_machines and not (own_workers := self.reservations.workers_for(queued)):
                heapq.heappop(line)
                passed_over.append(queued)
                continue
            stock = self.roster.stock(withheld | self.reservations.off_limits if fairness else withheld)
            if fairness and fairness.has_its_part(self.held):
                break
            if needs_own_machines:
                heapq.heappop(line)
                self.reservations.placed(build, own_workers)
                withheld = withheld.difference(own_workers)
                reconciler.offer(self._queued.pop(build), own_workers)
                continue
            if fairness:
                stock = fairness.left_by_others(stock, queued, self.held)
            copies = reconciler.placements.of_tree(queued.dispatch.tree)
            if waits_for_another_machine(queued, stock, copies):
                heapq.heappop(line)
                passed_over.append(queued)
            elif (choice := choose_workers(queued, self.roster, stock, copies)).workers:
                heapq.heappop(line)
                reconciler.offer(self._queued.pop(build), choice.workers)
                served += 1
                if fairness and not waits:
                    fairness.ends_wait()
            else:
                withheld = withheld.union(choice.kept)
                self.roster.seat_for(queued.wanted)
                lacking.add(choice.lacking)
                del lines[needs]
                if fairness and not waits:
                    waits = True
                    fairness.waits(queued, barred_machines(queued.dispatch, self.roster, copies), self.held)
        if fairness and not waits:
            fairness.ends_wait()
        self.reservations.end_round()
        for request in passed_over:
            self._enqueue(request)
            lacking.update(request.groups)
        if served < BUILDS_PER_CALL:
            self._serve_side_builds(lacking, withheld)
        return served == BUILDS_PER_CALL

    def _serve_side_builds(self, lacking: set[Labels], withheld: frozenset[Worker]) -> None:
        if not self.side_builds.is_idle:
            others = self.fairness.needs_of_others if self.fairness else {}
            withheld |= self.roster.blocked | self.reservations.off_limits
            self.side_builds.serve(lacking, self._queued.values(), withheld, others)

    def _enqueue(self, request: Request) -> None:
        self._queued[request.dispatch.build] = request
        line = self._lines.setdefault(needs := tuple(request.groups), [])
        heapq.heappush(line, (request.dispatch.priority, request.dispatch.build))
        if len(line) > 2 * len(self._queued) + 1000:
            alike = (each.dispatch for each in self._queued.values() if tuple(each.groups) == needs)
            line[:] = sorted((dispatch.priority, dispatch.build) for dispatch in alike)
