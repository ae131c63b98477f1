"""Forecasts when a suspect's builds will fail, for the timing of its proof. No promise rests on this.

The short rule needs a failure that ends after a control's pass. A build that takes most of a run to fail must
begin before any has failed, so each possible length is weighed. All times are in runs.
"""

from bisect import bisect_left
from collections import Counter
from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

# Until a build has failed, all of them may take any one of these lengths, which count in steps.
STEP = 0.05
LENGTHS = range(2, 22, 2)
# A job that has named a failure and goes on ends only with its shard.
GOES_ON_FOR = 0.7
# Failures that have come at much the same time may still vary by these factors.
BLUR = (0.95, 1.0, 1.05)
# A build that has outlasted all failures may end after any of these shares of the time that is left.
UNKNOWN_ENDS = (0.1, 0.3, 0.5, 0.7, 0.9)
# This is the chance that a build is lost or straggles.
SPOILT = 0.07
# These delays after the pass are told apart. A longer one counts as the last.
DELAYS = (0.0, 0.04, 0.1, 0.2, 0.35, 0.6)
# Other builds may begin so long before the pass.
LATER_STARTS = (0.0, 0.1, 0.2, 0.3, 0.45)
REMEMBERED = 24


class Case(NamedTuple):
    """One way in which a suspect may behave. Each build takes any of the `lengths`, which are in order."""

    weight: float
    lengths: list[float]


class Lengths:
    """How long the builds of the latest suspects took to fail. A new leader learns that again."""

    def __init__(self) -> None:
        self._by_change: dict[int, float] = {}

    def note(self, change: int, length: float) -> None:
        self._by_change[change] = length
        if len(self._by_change) > REMEMBERED:
            del self._by_change[min(self._by_change)]

    def cases(self, least: float) -> list[Case]:
        """The cases for a suspect of which no build has ended, and whose builds take at least so long."""
        steps = Counter(round(each / STEP) for each in self._by_change.values())
        steps.update(LENGTHS)
        likely = (step for step in steps if step * STEP * BLUR[-1] >= least)
        return [Case(steps[step], [step * STEP * blur for blur in BLUR]) for step in likely]


def seen_case(ended: Sequence[float], ages: Sequence[float]) -> Case:
    """The case that its failures show. The quickest come first, so builds that outlast them count too."""
    lengths = [each * blur for each in ended for blur in BLUR] * len(UNKNOWN_ENDS)
    for age in ages:
        if age > max(ended) * BLUR[-1]:
            lengths += [age + each * max(1 - age, STEP) for each in UNKNOWN_ENDS] * len(BLUR)
    return Case(1, sorted(lengths))


def time_saved(cases: Sequence[Case], ages: Sequence[float], left: float, next_in: float) -> float:
    """How much sooner the late failure is expected if a build begins now, and not only from `next_in` on.

    The builds that are running have these `ages`, and a control passes after the time that is `left`.
    """
    saved = weights = 0.0
    # Others could begin later still, at times that suit a shorter failure.
    later = [next_in, *(left - each for each in LATER_STARTS if left - each > next_in)]
    for weight, lengths in cases:
        missed = [1.0] * len(DELAYS)
        for age in (*ages, *(-each for each in later)):
            possible = len(lengths) - bisect_left(lengths, age)
            weight *= max(possible / len(lengths), SPOILT)
            if lengths[-1] >= age + left:
                chances = _chances(lengths, age + left, possible)
                missed = [before * (1 - chance) for before, chance in zip(missed, chances, strict=True)]
        gains = [
            miss * each for miss, each in zip(missed, _chances(lengths, left, len(lengths)), strict=True)
        ]
        spans = zip(pairwise(DELAYS), pairwise(gains), strict=True)
        saved += weight * sum((end - start) * (first + last) / 2 for (start, end), (first, last) in spans)
        weights += weight
    return saved / weights if weights else 0.0


def _chances(lengths: list[float], least: float, possible: int) -> list[float]:
    """For each delay, the chance that a build ends at an age of `least`, or up to so much later."""
    first, scale = bisect_left(lengths, least), (1 - SPOILT) / possible
    return [scale * (bisect_left(lengths, least + delay) - first) for delay in DELAYS]
