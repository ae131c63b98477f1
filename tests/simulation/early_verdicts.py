"""A storm in a large pool, whose verdicts come before their proofs. Trouble often ends just after one."""

from collections import Counter

from msgspec.structs import replace

from tests.simulation.appeals import Appeals
from tests.simulation.large_pool import LargePool
from tollgate.base.config import Config
from tollgate.core.records import Record, Rejected

CRASH_RATE, MENDED_SHARE = 0.15, 0.4


class EarlyVerdicts(Appeals, LargePool):
    def __init__(self, seed: int, policy: str) -> None:
        super().__init__(seed, policy)
        self._bad_rate = 0.25

    def _draw_config(self, seed: int, policy: str) -> Config:
        config = super()._draw_config(seed, policy)
        return replace(config, queue=replace(config.queue, confirm_first=False))

    def run(self) -> Counter[str]:
        seen = super().run()
        self.world.check_audit()
        return seen

    def _note(self, record: Record) -> None:
        super()._note(record)
        if isinstance(record, Rejected) and record.is_pending and self._chance.random() < MENDED_SHARE:
            self._origin.patches[self.world.change(record.change).commit].effect = "none"

    def _finish_runs(self) -> None:
        """Even in the calm, the archive is written and leaders die before a verdict is confirmed."""
        world = self.world
        if world.referee.pending.open and self._chance.random() < CRASH_RATE:
            world.referee.seen["new leader while pending"] += 1
            self._archive()
            self._crash()
        super()._finish_runs()
