"""The same storm and calm, with a job that can be asked for named tests, and now and then ignores that."""

from collections import Counter

from msgspec.structs import replace

from tests.simulation.large_pool import LargePool
from tests.simulation.schedule import Simulation
from tollgate.base.config import Config
from tollgate.core.records import Proved, Record
from tollgate.lab.sim.workers import Run


class ShortRuns(Simulation):
    def __init__(self, seed: int, policy: str) -> None:
        super().__init__(seed, policy)
        self._bad_rate = max(self._bad_rate, 0.15)
        self._ignores_every = self._chance.choice((1, 20, 10**9, 10**9, 10**9))
        self.world.confirms = lambda job: self._honours(job.run)

    def _draw_config(self, seed: int, policy: str) -> Config:
        config = super()._draw_config(seed, policy)
        return replace(config, jobs=(replace(config.jobs[0], runs_named_tests=True),))

    def run(self) -> Counter[str]:
        seen = super().run()
        self.world.check_audit()
        return seen

    def _note(self, record: Record) -> None:
        super()._note(record)
        if isinstance(record, Proved):
            self.world.referee.seen["proved by short runs"] += bool(record.cited.again)

    def _honours(self, run: Run) -> bool:
        return bool(run.focus and run.build % self._ignores_every)

    def _fate(self, run: Run, shard: int) -> tuple[str, str | None]:
        outcome, test = super()._fate(run, shard)
        if not self._honours(run) or outcome != "failed" or test in run.focus.tests:
            return outcome, test
        # Another patch's test does not run. A flake or an outage strikes the one that does.
        return ("passed", None) if test in self._origin.patches else (outcome, test and run.focus.tests[0])

    def _run_shard(self) -> None:
        super()._run_shard()
        for job in self._workers.jobs:
            if self._honours(job.run) and self._chance.random() < 0.7:
                self._end_job(job)


class LargePoolWithShortRuns(ShortRuns, LargePool):
    pass
