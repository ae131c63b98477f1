"""Chooses the set of hypotheses that explains a case's failures best.

Each hypothesis costs its weight, and each failure gains from the best hypothesis that has it. One cause at a
time would favour a bystander that is in every failed build over two culprits, so whole sets are compared.
"""

from collections.abc import Generator, Iterator, Sequence

import numpy as np

from experiments.whole_queue_blame.inference.hypotheses import MARGIN, Case, Options
from experiments.whole_queue_blame.inference.table import Flags, Floats
from experiments.whole_queue_blame.tuning import Tuning


class Selection:
    def __init__(self, case: Case, options: Options, tuning: Tuning) -> None:
        self.options, self._tuning = options, tuning
        self._sizes, self._signs = case.gains + case.losses, np.where(case.failed, 1, -1).astype(np.float32)
        self._failed = case.failed
        self.work = options.fires.size // tuning.large_case * tuning.work_per_step
        self._each = np.arange(len(options.lines))
        # Without the case's silent builds, which count once for a whole set.
        self._weights = options.weights + (options.fires @ case.losses.T)[self._each, options.lines]

    def _marks(self, chosen: Sequence[int]) -> Floats:
        return np.asarray(self.options.fires[list(chosen)] * self._sizes[self.options.lines[list(chosen)]])

    def explains(self, chosen: Sequence[int]) -> Floats:
        """For each of these, by item: how well it explains it."""
        return self._marks(chosen) * self._failed

    def covered(self, chosen: Sequence[int]) -> Floats:
        return np.asarray(self._marks(chosen).max(axis=0, initial=0))

    def value(self, chosen: Sequence[int]) -> float:
        """The logarithm of the set's odds against flakes alone."""
        return float(self._weights[list(chosen)].sum() + self.covered(chosen) @ self._signs)

    def scores(self, covered: Floats) -> Floats:
        """For each option, what it would add to the value of a set."""
        added = self.options.fires @ (np.maximum(self._sizes - covered, 0) * self._signs).T
        return np.asarray(self._weights + added[self._each, self.options.lines])

    def _pruned(self, chosen: list[int]) -> list[int]:
        while chosen:
            marks = self._marks(chosen)
            second = np.partition(marks, -2, axis=0)[-2] if len(chosen) > 1 else 0
            worth = self._weights[chosen] + np.maximum(marks - second, 0) @ self._signs
            if worth.min() > 0:
                break
            del chosen[int(worth.argmin())]
        return chosen

    def _filled(self, chosen: list[int], banned: Flags | bool, most_gain: float) -> list[int]:
        """Adds hypotheses while they pay. Gains beyond `most_gain` only break ties."""
        while True:
            scores, alibis = self.scores(self.covered(chosen)), self.options.alibis
            pays = (scores > MARGIN) & np.logical_not(banned)
            # One whose own weight is positive would pay again, for ever.
            pays[chosen] = False
            if not pays.any():
                return self._pruned(chosen)
            ranks = np.minimum(scores - alibis, most_gain) + alibis + MARGIN * scores
            chosen.append(int(np.where(pays, ranks, -np.inf).argmax()))

    def alternatives(self, chosen: list[int], option: int) -> Iterator[list[int]]:
        """Sets with the best other hypothesis in this one's place, and with several that have few alibis."""
        rest, options = [each for each in chosen if each != option], self.options
        yield self._filled(list(rest), self._each == option, np.inf)
        same = options.culprits == options.culprits[option]
        yield self._filled(list(rest), same, self._tuning.most_gain)

    def best(
        self, start: list[int], fixed: Flags
    ) -> Generator[int, None, tuple[list[int], dict[int, list[int]]]]:
        """Improves on `start`. Also gives the best set without each chosen culprit that is not `fixed`."""
        chosen = self._filled(self._pruned(start), False, self._tuning.most_gain)
        if len(chosen) > 1:
            # No single swap leads from two bystanders to the one culprit that explains both.
            chosen = max(chosen, self._filled([], False, np.inf), key=lambda each: self.value(each))
        rivals: dict[int, list[int]] = {}
        for _ in range(self._tuning.most_swaps):
            option = next((each for each in chosen if each not in rivals and not fixed[each]), None)
            if option is None:
                break
            yield self.work
            swapped, rivals[option] = self.alternatives(chosen, option)
            better = max(swapped, rivals[option], key=self.value)
            if self.value(better) > self.value(chosen) + MARGIN:
                chosen, rivals = better, {}
        return chosen, rivals
