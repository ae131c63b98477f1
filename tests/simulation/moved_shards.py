"""The same storm and calm with jobs whose lost shards run again alone, and many more lost workers."""

from msgspec.structs import replace

from tests.simulation.large_pool import LargePool
from tollgate.base.config import Config

LOSS_RATE = 0.1


class MovedShards(LargePool):
    POOLS = (12, 30, *LargePool.POOLS)

    def _draw_config(self, seed: int, policy: str) -> Config:
        config = super()._draw_config(seed, policy)
        (job,) = config.jobs
        return replace(config, jobs=(replace(job, shards=max(2, job.shards), rerun_lost_shards=True),))

    def _run_shard(self) -> None:
        if not self._calm and self._chance.random() < LOSS_RATE:
            self._chance.choice((self._lose_worker, self._cut_off_worker))()
        super()._run_shard()
