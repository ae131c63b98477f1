"""What one round of planning knows. The stages that give out workers only read it."""

from dataclasses import dataclass

from tollgate.core.planner import Planner
from tollgate.policy.scouted.inference.blame import Beliefs
from tollgate.policy.scouted.inference.coverage import Coverage
from tollgate.policy.scouted.inference.odds import Odds
from tollgate.policy.scouted.inference.table import Table
from tollgate.policy.scouted.planning.futures import PlannedChange
from tollgate.policy.scouted.tuning import Tuning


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
