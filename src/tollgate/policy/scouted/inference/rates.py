"""What is learnt about the jobs and the traffic. It is stored, so it survives a change of leader.

Every estimate is a ratio of decaying counts. The first values are weak guesses that a busy hour outweighs.
"""

import math
import statistics

import msgspec
import numpy as np
from msgspec import Struct, field

from tollgate.core.policy import Memory
from tollgate.policy.scouted.inference.evidence import NAMELESS, SILENCE, Floats

# A change's age under test is counted in so many steps a run. What shows after the last can't be waited for.
STEPS_PER_RUN, STEPS = 20, 23
FEWEST_PASSES, REMEMBERED_PASSES, REMEMBERED_NAMES = 8, 48, 64


class Share(Struct, array_like=True):
    """`count` out of `total`, over about the last `horizon`. It stays between 0 and 1."""

    count: float
    total: float
    horizon: float

    @property
    def value(self) -> float:
        return min(1.0, self.count / self.total)

    def add(self, count: float, total: float = 1.0) -> None:
        keep = min(1.0, self.horizon / (self.total + total))
        self.count, self.total = (self.count + count) * keep, (self.total + total) * keep


def _hazard() -> list[Share]:
    return [Share(3 / STEPS, 100, 2000) for _ in range(STEPS)]


class Rates(Struct):
    # The lengths of the latest passes, in seconds.
    passes: list[float] = field(default_factory=list)
    # Of whole runs: those that flake, and those that run long or are lost.
    flakes: Share = field(default_factory=lambda: Share(1, 40, 200))
    stragglers: Share = field(default_factory=lambda: Share(1, 40, 1000))
    # The recent runs with a failure that blame can't explain.
    unexplained: float = 0.0
    flaky_names: dict[str, float] = field(default_factory=dict)
    # By step of age: the changes that turn out to fail or are withdrawn.
    dropouts: list[Share] = field(default_factory=_hazard)
    # Of defects: those that show at any time, and in any shard.
    shuffled: Share = field(default_factory=lambda: Share(0.5, 2, 30))
    moving: Share = field(default_factory=lambda: Share(0.2, 2, 30))
    # How far the time of one defect's failures varies, as a share of that time.
    blur: Share = field(default_factory=lambda: Share(0.3, 2, 30))
    # Of failures: those that have a name, and those after which the shard went on.
    named: Share = field(default_factory=lambda: Share(0, 1, 200))
    going: Share = field(default_factory=lambda: Share(0, 1, 200))
    # Of the builds that fail a new test: those that fail several, as one break in a real suite does.
    broad: Share = field(default_factory=lambda: Share(0, 3, 60))
    # Of the changes that blame expected to fail: those whose own build passed.
    mistakes: Share = field(default_factory=lambda: Share(0, 3, 20))
    # How long it takes to check a tree out and to hear its result, in runs.
    delay: Share = field(default_factory=lambda: Share(0, 1, 200))
    window: int = 0

    @classmethod
    def recall(cls, memory: Memory) -> "Rates":
        """What another version stored in another form is learnt again."""
        try:
            return msgspec.convert(memory, cls)
        except msgspec.ValidationError:
            return cls()

    def passed(self, seconds: float) -> None:
        self.passes = [*self.passes[1 - REMEMBERED_PASSES :], round(seconds, 3)]

    def run_lengths(self) -> tuple[float, float] | None:
        """The usual length of a pass, and the length past which a build is a straggler."""
        if not self.passes:
            return None
        usual = statistics.median(self.passes)
        spread = statistics.median(abs(seconds - usual) for seconds in self.passes)
        return usual, 1.03 * usual + 2.5 * spread if len(self.passes) >= FEWEST_PASSES else math.inf

    def flaked(self, name: str) -> None:
        names = self.flaky_names
        names[name] = names.pop(name, 0.0) + 1
        if len(names) > REMEMBERED_NAMES:
            del names[min(names, key=names.__getitem__)]
        if sum(names.values()) > 2 * REMEMBERED_NAMES:
            names |= {each: round(count / 2, 3) for each, count in names.items()}

    def flake_rate(self, name: str) -> float:
        """The chance that one run flakes under this name."""
        return self._any_flake * self._share_of_flakes(name)

    def landed_flake_rate(self, name: str) -> float:
        """The same, going only by the trees that have landed."""
        return self.flakes.value * self._share_of_flakes(name)

    def _share_of_flakes(self, name: str) -> float:
        seen = self.flaky_names.get(name, 0) + (1.0 if name == SILENCE else 0.3)
        return self.nameless if name == NAMELESS else seen / (sum(self.flaky_names.values()) + 10)

    @property
    def _any_flake(self) -> float:
        return max(self.flakes.value, min(self.unexplained, 0.25), 0.002)

    @property
    def jobs_go_on(self) -> bool:
        return self.going.value > 0.3

    @property
    def nameless(self) -> float:
        """The share of failures that have no name, or one that does not come again."""
        return max(1 - self.named.value, 0.4)

    @property
    def break_rate(self) -> float:
        return min(0.5, max(0.005, sum(step.value for step in self.dropouts)))

    @property
    def spoil_rate(self) -> float:
        """The chance that a build of a good tree does not pass on time."""
        return min(0.9, self._any_flake + self.stragglers.value)

    def still_hidden(self, ages: Floats) -> Floats:
        """For changes under test for so many runs, the chance of a dropout that has not shown."""
        later = np.cumsum([step.value for step in reversed(self.dropouts)])[::-1]
        return np.asarray(np.interp(ages * STEPS_PER_RUN, np.arange(STEPS + 1), [*later, 0.0])).clip(0, 0.5)
