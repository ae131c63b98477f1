"""With `paths`, the pool is measured against the jobs that the queue needs, and not against all.

Merging pauses only while the first change waits for a job that no worker can run. The policy plans for few
builds only while some queued change needs a scarce label itself, since every build behind it then does too.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from tollgate.base.config import Config, Job
from tollgate.core.model import FIRST, Build, LabelLimit
from tollgate.core.pausing.pauses import Pauses
from tollgate.core.planner import Planner
from tollgate.core.proof import controls
from tollgate.core.state import State


class ScarceLabels:
    def __init__(self, state: State, planner: Planner, pauses: Pauses) -> None:
        self._state, self._planner, self._pauses = state, planner, pauses
        self._pool: tuple[int, int, LabelLimit] | None = None
        # It caches what the pool allows each group of jobs.
        self._limits: dict[tuple[Job, ...], LabelLimit] = {}
        # Each queued change maps to the jobs with labels that its own diff calls for. A new leader learns
        # anew.
        self._needs: dict[int, frozenset[str]] = {}
        self._planned_for: frozenset[str] = frozenset()
        self._is_news = False

    def pool_counted(self, config: Config, workers: int, machines: int, limit: LabelLimit | None) -> None:
        self._pool, self._limits = (workers, machines, limit) if limit else None, {}
        self._pauses.pool_counted(workers, machines, limit)
        self._pauses.lacks_some_job = False
        self.measure(config)

    def learn(self, config: Config, change: int, jobs: frozenset[str]) -> None:
        if labelled := jobs.intersection(job.name for job in config.voting_jobs if job.labels and job.paths):
            self._needs[change] = labelled

    def measure(self, config: Config) -> None:
        """Call it before each step, and after."""
        if not (self._pool and config.has_paths):
            return
        workers, machines, whole = self._pool
        needed = self._needed_by_queue()
        if not needed <= self._planned_for:
            self._is_news = True
        self._planned_for = needed
        jobs = (job for job in config.voting_jobs if not job.paths or job.name in needed)
        usable = tuple(job for job in jobs if not self._limit((job,)).shortage)
        builds = self._limit(usable).builds if usable else whole.workers
        builds = max(1, min(builds, whole.workers // config.shards, whole.most_builds or builds))
        awaited = _jobs_of(config, self._awaited())
        shortage = self._limit(awaited).shortage if awaited else ""
        limit = replace(whole, builds=builds, shortage=shortage)
        self._pauses.pool_counted(workers, machines, limit, least=config.queue.min_workers or 1)
        self._pauses.lacks_some_job = bool(whole.shortage)

    def _limit(self, jobs: tuple[Job, ...]) -> LabelLimit:
        assert self._pool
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

    def _awaited(self) -> list[Build]:
        """The builds without which the first change can't end, and that wait for workers."""
        state = self._state
        if not (front := state.front) or state.passed(front):
            return []
        builds = [*state.chain_builds(front), *controls.of(state, front)]
        builds += controls.of_main(state) if state.main_trouble.failing else ()
        return [each for each in builds if self._waits(each)]

    def _waits(self, build: Build) -> bool:
        """For workers, and with main's jobs."""
        return build.state == "waiting" and build.is_scoped and build.job == self._state.job

    def replan(self, config: Config) -> None:
        """Call it before the policy plans. Builds that have started go on."""
        if not (self._pool and config.has_paths):
            return
        state, is_news, self._is_news = self._state, self._is_news, False
        ample = self._pool[2].workers // config.shards
        for build in state.live() if is_news else ():
            is_for_queue = build.kind != "main" and build.purpose == "queue"
            if not (is_for_queue and self._waits(build)):
                continue
            is_outdated = build.base_depth < state.root.depth
            is_scarce = self._limit(_jobs_of(config, [build])).builds < ample
            if is_scarce and (is_outdated or not state.is_awaited(build.change)):
                self._planner.cancel(build, "it waited for a scarce label, and is planned anew")

    def build_first_change(self) -> None:
        """A policy may count on a later build to carry it, without knowing that no worker can run that."""
        state, planner = self._state, self._planner
        if not (self._pauses.lacks_some_job and state.head and state.health != "red"):
            return
        front = planner.extend(state.root, state.head)
        if not (
            front.broken or any(each.state not in ("cancelled", "lost") for each in state.chain_builds(front))
        ):
            planner.start(front, "chain", FIRST, "the builds behind it may need a job that no worker can run")


def _jobs_of(config: Config, builds: Iterable[Build]) -> tuple[Job, ...]:
    by_shard = [job for job in config.voting_jobs for _ in range(job.shards)]
    run = {by_shard[shard].name for each in builds for shard in each.shard_numbers}
    return tuple(job for job in config.voting_jobs if job.name in run)
