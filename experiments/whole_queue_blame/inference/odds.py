"""The chances that one round reckons with: the learnt rates, brought up to date by the builds under way."""

import math
from collections import Counter
from collections.abc import Sequence
from functools import cached_property

import numpy as np

from experiments.whole_queue_blame.inference.evidence import Failure, Signature
from experiments.whole_queue_blame.inference.rates import Rates
from experiments.whole_queue_blame.inference.table import Floats, Table
from experiments.whole_queue_blame.tuning import Tuning

# In runs. What shows later than the last of these can't be waited for.
TIMES = np.linspace(0, 1.2, 25)


class Odds:
    def __init__(self, table: Table, rates: Rates, flakes: Sequence[Failure], tuning: Tuning) -> None:
        """`flakes` are the failures that no change was blamed for in the last round."""
        self._table, self._rates, self._tuning, self._flakes = table, rates, tuning, flakes
        self.shuffled = rates.shuffled.within(tuning.manner_between)
        self.moving = rates.moving.within(tuning.manner_between)
        self.moves = self.moving > 0.5
        self.blur = rates.blur.within(tuning.blur_between)
        self.breaks = rates.breaks.within(tuning.breaks_between)
        self.trusts_blame = rates.mistakes.value < tuning.mistaken_above
        self.names_all = rates.names_all
        self.names_scatter = rates.broad.value >= tuning.scattered_at

    @cached_property
    def _recent(self) -> tuple[Counter[Signature], float]:
        """The flakes in the builds of the last run, and the whole runs that those builds come to."""
        table = self._table
        if not table.rows:
            return Counter(), self._tuning.remembered_runs
        recent = table.ages < TIMES[-1]
        rows = table.rows
        flakes = Counter(f.signature for f in self._flakes if f.build in rows and recent[rows[f.build]])
        runs = float(np.minimum(table.reach[recent], 1).mean(axis=1).sum())
        return flakes, runs + self._tuning.remembered_runs

    @cached_property
    def any_flake(self) -> float:
        """Builds teach the rate only once they land, and in a storm that may be a long time."""
        (flakes, runs), (least, most) = self._recent, self._tuning.flake_rates_between
        # One test that keeps failing is more likely a break that has not been placed yet.
        count = sum(n if each.kind == "unnamed" else min(n, 2 * len(flakes)) for each, n in flakes.items())
        remembered = self._rates.flakes.value * self._tuning.remembered_runs
        return min(max((remembered + count) / runs, self._rates.flakes.value, least), most)

    def has_flaked(self, signature: Signature) -> bool:
        """Whether this test has failed in a tree that landed."""
        return signature.test in self._rates.flaky_names

    def is_unsteady(self, signature: Signature) -> bool:
        """Whether it has flaked, or has lately failed in builds that no culprit explains."""
        return self.has_flaked(signature) or bool(signature.test and self._recent[0][signature] > 1)

    def flake_rate(self, signature: Signature) -> float:
        """The chance that one run flakes in this way."""
        flakes, runs = self._recent
        rate = self.any_flake * self._share_of_flakes(signature)
        # The recent failures of a test that has never flaked may be a break that has not been placed yet.
        if self.has_flaked(signature):
            return max(rate, min(flakes[signature] / runs, self._tuning.flake_rates_between[1]))
        return rate

    def worst_flake_rate(self, signature: Signature, suspect: int) -> float:
        """A test that has flaked may now fail far more often. Builds without the suspect limit that."""
        table, tuning = self._table, self._tuning
        rate = self._rates.flakes.value * self._share_of_flakes(signature)
        if self.is_unsteady(signature) and table.rows:
            others = ~table.holders(suspect) & (table.ages < 2 * TIMES[-1])
            failed = sum(others[table.rows[each.build]] for each in table.failures.get(signature, ()))
            runs = np.minimum(table.reach[others], 1).min(axis=1).sum()
            rate = max(rate, float((failed + tuning.rare_until) / (runs + 1)))
        return min(max(rate, tuning.wrongly_failed), tuning.flake_rates_between[1])

    def _share_of_flakes(self, signature: Signature) -> float:
        if signature.kind == "unnamed":
            return self._unnamed
        names, tuning = self._rates.flaky_names, self._tuning
        return (names.get(signature.test, 0) + tuning.unseen_flakes) / (
            self._named_flakes + tuning.all_unseen_flakes
        )

    @cached_property
    def _named_flakes(self) -> float:
        return sum(self._rates.flaky_names.values())

    @property
    def _unnamed(self) -> float:
        return 1.0 if self.names_scatter else max(1 - self._rates.named.value, self._tuning.least_unnamed)

    def share_of_defects(self, signature: Signature) -> float:
        tuning = self._tuning
        shares = {"unnamed": self._unnamed, "hang": tuning.hangs, "unbuildable": tuning.unbuildable}
        return shares.get(signature.kind, tuning.one_test)

    @property
    def spoil_rate(self) -> float:
        """The chance that a build of a good tree does not pass on time."""
        return 1 - (1 - self.any_flake) * (1 - self._rates.stragglers.value)

    def breaks_with(self, found: float, tested: float) -> float:
        """The share of changes that fail their tests, counting those `found` among so many queued ones."""
        known = self._rates.breaks
        return min(
            max((known.count + found) / (known.total + tested), self._tuning.breaks_between[0]),
            self._tuning.breaks_between[1],
        )

    def _later_than(self, seconds: Sequence[float], weights: Sequence[float], guess: float) -> Floats:
        """For each of `TIMES`, the mean weight of the events that come later."""
        times = np.array(seconds) / self._table.run
        even = self._tuning.first_guess_count
        later = (times >= TIMES[:, None]) @ np.array(weights) + even * guess * np.interp(
            TIMES, *self._tuning.first_guess
        )
        return np.append(later[:-1] / (len(times) + even), 0)

    @cached_property
    def unseen(self) -> Floats:
        """For each of `TIMES`, the share of defects that have not shown."""
        defects = self._rates.defects
        return self._later_than([each.seconds for each in defects], [1] * len(defects), 1)

    @cached_property
    def unseen_masks(self) -> Floats:
        """The same, counting each by the share of the shards that it will stop, and by how late."""
        defects, shards = self._rates.defects, self._table.reach.shape[1] if self._table.rows else math.inf
        weights = [each.stopped * min(each.seconds / self._table.run, 1) for each in defects]
        guess = (1 - self._rates.going.value) / shards
        return self._later_than([each.seconds for each in defects], weights, guess)

    @property
    def blindness(self) -> float:
        """The share of defects that show with no name, and only at the end."""
        return float(np.interp(self._tuning.surely_reached, TIMES, self.unseen)) * (
            1 - self._rates.named.value
        )

    def withdrawal(self, ages: Floats) -> Floats:
        """For changes approved so many runs ago, the chance that they will yet be withdrawn."""
        after = self._rates.withdrawn_after
        later = self._later_than(after, [1] * len(after), 1)
        return np.asarray(self._rates.withdrawals.value * np.interp(ages, TIMES, later))

    def crowding(self, times: Floats) -> Floats:
        """How much more often than evenly failures come at these times. Some jobs only fail at their end."""
        reach = 2 * TIMES[1]
        around = np.interp(times - reach, TIMES, self.unseen) - np.interp(times + reach, TIMES, self.unseen)
        return np.asarray(np.maximum(around / (2 * reach), 1))
