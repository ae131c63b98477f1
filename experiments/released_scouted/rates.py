"""What the policy has learnt about this repository's builds. It is stored, and survives a failover."""

import math
from bisect import bisect_left

import msgspec
from msgspec import Struct, field

from tollgate.core.policy import Memory

FORMAT = 1
# The accepted chance that a good change is failed by flakes alone.
WRONGLY_FAILED = 5e-5
# How many recent observations each estimate rests on.
FLAKE_HORIZON, VERDICT_HORIZON, RUN_HORIZON, FAILURE_HORIZON, NAME_HORIZON = 300, 1000, 100, 64, 500


class Average(Struct):
    """A mean that forgets. It starts from a guess, which counts as `weight` observations."""

    value: float
    weight: float

    def add(self, total: float, horizon: float, weight: float = 1.0) -> None:
        kept = self.weight * math.exp(-weight / horizon)
        self.weight = kept + weight
        if self.weight:
            self.value = (self.value * kept + total) / self.weight


class Rates(Struct, kw_only=True):
    format: int = FORMAT
    window: int = 0
    # The most builds that the pool could ever run at once.
    capacity: int = 0
    flakes: Average = field(default_factory=lambda: Average(0.02, 50))
    breaks: Average = field(default_factory=lambda: Average(0.035, 100))
    # The share of failures that name their test.
    named: Average = field(default_factory=lambda: Average(0, 0))
    # Seconds from a build's start to its pass.
    run: Average = field(default_factory=lambda: Average(0, 0))
    # Seconds that a shard's result takes beyond its job: checkout, and the way back.
    lag: Average = field(default_factory=lambda: Average(0, 0))
    # By shard, the log of its job's seconds.
    shard_logs: dict[int, Average] = field(default_factory=dict)
    # Variances of the log of the time at which one shard passes, and at which one defect shows.
    pass_variance: Average = field(default_factory=lambda: Average(0.01, 1))
    failure_variance: Average = field(default_factory=lambda: Average(0, 1))
    # How far into their jobs the latest distinct failures came.
    failure_seconds: list[float] = field(default_factory=list)
    flaky_tests: dict[str, float] = field(default_factory=dict)

    @property
    def flake_rate(self) -> float:
        """Never so low that one failure would prove anything."""
        return min(max(self.flakes.value, 0.01), 0.6)

    @property
    def break_rate(self) -> float:
        return min(max(self.breaks.value, 0.005), 0.5)

    @property
    def failures_that_prove(self) -> int:
        """So many failures of one tree are no flakes, whatever else is known."""
        return max(2, math.ceil(math.log(WRONGLY_FAILED) / math.log(self.flake_rate)))

    @property
    def spread(self) -> float:
        """The deviation of the log of the ratio between two times at which one defect shows."""
        return math.sqrt(2 * max(self.pass_variance.value, self.failure_variance.value, 1e-5))

    def shard_passed(self, shard: int, seconds: float, elapsed: float) -> None:
        self.lag.add(min(max(0.0, elapsed - seconds), seconds), RUN_HORIZON)
        value = math.log(max(seconds, 1e-3))
        usual = self.shard_logs.setdefault(shard, Average(value, 0))
        if usual.weight:
            self.pass_variance.add((value - usual.value) ** 2, RUN_HORIZON)
        usual.add(value, RUN_HORIZON)

    def defect_showed(self, seconds: list[float]) -> None:
        """The times at which one proven defect showed in different builds."""
        if len(seconds) > 1:
            logs = [math.log(max(value, 1e-3)) for value in seconds]
            mean = sum(logs) / len(logs)
            self.failure_variance.add(sum((value - mean) ** 2 for value in logs) / (len(logs) - 1), 20)

    def failure_came(self, seconds: float) -> None:
        self.failure_seconds = [*self.failure_seconds[1 - FAILURE_HORIZON :], seconds]

    def flaked(self, test: str | None) -> None:
        self.flakes.add(1, FLAKE_HORIZON, weight=0)
        if test is None:
            return
        self.flaky_tests[test] = self.flaky_tests.get(test, 0) + 1
        if sum(self.flaky_tests.values()) > NAME_HORIZON:
            self.flaky_tests = {name: count / 2 for name, count in self.flaky_tests.items() if count >= 1}

    def flake_odds(self, test: str | None, shards: int, own: bool) -> tuple[float, float]:
        """How well flakes explain a symptom, against a defect: its first showing, and each repeat.

        `own`: the failure in question is itself among the flakes on record.
        """
        if test is None:
            return self.flake_rate, self.flake_rate / shards
        # A Chinese restaurant process: flakes mostly repeat known names, and defects mostly bring new ones.
        count, total = max(0.0, self.flaky_tests.get(test, 0) - own), sum(self.flaky_tests.values())
        novelty = 3 + len(self.flaky_tests) / 3
        first = 10 if count else novelty / (total + novelty)
        return self.flake_rate * first, self.flake_rate * (count + 1) / (total + novelty)


def recall_rates(memory: Memory) -> Rates:
    """A memory in another format is dropped: it is all learnt again within a few runs."""
    return msgspec.convert(memory, Rates, str_keys=True) if memory.get("format") == FORMAT else Rates()


class Hiding:
    """The chance that a defect is still hidden after a job has run for some time."""

    # Until failures have been seen, they are taken to come evenly over a run.
    GUESSES = 3

    def __init__(self, rates: Rates, run_seconds: float) -> None:
        self._seen = sorted(rates.failure_seconds)
        self._run = run_seconds
        # A head start too small to matter.
        self.grain = run_seconds / 20
        self._lag = rates.lag.value

    def after(self, elapsed: float) -> float:
        later = len(self._seen) - bisect_left(self._seen, elapsed - self._lag)
        guessed = self.GUESSES * max(0.0, 1 - elapsed / self._run) if self._run else self.GUESSES
        return (later + guessed) / (len(self._seen) + self.GUESSES)
