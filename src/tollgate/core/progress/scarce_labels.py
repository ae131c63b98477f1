"""Measures the pool against what the first change needs now, which may be less than all of main's jobs.

With `paths`, merging pauses only while that change waits for a build that the pool can't hold. The policy
plans for few builds only while some queued change needs a scarce label itself, since every build behind it
then does too. An edit for which main's jobs are waived needs no workers for those.
"""

from msgspec.structs import replace

from tollgate.base.config import Config, Job
from tollgate.core.ledger import Ledger
from tollgate.core.model import FIRST, Build, LabelLimit
from tollgate.core.pausing.pauses import Pauses
from tollgate.core.planner import Planner
from tollgate.core.proof import controls
from tollgate.core.selection import diffs


class ScarceLabels:
    def __init__(self, ledger: Ledger, planner: Planner, pauses: Pauses) -> None:
        self._ledger, self._state, self._planner, self._pauses = ledger, ledger.state, planner, pauses
        # The pool was last counted for these jobs of main's.
        self._counted_for: Config | None = None
        self._pool: tuple[int, int, LabelLimit | None] = (0, 0, None)
        # It caches what the pool allows each group of jobs.
        self._limits: dict[tuple[Job, ...], LabelLimit] = {}
        # Each queued change maps to the jobs with labels that its own diff calls for. A new leader learns
        # anew.
        self._needs: dict[int, frozenset[str]] = {}
        self._planned_for: frozenset[str] = frozenset()
        self._is_news, self._replanned_on = False, 0

    def pool_counted(self, config: Config, workers: int, machines: int, limit: LabelLimit | None) -> None:
        self._counted_for, self._pool, self._limits = config, (workers, machines, limit), {}
        self.measure(config)

    def learn(self, config: Config, change: int, jobs: frozenset[str]) -> None:
        if labelled := jobs.intersection(job.name for job in config.voting_jobs if job.labels and job.paths):
            self._needs[change] = labelled

    def measure(self, config: Config) -> None:
        """Call it before each step, and after."""
        if config is not self._counted_for:
            return
        pauses, (workers, machines, whole) = self._pauses, self._pool
        pauses.lacks_some_job = bool(whole.shortage) if whole else workers < config.shards
        least = config.queue.min_workers or 1
        if whole and config.has_paths:
            pauses.pool_counted(workers, machines, self._by_paths(config, whole), least)
        elif pauses.lacks_some_job and self._is_waived_first:
            pauses.pool_counted(workers, machines, LabelLimit(workers, 1, ""), least)
        else:
            pauses.pool_counted(workers, machines, whole)

    @property
    def _is_waived_first(self) -> bool:
        """Only its merge shows whether the change with the waiver edits the jobs."""
        head, front = self._state.head, self._state.front
        return bool(head and head.waiver) and not (front and front.tree and not front.is_waived)

    def _by_paths(self, config: Config, whole: LabelLimit) -> LabelLimit:
        needed = self._needed_by_queue()
        if not needed <= self._planned_for:
            self._is_news = True
        self._planned_for = needed
        jobs = (job for job in config.voting_jobs if not job.paths or job.name in needed)
        usable = tuple(job for job in jobs if not self._limit((job,)).shortage)
        builds = self._limit(usable).builds if usable else whole.workers
        builds = max(1, min(builds, whole.workers // config.shards, whole.most_builds or builds))
        shortages = (self._ledger.oversized[each.id] for each in self._stuck() if not self._may_shrink(each))
        return replace(whole, builds=builds, shortage=next(shortages, ""))

    def _limit(self, jobs: tuple[Job, ...]) -> LabelLimit:
        assert self._pool[2]
        if jobs not in self._limits:
            self._limits[jobs] = self._pool[2].for_jobs(jobs)
        return self._limits[jobs]

    def _needed_by_queue(self) -> frozenset[str]:
        """A change that has failed leaves the chain."""
        state, needed = self._state, frozenset[str]()
        for id, jobs in list(self._needs.items()):
            if not (change := state.changes.get(id)) or change.state != "queued":
                del self._needs[id]
                self._is_news = True
            elif not (jobs <= needed or (id in state.indexes.with_failures and state.has_failed(change))):
                needed |= jobs
        return needed

    def _stuck(self) -> list[Build]:
        """The first change's builds that the pool can't hold. `job_edits` sees to those of an edit."""
        state, oversized = self._state, self._ledger.oversized
        if not (oversized and (front := state.front)) or front.replaces or state.passed(front):
            return []
        builds = (*state.chain_builds(front), *controls.of(state, front))
        return [each for each in builds if each.state == "waiting" and each.id in oversized]

    def _may_shrink(self, stuck: Build) -> bool:
        """Whether its diff holds changes that have landed since, which a new build would leave out."""
        front = self._state.front
        return bool(front and stuck.base_depth < diffs.base_for(self._state, front, if_narrowed=True).depth)

    def _waits(self, build: Build) -> bool:
        """For workers, and with main's jobs."""
        return build.state == "waiting" and build.is_scoped and build.job == self._state.job

    def replan(self, config: Config) -> None:
        """Call it before the policy plans. Builds that have started go on."""
        state, whole = self._state, self._pool[2]
        for build in filter(None, map(state.builds.get, self._ledger.oversized)):
            if build.kind == "main" and build.subject is None:
                self._planner.cancel(build, "the pool can't run every job")
        if not (whole and config.has_paths and config is self._counted_for):
            return
        for build in [*filter(self._may_shrink, self._stuck())]:
            self._planner.cancel(build, diffs.NARROWED)
        is_news = self._is_news or (self._pauses.lacks_some_job and self._replanned_on != state.root_id)
        self._is_news, self._replanned_on, ample = False, state.root_id, whole.workers // config.shards
        for build in state.live() if is_news else ():
            is_for_queue = build.kind != "main" and build.purpose == "queue"
            if not (is_for_queue and self._waits(build)):
                continue
            is_outdated = build.base_depth < state.root.depth
            is_scarce = self._limit(_jobs_of(config, build)).builds < max(ample, 1)
            if is_scarce and (is_outdated or not state.is_awaited(build.change)):
                self._planner.cancel(build, "it waited for a scarce label, and is planned anew")

    def build_first_change(self) -> None:
        """A policy may count on a later build to carry it, without knowing that no worker can run that."""
        state, planner = self._state, self._planner
        is_short = self._pauses.lacks_some_job or self._ledger.oversized
        if not (is_short and state.head and state.health != "red"):
            return
        front = planner.extend(state.root, state.head)
        telling = (each for each in state.chain_builds(front) if each.state not in ("cancelled", "lost"))
        if not (front.broken or any(each.state != "failed" or not each.excused for each in telling)):
            planner.start(front, "chain", FIRST, "the builds behind it may need a job that no worker can run")


def _jobs_of(config: Config, build: Build) -> tuple[Job, ...]:
    by_shard = [job for job in config.voting_jobs for _ in range(job.shards)]
    run = {by_shard[shard].name for shard in build.shard_numbers}
    return tuple(job for job in config.voting_jobs if job.name in run)
