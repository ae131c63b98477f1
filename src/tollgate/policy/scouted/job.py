"""How the job is expected to behave, as of one round: what `Traits` add up to."""

import math
import statistics
from collections.abc import Sequence

import numpy as np

from tollgate.core.model import HUNG, Build
from tollgate.policy.scouted.traits import Traits

# Signs other than a failed test's name, and `HUNG`.
UNNAMED, MANY, ABORTED = "", "(any of many tests)", "(it could not be run)"
# Defects show at any time if the logarithms of their moments spread this widely.
SHUFFLED_FROM = 0.33
SCATTERED_FROM, VARIED_FROM = 0.25, 0.5
# A short run is given up after this share of a run, and all are if fewer than this share of them answer.
SHORT_WITHIN, ANSWERS_FROM = 0.35, 0.3
# Given so many passes, a build straggles past their length, this margin and so many median deviations.
FEWEST_PASSES, STRAGGLER_MARGIN, STRAGGLER_DEVIATIONS = 8, 0.03, 2.5
# The ages, in runs, at which it is worked out what has yet to show.
STEPS_PER_RUN = 50
AGES = np.arange(2 * STEPS_PER_RUN + 1) / STEPS_PER_RUN
# These counts are added to the learnt ones, for a sign that has not been seen and for all such signs.
UNSEEN, ALL_UNSEEN = 0.2, 20


def is_a_test(sign: str) -> bool:
    return sign not in (UNNAMED, MANY, HUNG, ABORTED)


class Job:
    def __init__(
        self,
        traits: Traits,
        shards: int,
        first_guess: float,
        *,
        can_focus: bool = False,
        is_deep: bool = False,
    ) -> None:
        self._traits, self.shards = traits, shards
        # A usual pass takes `run` seconds, and a build that takes over `straggling` is a straggler.
        self.run, self.straggling = traits.run or first_guess, math.inf
        if len(traits.passes) >= FEWEST_PASSES:
            spread = statistics.median(abs(seconds - self.run) for seconds in traits.passes)
            self.straggling = (1 + STRAGGLER_MARGIN) * self.run + STRAGGLER_DEVIATIONS * spread
        # The chances that a test runs at another moment in each build, and in another shard.
        self.shuffled = _vote([spread > SHUFFLED_FROM for spread in traits.spreads], 0.4)
        self.moving = _vote(traits.moves, 0.6)
        steady = [spread for spread in traits.spreads if spread <= SHUFFLED_FROM]
        self.blur = max(0.03, statistics.fmean([0.2, 0.2, *steady]))
        self.flakes = min(max(traits.flakes.value, 0.005), 0.4)
        self.breaks = min(max(traits.breaks.value, 0.005), 0.5)
        # The share of those that fail only with another change.
        self.paired = min(max(traits.pairs.value, 0.1), 0.7)
        # This is the chance that a build of a good tree does not pass on time.
        self.spoils = min(1 - (1 - self.flakes) * (1 - min(traits.mishaps.value, 0.2)), 0.5)
        self._flaked, self._broke = sum(traits.flaky_signs.values()), sum(traits.broken_signs.values())
        self._flaky_signs = traits.flaky_signs
        self.names_all = traits.names_all
        self.has_short_runs = can_focus and traits.answers.value > ANSWERS_FROM
        # A break tends to fail many tests, so their names say little.
        self.names_scatter = traits.sweeping.value > SCATTERED_FROM
        # Most defects name no test, so one is hard to tell from another.
        self.names_no_tests = traits.broken_signs.get(UNNAMED, 0) > self._broke / 2
        is_shuffled = self.shuffled > 0.5 and not self.names_no_tests
        # Each shard stops at whichever failed test comes first, so one defect goes by several names.
        stops_at_any = is_shuffled and not self.names_all and traits.further_signs.value > VARIED_FROM
        # The failures of such a job are weighed together, unless short runs can tell them apart.
        is_hard = (stops_at_any and not self.has_short_runs) or (is_shuffled and self.names_scatter)
        self.is_joint = is_hard and not is_deep
        self.names_vary = stops_at_any or self.is_joint
        self.is_deep = is_deep
        # For each step of a change's age, these are the chances that it has yet to show a break, to stop a
        # given shard, and to be withdrawn.
        moments, stops = ([each[part] for each in traits.shows.values()] for part in (0, 1))
        self.unseen = self._later(moments, [1.0] * len(moments), 1, self.breaks)
        self.masks = self._later(moments, stops, 1 / shards, self.breaks)
        gone = traits.withdrawn_after
        self.leaving = self._later(gone, [1.0] * len(gone), 1, traits.withdrawals.value)

    @property
    def way_of_reading(self) -> tuple[bool, ...]:
        """If it changes, the failed builds must be read again."""
        return self.names_scatter, self.names_all, self.is_joint

    def _later(
        self, seconds: Sequence[float], weights: Sequence[float], guess: float, rate: float
    ) -> list[float]:
        seen = (np.array(seconds) / self.run >= AGES[:, None]) @ np.array(weights)
        later = (seen + guess * np.interp(AGES, (0, 0.85, 1.1), (1, 0.4, 0))) / (len(seconds) + 1)
        return [*(rate * later[:-1]).tolist(), 0.0]

    def step(self, seconds: float) -> int:
        """Returns the index of that age in `unseen`, `masks` and `leaving`."""
        runs = seconds / self.run
        return 2 * STEPS_PER_RUN if runs > 2 else int(runs * STEPS_PER_RUN) if runs > 0 else 0

    def is_overdue(self, build: Build, now: float) -> bool:
        """Its jobs have run for too long, or it has waited that long for a checkout."""
        return build.live and (build.began_at or build.started_at or math.inf) < now - self.straggling

    def has_flaked(self, sign: str) -> bool:
        return sign in self._flaky_signs

    def flake_rate(self, sign: str) -> float:
        """The chance that a build of a good tree shows this sign."""
        return self.flakes * self._share(self._traits.flaky_signs, self._flaked, sign)

    def break_rate(self, sign: str) -> float:
        """The chance that a change has a defect which shows so."""
        return self.breaks * self._share(self._traits.broken_signs, self._broke, sign)

    def _share(self, signs: dict[str, float], total: float, sign: str) -> float:
        if sign in (UNNAMED, MANY):
            return (signs.get(sign, 0) + 1) / (total + 2)
        # A silence or an abort is seldom a flake, whatever the name of a test is worth.
        unseen = UNSEEN * (3 if sign in (HUNG, ABORTED) and signs is self._traits.broken_signs else 1)
        return (signs.get(sign, 0) + unseen) / (total + ALL_UNSEEN)


def _vote(votes: Sequence[bool], guess: float) -> float:
    """Each vote is taken to be right three times out of four."""
    odds = guess / (1 - guess) * 3.0 ** (2 * sum(votes) - len(votes))
    return min(max(odds / (1 + odds), 0.003), 0.997)
