"""Ends each simulated job as the workload's truth says, and plays the workload's faults of workers."""

import math
import random
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from tollgate.core.health.hangs import UNLEARNT, fixed_limit
from tollgate.core.model import Outcome
from tollgate.lab.sim.workers import Job, Node, Run
from tollgate.lab.sim.workload_origin import WorkloadOrigin
from tollgate.lab.sim.world import World
from tollgate.lab.workloads.sickness import plan_spells, sickness_of
from tollgate.lab.workloads.truth import Fate, Truth
from tollgate.lab.workloads.workload import Fault, Workload
from tollgate.protocol.connection import BEATS_PER_LEASE, silence_seconds
from tollgate.protocol.messages import PREPARING_SECONDS
from tollgate.worker.watchdog import Symptoms

Schedule = Callable[[float, Callable[[], object]], None]


class Suite(NamedTuple):
    """What a workload does not say about the job."""

    # It runs only the tests of what differs from its base.
    selective: bool = False
    # When a service is down, from and until, in the workload's seconds.
    outages: tuple[tuple[float, float], ...] = ()
    # The share of a run after which each shard needs that service.
    service_at: float = 0.3
    # While one of these changes is in its diff, a job first spends `slow_seconds` on other work.
    slow: frozenset[str] = frozenset()
    slow_seconds: float = 0.0


class _Course(NamedTuple):
    """Of a job that will not pass."""

    job: Job
    fate: Fate
    # After its checkout.
    began: float
    symptoms: Symptoms


