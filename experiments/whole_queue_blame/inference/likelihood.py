"""How a defect shows in a build that has it: near one moment or at any time, and in one shard or any.

Nothing about a test runner is configured. Time and shard count only as far as they have been seen to repeat.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from experiments.whole_queue_blame.inference.evidence import INSTANT, Failure, Signature
from experiments.whole_queue_blame.inference.odds import Odds
from experiments.whole_queue_blame.inference.table import Flags, Floats, Indexes, Table
from experiments.whole_queue_blame.tuning import Tuning

# A logistic curve with this scale has a standard deviation of 1.
SCALE = 3**0.5 / np.pi


class Pattern(NamedTuple):
    """A defect's typical failure."""

    signature: Signature
    seconds: float
    shard: int
    # It stops every shard, as a compile error does.
    everywhere: bool


def later(times: Floats, moment: float, blur: float) -> Floats:
    """The chance that a defect which keeps to its moment shows after these times."""
    return np.asarray(0.5 - 0.5 * np.tanh(np.log(times / moment) / (2 * SCALE * blur)))


def density(times: Floats, moment: float, blur: float) -> Floats:
    after = later(times, moment, blur)
    return np.asarray(after * (1 - after) / (SCALE * blur * times))


class Likelihood:
    def __init__(self, pattern: Pattern, table: Table, odds: Odds, tuning: Tuning) -> None:
        self.pattern, self._table, self._odds, self._tuning = pattern, table, odds, tuning
        self._moment, self._shards = pattern.seconds / table.run, table.reach.shape[1]
        self._is_hang = pattern.signature.kind == "hang"
        # Under a parallel runner, a hung test leaves its shard talking until the other tests have ended.
        is_at_the_end = self._is_hang and self._moment > tuning.surely_reached
        self._shuffled = tuning.manner_between[0] if pattern.everywhere or is_at_the_end else odds.shuffled

    def fit(self, failures: Sequence[Failure]) -> Floats:
        """How much likelier each one's time and shard are from this defect than from a flake."""
        odds, late = self._odds, self._tuning.late
        times = np.array([each.seconds for each in failures]) / self._table.run
        anytime = self._shuffled + late * (times > self._moment)
        when = (1 - self._shuffled) * density(times, self._moment, odds.blur) / odds.crowding(times) + anytime
        if self.pattern.everywhere:
            return np.asarray(when * self._shards)
        in_place = np.array([each.shard == self.pattern.shard for each in failures])
        return np.asarray(when * (odds.moving + (1 - odds.moving) * self._shards * in_place))

    def could_give(self, failures: Sequence[Failure], fit: Floats) -> Flags:
        """A slow machine may put a failure off, but nothing brings it forward."""
        pattern = self.pattern
        late = [each.seconds > pattern.seconds and each.shard == pattern.shard for each in failures]
        return np.asarray((fit >= self._tuning.fits) | late)

    def _unseen(self, reach: Floats) -> Floats:
        """By row: the chance that a build with the defect has not shown it."""
        tuning, shuffled, moving = self._tuning, self._shuffled, self._odds.moving
        anywhere = self.pattern.everywhere or moving > tuning.seldom_moving
        reach = reach if anywhere else reach[:, self.pattern.shard, None]
        unseen = (1 - shuffled) * later(
            reach, self._moment * np.exp(tuning.shift * self._odds.blur), self._odds.blur
        )
        unseen += shuffled * np.maximum(1 - reach / max(self._moment, 1), 0)
        unseen = np.where(np.isinf(reach), tuning.miss, tuning.late + (1 - tuning.late) * unseen)
        if self.pattern.everywhere or not anywhere:
            return np.asarray(unseen.min(axis=1))
        # The shard that hangs is the one that outlasts the others, so their passes say nothing.
        moved = unseen.max(axis=1) if self._is_hang else unseen.mean(axis=1)
        return np.asarray((1 - moving) * unseen[:, self.pattern.shard] + moving * moved)

    def silence(self, failed: Indexes) -> Floats:
        """By row: the chance that a build with the defect would not have shown it. It is 1 for `failed`."""
        reach = self._table.reach.copy()
        if not self._odds.names_all:
            reach[self._table.went_on] = INSTANT**3
        # A test fails once in a build. Without names, the shards that passed still count against a defect.
        is_once = self.pattern.signature.kind in ("test", "unbuildable")
        reach[failed] = np.where(np.isinf(reach[failed]) & (not is_once), np.inf, INSTANT**3)
        # Slight silences share the errors of the pattern, so hundreds of them must not add up to an alibi.
        return np.asarray(np.minimum(self._unseen(reach) / self._tuning.slight, 1))
