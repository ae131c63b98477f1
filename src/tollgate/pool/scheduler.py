"""Queues builds, and places each in its turn. The reconciler follows them from there. Neither does I/O."""

import heapq

from tollgate.base.config import Config
from tollgate.core.effects import Dispatch
from tollgate.packs.ticket import Ticket
from tollgate.pool.choice import choose_workers, waits_for_another_machine
from tollgate.pool.interface import PoolListener
from tollgate.pool.placement import Request
from tollgate.pool.reconciler import Send, WorkerReconciler

BUILDS_PER_CALL = 200


class Scheduler:
    def __init__(self, config: Config, epoch: int, listener: PoolListener, send: Send) -> None:
        self.reconciler = WorkerReconciler(config, epoch, listener, send, requeue=self._enqueue)
        self.roster = self.reconciler.roster
        self._queued: dict[int, Request] = {}
        # (priority, build). An entry that no longer matches `_queued` is skipped.
        self._order: list[tuple[int, int]] = []

    def dispatch(self, dispatch: Dispatch, ticket: Ticket) -> None:
        if dispatch.build not in self.reconciler.placements.by_build:
            self._enqueue(Request(dispatch, ticket))

    def release(self, build: int) -> None:
        self._queued.pop(build, None)
        self.reconciler.release(build)

    def place(self) -> bool:
        """Serves the queue in order, so that its front never starves. True: call again for more.

        Only a copy that waits for another machine is passed over, and only while its twin runs.
        """
        if not self._order:
            return False
        reconciler = self.reconciler
        for build in reconciler.handover.inherited.keys() & self._queued.keys():
            if not reconciler.take_over(request := self._queued.pop(build)):
                self._queued[build] = request
        passed_over, served = [], 0
        while self._order and served < BUILDS_PER_CALL:
            priority, build = self._order[0]
            queued = self._queued.get(build)
            if queued is None or queued.dispatch.priority != priority:
                heapq.heappop(self._order)
                served += 1
                continue
            copies = reconciler.placements.of_tree(queued.dispatch.tree)
            if waits_for_another_machine(queued, self.roster, copies):
                passed_over.append(heapq.heappop(self._order))
            elif workers := choose_workers(queued, self.roster, copies):
                heapq.heappop(self._order)
                reconciler.offer(self._queued.pop(build), workers)
                served += 1
            else:
                break
        for entry in passed_over:
            heapq.heappush(self._order, entry)
        return served == BUILDS_PER_CALL

    def _enqueue(self, request: Request) -> None:
        self._queued[request.dispatch.build] = request
        heapq.heappush(self._order, (request.dispatch.priority, request.dispatch.build))
        if len(self._order) > 2 * len(self._queued) + 1000:
            self._order = sorted((queued.dispatch.priority, build) for build, queued in self._queued.items())
