"""The same storm and calm with three jobs that have `paths`. Some patterns vouch for more than is true."""

from msgspec.structs import replace

from tests.simulation.large_pool import LargePool
from tests.simulation.origin import Patch
from tests.simulation.with_tries import WithTries
from tollgate.base.config import Config
from tollgate.core.records import Record, SideEnded
from tollgate.protocol.messages import Start

FOLDERS = ("go", "py", "docs")


class ByPaths(LargePool):
    POOLS = (3, 6, 12, 30, *LargePool.POOLS)

    def __init__(self, seed: int, policy: str) -> None:
        super().__init__(seed, policy)
        self.world.scopes_at_once = False

    def _draw_config(self, seed: int, policy: str) -> Config:
        config = super()._draw_config(seed, policy)
        jobs = [replace(config.jobs[0], name=each, shards=1, paths=(f"{each}/**",)) for each in FOLDERS]
        if seed % 5 == 4:
            jobs[-1] = replace(jobs[-1], paths=None)
        return replace(config, jobs=tuple(jobs))

    def _write_patch(self) -> Patch:
        patch, chance = super()._write_patch(), self._chance
        # That job has the test which the patch may break.
        patch.shard = int(patch.name[1:]) % len(FOLDERS)
        own = FOLDERS[patch.shard]
        folders = chance.choices([[own], [own, chance.choice(FOLDERS)], ["other"], ["go"]], [14, 3, 1, 2])[0]
        patch.files = [f"{folder}/{patch.name}" for folder in folders]
        return patch

    def _reconfigure(self) -> None:
        """Each job keeps its tests, and may lose its patterns or get them back."""
        config, chance = self.world.config, self._chance
        jobs = (replace(job, paths=chance.choice((None, *[(f"{job.name}/**",)] * 2))) for job in config.jobs)
        self.world.config = replace(config, jobs=tuple(jobs))
        self._crash()

    def _merge(self) -> None:
        super()._merge()
        due = self.world.leader.to_scope
        while due and (self._calm or self._chance.random() < 0.9):
            self.world.scope(due.pop(self._chance.randrange(len(due))))

    def _drain(self) -> None:
        self.world.scopes_at_once = True
        super()._drain()


class WithAdvice(ByPaths, WithTries):
    """Amid tries, and with a fourth job, which does not vote and gives any result at all."""

    def _draw_config(self, seed: int, policy: str) -> Config:
        config = super()._draw_config(seed, policy)
        return replace(config, jobs=(replace(config.jobs[0], name="lint", voting=False), *config.jobs))

    def _require_confined(self, order: Start) -> None:
        if not (order.job.voting or order.held.build in self._runs):
            raise AssertionError(f"build {order.held.build} runs a job that does not vote")

    def _note(self, record: Record) -> None:
        super()._note(record)
        if (
            isinstance(record, SideEnded)
            and self.world.state.side_builds.get(record.side).purpose == "advice"
        ):
            self.world.referee.seen[f"advice {record.state}"] += 1
