"""The same storm and calm in a large pool, or one that is near that size."""

from collections import Counter

from msgspec.structs import replace

from tests.simulation.schedule import Simulation
from tollgate.base.config import Config
from tollgate.core.model import Symptom
from tollgate.core.records import Planned, Record, Rejected
from tollgate.core.rules import LARGE_FROM
from tollgate.lab.sim.workers import Job, Run

MOST_CONTROLS = 30


class LargePool(Simulation):
    # A job has up to three shards.
    POOLS = tuple(100 * shards for shards in (2, 3, 3))

    def __init__(self, seed: int, policy: str) -> None:
        super().__init__(seed, policy)
        self._bad_rate = max(self._bad_rate, 0.15)
        # A proof takes some twenty builds, so they must end faster than in a small pool.
        self._jobs_at_once = self._chance.choice((1, 4, 12))
        self._names_tests = self._chance.random() < 0.8

    def _draw_config(self, seed: int, policy: str) -> Config:
        config = super()._draw_config(seed, policy)
        config = replace(config, queue=replace(config.queue, confirm_first=seed % 4 == 3))
        declared = replace(config.jobs[0], runs_all_tests=True, selects_tests=False)
        return replace(config, jobs=(declared,)) if seed % 3 == 1 else config

    def run(self) -> Counter[str]:
        seen = super().run()
        self.world.check_audit()
        seen["runs with a verdict on tests"] += bool(
            seen["rejected for tests"] or seen["rejected for timeout"]
        )
        return seen

    def _note(self, record: Record) -> None:
        super()._note(record)
        if isinstance(record, Planned) and record.purpose == "control" and self._calm:
            own = (each for each in self.world.state.live() if each.candidate == record.candidate)
            if (
                sum((each.purpose, each.subject) == ("control", record.subject) for each in own)
                > MOST_CONTROLS
            ):
                raise AssertionError(f"controls of change {record.subject} are started without end")
        elif isinstance(record, Rejected) and record.control:
            self.world.referee.seen["proved in the storm"] += not self._calm

    def _fate(self, run: Run, shard: int) -> tuple[str, str | None]:
        outcome, test = super()._fate(run, shard)
        return outcome, test if self._names_tests else None

    def _run_shard(self) -> None:
        for _ in range(self._jobs_at_once):
            super()._run_shard()

    def _end_job(self, job: Job) -> None:
        """It may first report a failed test, and go on."""
        outcome, test = self._fate(job.run, job.shard)
        if outcome == "failed" and test and not job.held.symptoms and self._chance.random() < 0.3:
            self._workers.show(job, (Symptom(job.shard, self.world.time - job.began_at, test),))
        else:
            super()._end_job(job)

    def _resize_pool(self) -> None:
        if self._chance.random() < 0.5:
            super()._resize_pool()
        else:
            self.world.resize_pool(LARGE_FROM * self.world.config.shards - self._chance.randint(0, 1))


class SmallestLargePool(LargePool):
    POOLS = tuple(LARGE_FROM * shards for shards in (2, 3, 3))
