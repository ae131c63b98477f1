"""What is learnt of the job and of the traffic. It is the policy's memory, so it survives a failover."""

import statistics
from typing import TypeVar

import msgspec
from msgspec import Struct, field

from tollgate.core.policy import Memory

T = TypeVar("T")
FORMAT = 5
# How many runs, tests, breaks and withdrawals are remembered.
REMEMBERED = 64


class Share(Struct):
    """A first guess, which about the last `horizon` observations replace."""

    count: float
    total: float
    horizon: float

    @property
    def value(self) -> float:
        return min(self.count / self.total, 1.0)

    def add(self, count: float, total: float = 1) -> None:
        fading = min(1.0, self.horizon / (self.total + total))
        self.count, self.total = (self.count + count) * fading, (self.total + total) * fading


class Traits(Struct):
    format: int = FORMAT
    window: int = 0
    # The lengths of the last passes, in seconds.
    passes: list[float] = field(default_factory=list)
    # These are the shares of builds that flake, and that straggle or are lost.
    flakes: Share = field(default_factory=lambda: Share(1, 40, 300))
    mishaps: Share = field(default_factory=lambda: Share(2, 40, 10_000))
    # The last change whose builds have taught their flakes.
    taught: int = 0
    # This share of the failed builds of a few changes name many tests.
    sweeping: Share = field(default_factory=lambda: Share(0, 4, 100))
    # This share of the signs that were traced to a change were not its first.
    further_signs: Share = field(default_factory=lambda: Share(3, 4, 100))
    # This share of the defects that were traced take a second change.
    pairs: Share = field(default_factory=lambda: Share(1, 5, 100))
    # This share of short runs say in time whether their tests pass.
    answers: Share = field(default_factory=lambda: Share(8, 8, 100))
    # These are the shares of changes that are broken, and that are withdrawn.
    breaks: Share = field(default_factory=lambda: Share(4, 100, 600))
    withdrawals: Share = field(default_factory=lambda: Share(1, 100, 1000))
    # These count how many flakes, and how many defects, have shown each sign.
    flaky_signs: dict[str, float] = field(default_factory=dict)
    broken_signs: dict[str, float] = field(default_factory=dict)
    # Each of the last broken changes showed after so many seconds, and stopped this share of the shards.
    shows: dict[int, tuple[float, float]] = field(default_factory=dict)
    withdrawn_after: list[float] = field(default_factory=list)
    # Each of the last defects has the spread of the logarithms of its moments, and whether it changed shards.
    spreads: list[float] = field(default_factory=list)
    moves: list[bool] = field(default_factory=list)
    # Some shard has named two failed tests, so one that goes on without naming a test has passed it.
    names_all: bool = False
    # The last changes that left the queue without landing.
    departed: list[int] = field(default_factory=list)

    @staticmethod
    def recall(memory: Memory) -> "Traits":
        return msgspec.convert(memory, Traits, str_keys=True) if memory.get("format") == FORMAT else Traits()

    @property
    def memory(self) -> Memory:
        memory: Memory = msgspec.json.decode(msgspec.json.encode(self))
        return memory

    @property
    def run(self) -> float:
        return statistics.median(self.passes or [0.0])


def remember(latest: list[T], value: T, most: int = REMEMBERED) -> None:
    latest.append(value)
    del latest[:-most]


def remember_by(latest: dict[int, T], key: int, value: T) -> None:
    latest[key] = value
    if len(latest) > REMEMBERED:
        del latest[min(latest)]


def count(signs: dict[str, float], sign: str) -> None:
    signs[sign] = signs.pop(sign, 0.0) + 1
    if len(signs) > REMEMBERED:
        del signs[min(signs, key=signs.__getitem__)]
    if sum(signs.values()) > 4 * REMEMBERED:
        signs |= {each: round(times / 2, 3) for each, times in signs.items()}
