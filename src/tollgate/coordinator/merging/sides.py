"""Merges each side build's commit into main, chooses its jobs, and takes it to the executor.

It works apart from the queue's merges, so that no large or missing commit of a try holds those up.
"""

import asyncio
from collections.abc import Callable, Sequence

import structlog

from tollgate.base.config import Config, Job
from tollgate.base.errors import TollgateError, Unavailable
from tollgate.base.jobs_file import BadJobsFile
from tollgate.coordinator.faults import Fault
from tollgate.coordinator.merging.quarantined import QuarantinedTests
from tollgate.coordinator.storage.engine import Engine
from tollgate.core.effects import Dispatch, PrepareSide
from tollgate.core.side_builds.model import SideBuild
from tollgate.git.merge.jobs_files import JobsFiles
from tollgate.git.merge.merge_tree import Conflicted
from tollgate.git.merge.merger import Merged, Merger
from tollgate.git.mirror.mirror import Main, Mirror
from tollgate.git.touched import Touched
from tollgate.pool.executor import Executor, ReadyBuild
from tollgate.runtime.tasks import race

log = structlog.get_logger()

LANES = 2
RETRY_SECONDS = 1.0


class SideMerges:
    def __init__(
        self,
        config: Config,
        engine: Engine,
        mirror: Mirror,
        merger: Merger,
        executor: Executor,
        main: Callable[[], Main],
        quarantined: QuarantinedTests,
    ) -> None:
        self._config, self._engine, self._table = config, engine, engine.state.side_builds
        self._mirror, self._merger, self._executor, self._main = mirror, merger, executor, main
        self._quarantined, self._jobs_files = quarantined, JobsFiles(config, mirror.objects)
        self._to_do = asyncio.Queue[PrepareSide | Dispatch]()
        # The mirror keeps a side build's merge for as long as it is held here.
        self._merged: dict[int, Merged] = {}

    def add(self, effect: PrepareSide | Dispatch) -> None:
        self._to_do.put_nowait(effect)

    async def run(self) -> None:
        await race(*(self._serve() for _ in range(LANES)))

    async def _serve(self) -> None:
        while True:
            effect = await self._to_do.get()
            id = effect.side if isinstance(effect, PrepareSide) else self._table.of_run.get(effect.build, 0)
            if not (side := self._table.live.get(id)):
                continue
            try:
                with self._engine.faults.contained(None):
                    await (self._start(side, effect) if isinstance(effect, Dispatch) else self._merge(side))
            except Fault:
                log.exception("an internal error", during=f"side build {id}")
                self._give_up(side, "an internal error stopped it: see the leader's log")
            except Unavailable as error:
                log.warning("can't prepare a side build yet", side=id, error=str(error))
                asyncio.get_running_loop().call_later(RETRY_SECONDS, self.add, effect)
            except TollgateError as error:
                self._give_up(side, str(error))

    def _give_up(self, side: SideBuild, why: str) -> None:
        if side.live and (run := side.run):
            self._engine.submit(lambda gate, now: gate.side_builds.lost(now, run.id, why))
        else:
            self._engine.submit(lambda gate, now: gate.side_builds.not_assembled(now, side.id, why))

    async def _merge(self, side: SideBuild) -> None:
        """A side build has no pin, so its commit may be gone."""
        mirror, submit = self._mirror, self._engine.submit
        for problem in (await mirror.fetch(each for each in [side.commit] if not mirror.has(each))).values():
            raise problem
        main = self._main()
        base = side.onto or main.commit
        if base != main.commit and not (mirror.has(base) and await mirror.ancestry.holds(main.commit, base)):
            # What was forced off main may be a secret, which must reach no worker again.
            raise TollgateError(f"main no longer has commit {base}")
        history = (
            main.history if base == main.commit else await mirror.squashes.history_of(base, main.history)
        )
        merged = await self._merger.merge(self._merger.start_from(history), side.commit)
        if isinstance(merged, Conflicted):
            paths = merged.paths
            submit(lambda gate, now: gate.side_builds.conflicted(now, side.id, paths))
            return
        own = self._jobs_files.in_tree(merged.tree) if side.purpose == "try" else None
        if isinstance(own, BadJobsFile):
            submit(lambda gate, now: gate.side_builds.broke_jobs_file(now, side.id, str(own)))
            return
        of_main = self._engine.view.job_sets.main.jobs
        edited = tuple(job.name for job in own.jobs if job not in of_main) if own else ()
        self._merged = {id: each for id, each in self._merged.items() if id in self._table.live}
        self._merged[side.id], tree = merged, merged.tree
        jobs = None if self._config.ci else await self.jobs_for(side, base, tree)
        submit(lambda gate, now: gate.side_builds.assembled(now, side.id, base, tree, jobs, edited))

    async def jobs_for(self, side: SideBuild, base: str, tree: str) -> Sequence[Job]:
        """`tree` is its commit merged into `base`, which is a commit of main."""
        config, objects = self._engine.view.job_sets.main, self._mirror.objects
        jobs = [job for job in config.jobs if (job.name in side.jobs if side.jobs else job.voting)]
        if not any(job.paths for job in jobs):
            return jobs
        touched = Touched(config.jobs, config.jobs_file, objects.read_tree)
        called = await touched.jobs((objects.tree_of(base), tree))
        return [job for job in jobs if job.name in called]

    async def _start(self, side: SideBuild, dispatch: Dispatch) -> None:
        merged, run = self._merged.get(side.id), side.run
        if not (merged and merged.generation == self._mirror.generation):
            raise TollgateError("the leader's mirror was rebuilt")
        if run:
            dispatch = await self._quarantined.given_to_side(run.base, dispatch)
            await self._executor.start([ReadyBuild(dispatch, run, (run.base,))], [])
