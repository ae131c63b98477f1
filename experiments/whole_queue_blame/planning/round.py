"""What one round of planning knows. The stages that give out workers only read it."""

from dataclasses import dataclass

from experiments.whole_queue_blame.inference.blame import Beliefs
from experiments.whole_queue_blame.inference.coverage import Coverage
from experiments.whole_queue_blame.inference.odds import Odds
from experiments.whole_queue_blame.inference.table import Table
from experiments.whole_queue_blame.planning.futures import PlannedChange
from experiments.whole_queue_blame.tuning import Tuning
from tollgate.core.planner import Planner


@dataclass(frozen=True)
class Round:
    planner: Planner
    tuning: Tuning
    table: Table
    odds: Odds
    beliefs: Beliefs
    coverage: Coverage
    # The likeliest first. That one is the chain.
    futures: list[list[PlannedChange]]
    # By position: the least likely prefix that is worth building on, with workers to spare.
    bars: list[float]
    window: int
    # The seconds past which a build is a straggler.
    straggling: float

    @property
    def chain(self) -> list[PlannedChange]:
        return self.futures[0]
