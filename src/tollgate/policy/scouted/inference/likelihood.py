"""How a defect shows in a build that has it: near one moment or at any time, and in one shard or any.

Nothing about a test runner is configured. Each cause is weighed in every manner, and the rates say how often
each manner has been seen, so time and shard count only as far as they repeat.
"""

import math

import numpy as np

from tollgate.policy.scouted.inference.evidence import Failure, Flags, Floats, Indexes, is_test
from tollgate.policy.scouted.inference.rates import Rates

# The moments tried, in steps of the blur from a typical failure. The first failures seen are the early ones.
MOMENTS = np.array([-1.0, 0.0, 1.0, 2.0])
LEAST_BLUR = 0.02
# The first of many tests that one break fails keeps only loosely to a moment. At least so many are like that.
LOOSE_BLUR, LOOSE_SHARE = 0.8, 0.05
# That a slow machine puts a failure off, and that a whole shard misses a defect.
LATE, MISS = 0.03, 0.002
# A job that names no tests mostly fails in this last part of its run, whatever the cause.
AT_THE_END = 0.2


class Likelihood:
    """Each of the moments and then "any time", first in the seed's shard and then in any."""

    def __init__(self, seed: Failure, rates: Rates, run: float) -> None:
        self._seed, self._run = seed, max(run, seed.seconds)
        self._blur = max(rates.blur.value, LEAST_BLUR)
        self._moments = seed.seconds * np.exp(self._blur * np.append(MOMENTS, 0))[:, None]
        self._blurs = np.append(np.full(len(MOMENTS), self._blur), LOOSE_BLUR)[:, None]
        self._crowding = 1 if seed.test or seed.seconds < (1 - AT_THE_END) * run else 1 / AT_THE_END
        # No manner is ever ruled out: a compile error keeps its time under a shuffled runner, too.
        shuffled, moving = (min(max(each.value, 0.02), 0.9) for each in (rates.shuffled, rates.moving))
        self.may_move = moving > 0.05
        # A build that has not run for this long says next to nothing.
        pooled = seed.name != seed.test
        self.earliest = seed.seconds * (0.2 if shuffled > 0.3 or pooled else math.exp(-2 * self._blur))
        spans = (self._blurs * self._moments)[:, 0] / self._run * self._crowding
        spans[-1] *= 2 * max(LOOSE_SHARE, rates.broad.value)
        times = np.append(spans * np.append(np.full(len(MOMENTS), 1 - shuffled), 1), shuffled)
        places = [times * (1 - moving) / len(seed.trial.reach), times * moving]
        self.log_prior = np.log(np.concatenate(places)).astype(np.float32)

    def _later(self, seconds: Floats) -> Floats:
        """By moment: the chance that a machine of the usual speed shows it after so many seconds."""
        return np.asarray(1 / (1 + np.clip(seconds / self._moments, 1e-3, 1e3) ** (2 / self._blurs)))

    def _unseen(self, seconds: Floats) -> Floats:
        unseen = np.vstack([self._later(seconds), np.maximum(1 - seconds / self._run, 0)]) * (1 - LATE) + LATE
        return np.where(np.isinf(seconds), MISS, unseen)

    def _density(self, seconds: Floats) -> Floats:
        """Beside that of a flake, which may come at any time."""
        later = self._later(seconds)
        on_time = later * (1 - later) * 2 / (self._blurs * seconds)
        put_off = (1 - later) * (seconds < 4 * self._moments) * LATE / (3 * self._moments)
        return np.vstack([(on_time + put_off) * self._run + MISS, np.ones_like(seconds)]) / self._crowding

    def ratios(
        self, reach: Floats, failures: list[Failure], rows: Indexes, unexplained: Flags, flake_rate: float
    ) -> Floats:
        """By manner and row: how much likelier the build's outcome is if it has the defect."""
        shards, seconds = np.array([f.shard for f in failures]), np.array([f.seconds for f in failures])
        # A failure that another cause explains says nothing. A test fails once a build, in whichever shard.
        if is_test(self._seed.name):
            reach[rows] = (seconds * unexplained)[:, None]
        else:
            reach[rows, shards] = seconds * unexplained
        with np.errstate(over="ignore"):
            ratios = self._unseen(reach.ravel()).reshape(-1, *reach.shape)
            ratios[:, rows, shards] += self._density(seconds) * unexplained * reach.shape[1] / flake_rate
        return np.vstack([ratios[:, :, self._seed.shard], ratios.mean(axis=2)])

    def summary(self, weights: Floats) -> tuple[float, float, float]:
        """The chances that it shows at any time and in any shard, and the soonest that it can show."""
        by_place = weights.reshape(2, -1) / weights.sum()
        shuffled, moving = float(by_place[:, -2:].sum()), float(by_place[1].sum())
        return shuffled, moving, 0.0 if shuffled > 0.5 else self._seed.seconds * math.exp(-4 * self._blur)