class WorkloadJobs:
    def __init__(
        self,
        world: World,
        workload: Workload,
        truth: Truth,
        origin: WorkloadOrigin,
        at: Schedule,
        checkout_seconds: float,
        suite: Suite,
    ) -> None:
        self._world, self._workers, self._truth, self._origin = world, world.workers, truth, origin
        self._at, self._checkout_seconds, self._suite = at, checkout_seconds, suite
        self._lease = world.config.cluster.worker_lease_seconds
        self._chance = random.Random(truth.header.seed)
        self._service_test = "service/up" if truth.header.test_names else None
        self.spells = plan_spells(workload, {seat.machine for seat in world.workers.seats})
        self._away: set[Node] = set()
        # The shards of a build begin one after the other, and share these.
        self._latest: tuple[Run, list[Fate]] | None = None
        self._hung: dict[Node, _Course] = {}
        self._workers.on_job, self._workers.on_limit = self._begin, self._watch_for_hang

    def _begin(self, job: Job) -> None:
        fate, began = self._fates(job.run)[job.shard], self._world.time
        if self._checkout_seconds:
            began += self._chance.expovariate(1 / self._checkout_seconds)
        if began > (slow_at := self._world.time + PREPARING_SECONDS):
            self._at(slow_at, partial(self._workers.prepare, job, True))
            self._at(began, partial(self._workers.prepare, job, False))
        delay = self._delay(job.run)
        if self._meets_outage(job, began + delay, fate):
            fate = Fate(False, self._needs_service_after(job), self._service_test)
        if delay:
            named = tuple((delay + seconds, test) for seconds, test in fate.named)
            fate = fate._replace(
                seconds=delay + fate.seconds,
                named=named,
                silent_from=delay + fate.silent_from,
                stuck_from=delay + fate.stuck_from,
            )
        if not fate.passed:
            course = _Course(job, fate, began, Symptoms(job.shard))
            for seconds, test in fate.named:
                self._at(began + seconds, partial(self._show, course, test))
            if fate.seconds == math.inf:
                self._hung[job.node] = course
                self._watch_for_hang(job)
        limit = fixed_limit(job.order.job)
        if fate.seconds > limit:
            ending = partial(self._end, job, "timeout", limit)
        elif fate.passed:
            ending = partial(
                self._end, job, "passed", fate.seconds, None, self._truth.output_seconds, fate.confirmed
            )
        else:
            ending = partial(self._end, job, "failed", fate.seconds, fate.test, None, fate.confirmed)
        self._at(began + min(fate.seconds, limit), ending)

    def _delay(self, run: Run) -> float:
        is_slow = any(name in self._world.referee.diff(run.build, run.tree) for name in self._suite.slow)
        return self._suite.slow_seconds if is_slow else 0.0

    def _needs_service_after(self, job: Job) -> float:
        header, focus = self._truth.header, job.run.focus
        short_minutes = header.rerun_minutes if focus and not focus.then_rest else None
        return 60 * (short_minutes or header.run_minutes) * self._suite.service_at

    def _meets_outage(self, job: Job, began: float, fate: Fate) -> bool:
        seconds = self._needs_service_after(job)
        is_down = any(start <= began + seconds < end for start, end in self._suite.outages)
        if not is_down or fate.seconds < seconds:
            return False
        return not self._suite.selective or bool(self._world.referee.diff(job.run.build, job.run.tree))

    def _watch_for_hang(self, job: Job) -> None:
        """Does what a worker's watchdog does. It is called again when the job's limit changes."""
        course = self._hung.get(job.node)
        if course is None or course.job is not job or not job.running:
            return
        limit, silent_from, now = job.held.limit or UNLEARNT, course.fate.silent_from, self._world.time
        hung_at = course.began + limit.hung_at(job.order.job, silent_from, job.order.patience)
        silent_at = min(course.began + limit.silent_at(min(silent_from, course.fate.stuck_from)), hung_at)
        if now < silent_at:
            self._at(silent_at, partial(self._watch_for_hang, job))
            return
        self._show(course, None)
        if now < hung_at:
            self._at(hung_at, partial(self._watch_for_hang, job))
        else:
            self._end(job, "timeout", now - course.began, silence=now - course.began - silent_from)

    def _fates(self, run: Run) -> list[Fate]:
        if self._latest is None or self._latest[0] is not run:
            sickness = {
                shard: sickness_of(self.spells, run.seat(shard).machine, run.started_at)
                for shard in run.shards
            }
            firing = self._origin.firing(self._origin.trees[run.tree])
            if self._suite.selective:
                firing = self._origin.selected(firing, self._world.referee.diff(run.build, run.tree))
            self._latest = (
                run,
                self._truth.build_fates(
                    firing, run.tree, run.attempt, run.started_at, sickness, run.focus, run.quarantined
                ),
            )
        return self._latest[1]

    def _show(self, course: _Course, test: str | None) -> None:
        if course.job.running and course.symptoms.add(self._world.time - course.began, test):
            self._workers.show(course.job, course.symptoms.seen)

    def _end(
        self,
        job: Job,
        outcome: Outcome,
        seconds: float,
        test: str | None = None,
        silence: float | None = None,
        confirmed: tuple[str, ...] = (),
    ) -> None:
        if job.running:
            self._workers.end(job, outcome, seconds, test, silence, confirmed)

    def strike(self, fault: Fault, back_at: float) -> None:
        units: dict[str, list[Node]] = defaultdict(list)
        for node in self._workers.nodes.values():
            if node not in self._away:
                units[node.seat.machine if fault.target == "machine" else node.seat.worker].append(node)
        for unit in self._chance.sample(sorted(units), fault.victims(len(units))):
            for node in units[unit]:
                self._take_away(node, back_at, silent=fault.kind in ("pause", "cut"))
        self.watch_leases()

    def _take_away(self, node: Node, back_at: float, *, silent: bool) -> None:
        """A silent node is missed only after a while, and keeps its job until its lease ends."""
        now, workers = self._world.time, self._workers
        missed_at = now + silence_seconds(self._lease) * silent
        job_dies_at = now + self._lease * silent
        self._away.add(node)
        if missed_at <= back_at:
            self._at(missed_at, partial(workers.detach, node, silent=silent))
        if job_dies_at <= back_at:
            self._at(job_dies_at, partial(workers.restart, node))
        self._at(back_at, partial(self._away.remove, node))
        self._at(back_at, partial(workers.attach, node))

    def watch_leases(self) -> None:
        """The scheduler's time passes only between events, so these stand in for its ticks for a while."""
        for beat in range(1, 2 * BEATS_PER_LEASE + 1):
            self._at(self._world.time + beat * self._lease / BEATS_PER_LEASE, lambda: None)
