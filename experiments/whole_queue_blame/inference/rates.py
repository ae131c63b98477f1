"""What is learnt about the jobs and the traffic. It is stored, so it survives a change of leader."""

from functools import partial
from typing import Any

import msgspec
from msgspec import Struct, field

from experiments.whole_queue_blame import tuning
from tollgate.core.policy import Memory


class Share(Struct, array_like=True):
    """`count` out of `total`, over about the last `horizon`. It stays between 0 and 1."""

    count: float
    total: float
    horizon: float

    @property
    def value(self) -> float:
        return min(1.0, self.count / self.total)

    def within(self, bounds: tuple[float, float]) -> float:
        return min(max(self.value, bounds[0]), bounds[1])

    def add(self, count: float, total: float = 1.0) -> None:
        keep = min(1.0, self.horizon / (self.total + total))
        self.count, self.total = (self.count + count) * keep, (self.total + total) * keep


class Defect(Struct, array_like=True):
    # When it showed, and the share of the shards that it stopped.
    seconds: float
    stopped: float


def _share(prior: tuning.Prior) -> Any:
    return field(default_factory=partial(Share, *prior))


class Rates(Struct):
    # The lengths of the latest passes, in seconds.
    passes: list[float] = field(default_factory=list)
    # Of the runs of trees that landed: those that flaked, and those that ran long or were lost.
    flakes: Share = _share(tuning.FLAKES)
    stragglers: Share = _share(tuning.STRAGGLERS)
    flaky_names: dict[str, float] = field(default_factory=dict)
    # Of changes: those that fail their tests, and those that are withdrawn.
    breaks: Share = _share(tuning.BREAKS)
    withdrawals: Share = _share(tuning.WITHDRAWALS)
    defects: list[Defect] = field(default_factory=list)
    # For the latest withdrawals: the seconds since their approval.
    withdrawn_after: list[float] = field(default_factory=list)
    # Of defects: those that show at any time, and in any shard.
    shuffled: Share = _share(tuning.SHUFFLED)
    moving: Share = _share(tuning.MOVING)
    # How far the time of one defect's failures varies, as a share of that time.
    blur: Share = _share(tuning.BLUR)
    # Of failed builds: those that name a test, and those whose shard went on.
    named: Share = _share(tuning.NAMED)
    going: Share = _share(tuning.GOING)
    # Whether a shard has ever named two tests. Until then, one failure may hide the others.
    names_all: bool = False
    # Of the builds that fail a rare test: those that fail several, as one break in a real suite does.
    broad: Share = _share(tuning.BROAD)
    # Of the changes that blame accused or that failed: those that it was wrong about.
    mistakes: Share = _share(tuning.MISTAKES)
    # How long it takes for a job to begin unreported, and for its result to be heard, in runs.
    delay: Share = _share(tuning.DELAY)
    # The depth of main up to which landed trees have been learnt from.
    taught_depth: int = 0
    window: int = 0

    @classmethod
    def recall(cls, memory: Memory) -> "Rates":
        """What another version stored in another form is learnt again."""
        try:
            return msgspec.convert(memory, cls)
        except msgspec.ValidationError:
            return cls()
