"""Counts wrong verdicts, and says how sure the count is."""

import math
from dataclasses import astuple, dataclass
from random import Random
from typing import Literal

from scipy.special import gammaincinv  # type: ignore[import-untyped]

from tollgate.lab.verdicts.play import Play
from tollgate.lab.verdicts.runs import Ending, Runs
from tollgate.lab.verdicts.worlds import Setting, World

MILLION = 1e6

# plain: every suspect goes through the gate as it comes.
# gate: chance is tilted against the suspect, and one is skipped if its outages end too soon for any proof.
Method = Literal["plain", "gate"]


@dataclass(frozen=True)
class Tally:
    suspects: int = 0
    wrong: int = 0
    # The sums of the wrong verdicts' weights, and of their squares. Unless chance was tilted, each is 1.
    weights: float = 0.0
    squares: float = 0.0
    # Those with neither a verdict nor a pass after twelve hours.
    undecided: int = 0

    def __add__(self, other: "Tally") -> "Tally":
        return Tally(*map(sum, zip(astuple(self), astuple(other), strict=True)))

    @property
    def rate(self) -> float:
        """Per million suspects."""
        return MILLION * self.weights / self.suspects

    @property
    def upper_bound(self) -> float:
        """With 95% confidence. Weighted verdicts count as the number of equal ones with the same variance."""
        weight = self.squares / self.weights if self.wrong else 1
        return MILLION * weight * float(gammaincinv(self.weights / weight + 1, 0.95)) / self.suspects

    @property
    def lower_bound(self) -> float:
        if not self.wrong:
            return 0.0
        weight = self.squares / self.weights
        return MILLION * weight * float(gammaincinv(self.weights / weight, 0.05)) / self.suspects


def play(world: World, setting: Setting, seed: int, method: Method) -> tuple[Ending, float]:
    """One suspect's ending, and its weight."""
    random = Random(seed)
    runs = Runs(world, random, tilted=method != "plain")
    if method != "plain" and not runs.outlasts_a_pass:
        return "cleared", 1
    return Play(world, setting, runs, random).run(), runs.weight


def count(world: World, setting: Setting, seeds: range, method: Method) -> Tally:
    """Of the verdicts that the full proof bears out, whether it comes first or follows."""
    endings = [play(world, setting, seed, method) for seed in seeds]
    wrong = [weight for ending, weight in endings if ending == "failed"]
    undecided = sum(ending == "undecided" for ending, _ in endings)
    return Tally(len(seeds), len(wrong), math.fsum(wrong), math.fsum(each**2 for each in wrong), undecided)
