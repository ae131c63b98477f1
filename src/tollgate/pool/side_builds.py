"""Runs side builds on the workers that no other build can use, and stops them as soon as one could.

It does no I/O. The scheduler calls it after it has served every other build. See journal/side-builds.md.
"""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Set

from tollgate.core.effects import Dispatch, SideBuildRun
from tollgate.core.side_builds.model import GAVE_WAY
from tollgate.pool.choice import choose_workers
from tollgate.pool.hosts import host_of
from tollgate.pool.labels import Labels, share_out
from tollgate.pool.placement import Placement, Request, Stage
from tollgate.pool.reconciler import WorkerReconciler
from tollgate.pool.stock import Stock, Worker
from tollgate.protocol.messages import Need

# Another gate's need is still heard for a moment after it has been met.
ECHO_SECONDS = 1.0


def _is_free(worker: Worker) -> bool:
    return bool(worker.bucket.counted_free) and worker.name in worker.bucket.free


class SideBuildScheduler:
    """Queues side builds, and stops running ones whenever another build needs their workers."""

    def __init__(self, reconciler: WorkerReconciler) -> None:
        self._reconciler, self._roster, self._placements = (
            reconciler,
            reconciler.roster,
            reconciler.placements,
        )
        self.queued: dict[int, Request] = {}
        # This has the side build that each worker has been told to stop.
        self._stopping: dict[str, int] = {}
        self._yielded_at: dict[tuple[str, float], float] = {}

    @property
    def is_idle(self) -> bool:
        return not (self.queued or self._placements.side_builds)

    def add(self, request: Request) -> None:
        if request.dispatch.build not in self._placements.by_build:
            self._roster.learn_labels(Labels().union(*request.groups))
            self.queued[request.dispatch.build] = request

    def serve(
        self,
        lacking: Set[Labels],
        waiting: Iterable[Request],
        withheld: frozenset[Worker],
        others: Mapping[str, Need],
    ) -> None:
        """`lacking` are the kinds of worker for which builds wait, and `others` what other gates wait for."""
        self._stopping = {name: id for name, id in self._stopping.items() if self._still_has(name, id)}
        if self._placements.side_builds:
            self._make_way(lacking, waiting, others)
        # These would take the workers only to give them up.
        needed = {*lacking, *(Labels(labels) for need in others.values() for labels, _ in need.groups)}
        if self.queued and Labels() not in needed:
            stock = self._roster.stock()
            for needs in needed:
                withheld = withheld.union((able := stock.able_to(needs)).free_in(able.best_fits(1)))
            self._place(withheld, needed)

    def _still_has(self, name: str, build: int) -> bool:
        worker = self._roster.workers.get(name)
        held = worker.report.held if worker and worker.cell else None
        return build in self._placements.side_builds or (held is not None and held.build == build)

    def _place(self, withheld: frozenset[Worker], needed: Set[Labels]) -> None:
        roster, in_vain = self._roster, set[SideBuildRun | None]()
        for request in sorted(self.queued.values(), key=lambda each: each.dispatch.priority):
            dispatch = request.dispatch
            if dispatch.side_build in in_vain:
                continue
            stock = roster.stock(withheld.union(filter(_is_free, self._unfit_for(dispatch))))
            if workers := choose_workers(request, roster, stock, ()).workers:
                self._reconciler.offer(self.queued.pop(dispatch.build), workers)
            elif (
                dispatch.side_build
                and dispatch.side_build.is_try
                and self._make_way_for_try(request, stock, needed)
            ):
                # Those behind it would take the workers that it is gathering.
                return
            else:
                in_vain.add(dispatch.side_build)

    def _make_way_for_try(self, request: Request, stock: Stock, needed: Set[Labels]) -> bool:
        """Stops jobs that do not vote, if that gives it enough workers. Returns whether those are coming."""
        wanted, supply = request.wanted, Counter(stock.free_by_kind)

        def count(workers: Iterable[Worker]) -> bool:
            able = (each for each in workers if each.bucket.counted_live and not each.report.why_unsealed)
            kinds = (each.bucket.subpool.labels for each in able)
            gain = Counter(kind for kind in kinds if not any(needs <= kind for needs in needed))
            supply.update(gain)
            return bool(gain)

        if count(filter(None, map(self._roster.workers.get, self._stopping))) and share_out(wanted, supply):
            return True
        in_the_way = []
        for placement in (each for each in self._newest_first() if each.is_advice):
            if count(each for each in self._workers_of(placement) if each.name not in self._stopping):
                in_the_way.append(placement)
                if share_out(wanted, supply):
                    for each in in_the_way:
                        self._stop(each)
                    return True
        return False

    def _unfit_for(self, dispatch: Dispatch) -> Iterator[Worker]:
        """Those that can't seal a try, and those on whose hosts it could delay or harm another job."""
        hosts, aside = self._roster.hosts, dispatch.side_build
        assert aside is not None
        yield from self._roster.without_seal if aside.is_try else ()
        runs_alone = not (aside.is_try or all(job.asks_for_seal for job in aside.jobs))
        for host in {
            *hosts.with_a_lone_job,
            *self._reconciler.crowded_hosts.closed,
            *filter(self._has_other_work, hosts.workers if runs_alone else ()),
        }:
            yield from hosts.workers[host].values()

    def _has_other_work(self, host: str) -> bool:
        others = (each for each in self._roster.hosts.workers[host].values() if not self._is_aside(each))
        return any(each.report.taken or each.name in self._placements.by_worker for each in others)

    def _make_way(self, lacking: Set[Labels], waiting: Iterable[Request], others: Mapping[str, Need]) -> None:
        wanted, stock, now = Counter[Labels](), self._roster.stock(), self._reconciler.now
        for request in waiting if lacking else ():
            wanted.update(request.wanted)
        for needs in lacking:
            # Free workers may be of no use to it, as on a machine that it must avoid.
            self._free(needs, max(1, wanted[needs] - stock.able_to(needs).free))
        self._yielded_at = {key: at for key, at in self._yielded_at.items() if now - at < ECHO_SECONDS}
        for gate, need in others.items():
            for labels, count in () if (gate, need.since) in self._yielded_at else need.groups:
                free = stock.able_to(Labels(labels)).outside(need.avoid)[1]
                if self._free(Labels(labels), count - free, need.avoid):
                    self._yielded_at[gate, need.since] = now
        # A job that runs alone and every other job on its host wait for each other.
        if hosts := {*filter(self._has_other_work, self._roster.hosts.with_a_lone_job)}:
            for placement in self._newest_first():
                if any(host_of(each.report) in hosts for each in self._workers_of(placement)):
                    self._stop(placement)
        self._clear_hosts_of_tries()

    def _clear_hosts_of_tries(self) -> None:
        """A try may have been placed beside a job that does not vote, before that said that it runs alone."""
        if not (lone := self._roster.hosts.with_a_lone_job):
            return
        hosts = {each: {host_of(w.report) for w in self._workers_of(each)} for each in self._newest_first()}
        of_tries = lone & set().union(*(own for each, own in hosts.items() if not each.is_advice))
        for placement, own in hosts.items():
            if placement.is_advice and own & of_tries:
                self._stop(placement)

    def _free(self, needs: Labels, count: int, avoid: Set[str] = frozenset()) -> bool:
        """Returns whether it has stopped any."""

        def of_use(workers: Iterable[Worker]) -> int:
            able = (each for each in workers if each.bucket.counted_live and needs <= {*each.report.labels})
            return sum(each.machine.name not in avoid for each in able)

        count -= of_use(filter(None, map(self._roster.workers.get, self._stopping)))
        has_stopped = False
        for placement in self._newest_first() if count > 0 else ():
            if count > 0 and (gain := of_use(self._workers_of(placement))):
                self._stop(placement)
                count, has_stopped = count - gain, True
        return has_stopped

    def _is_aside(self, worker: Worker) -> bool:
        return worker.name in self._placements.workers_aside or worker.name in self._stopping

    def _newest_first(self) -> list[Placement]:
        """They have the least work to lose."""
        return [
            each for each in reversed(self._placements.side_builds.values()) if each.stage is not Stage.LOST
        ]

    def _workers_of(self, placement: Placement) -> Iterator[Worker]:
        names = (seat.worker for shard, seat in placement.seats.items() if shard not in placement.ended)
        return filter(None, map(self._roster.workers.get, names))

    def _stop(self, placement: Placement) -> None:
        self._stopping |= {each.name: placement.build for each in self._workers_of(placement)}
        self._reconciler.lose(placement, GAVE_WAY)
