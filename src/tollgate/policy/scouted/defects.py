"""Finds the defects that go by several names, from all clues at once.

One test's few failures leave dozens of changes in doubt, but a defect's tests together leave one. Which tests
belong together is not known either. So each defect in turn is weighed against every clue, beside how well the
other defects explain that clue, until they agree.
"""

import math
from collections.abc import Generator, Iterable, Iterator
from dataclasses import dataclass, field
from itertools import chain

import numpy as np

from tollgate.policy.scouted.clues import ALONE, HEEDED, WITH, WITH_ALL, Clues
from tollgate.policy.scouted.evidence import Failure, Floats
from tollgate.policy.scouted.job import is_a_test
from tollgate.policy.scouted.likelihood import Likelihood, Pattern
from tollgate.policy.scouted.weighing import Finding, by_column

# A defect is narrow, usual or broad: about so many tests of a shard share its failures, with these chances.
BREADTHS = np.array([0.5, 2.5, 12], np.float32)[:, None, None]
BREADTH_PRIORS = np.log(np.array([0.55, 0.35, 0.1], np.float32))[:, None, None]
# The breadths that are tried for its best guess.
FINER = np.geomspace(0.4, 100, 12)
# A defect is looked for within so many places of where it was likeliest.
REACH = 112
# One that is this sure looks only so far, but for one turn in `RESTS`.
SETTLED, SETTLED_REACH, RESTS = 0.99, 4, 4
# The odds from which a new defect is kept, and an old one: if others would explain its clues, and if not.
NEW_FROM, KEPT_FROM, ALONE_FROM = 2.0, 1.3, 0.05
MOST_NEW = 6
# A pair's culprit that is this likely is tried with each partner, since that may have left the line.
PARTNERED_FROM = 0.2
# Work is counted in units of reading one build.
WORK_OF_CLUES, WORK_OF_A_DEFECT = 2000, 100


@dataclass(slots=True, eq=False)
class Defect:
    # Its best guess. The other defects take that for true, or each would become a blur of them all.
    column: int
    manner: int = ALONE
    breadth: float = 1.0
    # By manner and change from the column `first`: the chance that it is the defect.
    first: int = 0
    guesses: Floats = field(default_factory=lambda: np.zeros((3, 1)))
    # By clue: how well its best guess explains that, and the chance that it is the cause.
    explains: Floats = field(default_factory=lambda: np.zeros(0))
    owns: Floats = field(default_factory=lambda: np.zeros(0))
    odds: float = 0.0
    is_rivalled: bool = False

    def explain(self, clues: Clues) -> None:
        self.explains = self.breadth * clues.fits[:, self.manner, self.column - clues.columns[0]]

    def stands(self, rivalled_from: float) -> bool:
        return self.odds > (rivalled_from if self.is_rivalled else ALONE_FROM) and bool(self.owns.max() > 0.5)


class Defects:
    def __init__(self) -> None:
        self.found: list[Defect] = []
        # The failures that need no hunt of their own.
        self.taken: dict[Failure, None] = {}
        self._turn = 0

    @property
    def _located(self) -> list[tuple[int, int]]:
        """The manners and columns of those that are likelier there than not."""
        return [(each.manner, each.column) for each in self.found if each.guesses.sum(axis=0).max() > 0.5]

    def take(self, failures: Iterable[Failure]) -> None:
        """Until the next weighing. A name in several shards is one error, such as a compiler's."""
        self.taken |= dict.fromkeys(each for each in failures if is_a_test(each.sign) and each.shards == 1)

    def weigh(self, likelihood: Likelihood) -> Generator[int, None, dict[Defect, Finding]]:
        """Yields the work done. It finds none unless the job `is_joint`."""
        evidence, by_test = likelihood.evidence, dict[str, list[Failure]]()
        for sign, failures in evidence.by_sign.items() if likelihood.job.is_joint else ():
            whole = [each for each in failures if evidence.is_telling(each.row) and not each.build.focus]
            if whole and is_a_test(sign) and all(each.shards == 1 for each in whole):
                by_test[sign] = whole
        self.taken = dict.fromkeys(chain(*by_test.values()))
        if not by_test:
            self.found = []
            return {}
        clues = Clues(likelihood, self._located)
        yield WORK_OF_CLUES
        clues.deal(by_test)
        yield WORK_OF_CLUES
        yield from self._search(clues)
        return {each: _finding(clues, each, likelihood.job.shards) for each in self.found}

    def _search(self, clues: Clues) -> Iterator[int]:
        self.found = [each for each in self.found if clues.columns[0] <= each.column <= clues.columns[-1]]
        self._turn += 1
        for defect in self.found:
            defect.explain(clues)
        yield from self._review(clues)
        odds = self._odds(clues, slice(None), self._others(clues, None), None)
        odds, before = np.logaddexp.reduce(odds.reshape(-1, len(clues.columns))), len(self.found)
        for _ in range(MOST_NEW):
            if np.logaddexp.reduce(odds) < math.log(ALONE_FROM):
                break
            defect = Defect(int(clues.columns[best := int(odds.argmax())]))
            self._update(clues, defect)
            if defect.stands(NEW_FROM):
                self.found.append(defect)
            else:
                odds[max(best - REACH // 2, 0) : best + REACH // 2] = -np.inf
            yield WORK_OF_A_DEFECT
        if len(self.found) > before:
            yield from self._review(clues)

    def _review(self, clues: Clues) -> Iterator[int]:
        for defect in sorted(self.found, key=lambda each: each.odds):
            self._update(clues, defect)
            if not defect.stands(KEPT_FROM):
                self.found.remove(defect)
            yield WORK_OF_A_DEFECT

    def _others(self, clues: Clues, but: Defect | None) -> Floats:
        return clues.flakes + sum(each.explains for each in self.found if each is not but)

    def _update(self, clues: Clues, defect: Defect) -> None:
        middle = defect.column - int(clues.columns[0])
        is_settled = defect.guesses.sum(axis=0).max() > SETTLED and (self._turn + defect.column) % RESTS
        reach = SETTLED_REACH if is_settled else REACH
        span, others = slice(max(middle - reach, 0), middle + reach), self._others(clues, defect)
        logs = self._odds(clues, span, others, defect)
        top = max(float(logs.max()), -200.0)
        defect.odds = math.exp(min(top, 100)) * float(np.exp(logs - top).sum())
        chances = np.exp(HEEDED * (logs - top)) + 1e-300
        chances *= defect.odds / (1 + defect.odds) / chances.sum()
        defect.first, defect.guesses = int(clues.columns[span.start]), chances.sum(axis=0)
        defect.manner, place = divmod(int(defect.guesses.argmax()), defect.guesses.shape[1])
        defect.column, place = defect.first + place, span.start + place
        gains = np.log1p(FINER[:, None] * (clues.fits[:, defect.manner, place] / others)).sum(axis=1)
        defect.breadth = float(FINER[(gains + FINER * clues.silence[defect.manner, place]).argmax()])
        defect.explain(clues)
        defect.owns = defect.explains / (defect.explains + others)
        best = defect.owns.argmax()
        defect.is_rivalled = others[best] > 2 * clues.flakes[best]

    def _odds(self, clues: Clues, span: slice, others: Floats, but: Defect | None) -> Floats:
        """As logarithms, by breadth and guess: of one more defect in that span. A change has one at most."""
        fits, scale = clues.fits[:, :, span], (1 / others).astype(np.float32)
        (near,) = (clues.best_fits[:, span].max(axis=1) * scale > 0.01).nonzero()
        ratios = fits[near] * scale[near, None, None]
        gained = np.maximum(
            [np.log1p(each * ratios).sum(axis=0) for each in BREADTHS.ravel()], 1e-30, dtype=float
        )
        # A defect that has shown no clue is left to `expectations`.
        logs = gained + np.log(-np.expm1(-gained)) + BREADTH_PRIORS + BREADTHS * clues.silence[:, span]
        logs += clues.priors[:, span]
        logs[
            :, :, np.isin(clues.columns[span], [each.column for each in self.found if each is not but])
        ] = -np.inf
        return np.asarray(logs)


def _finding(clues: Clues, defect: Defect, shards: int) -> Finding:
    """Its failures begin with the one that best stands for it."""
    owned = {clue: owns for clue, owns in zip(clues.clues, defect.owns.tolist(), strict=True) if owns > 0.05}
    sure = sorted(
        (each for each in owned if owned[each] > 0.5),
        key=lambda each: -(owned[each] ** 4) * len(each.failures),
    )
    stops = len({each.failures[0].shard for each in sure}) / shards
    finding = Finding(Pattern(sure[0].failures[0].seconds, False, stops))
    guesses, start = np.zeros(clues.priors.shape), defect.first - int(clues.columns[0])
    guesses[:, start : start + defect.guesses.shape[1]] = defect.guesses
    paired = guesses[WITH] + guesses[WITH_ALL]
    culprits, fails = guesses.sum(axis=0), guesses[ALONE] + paired
    finding.real, finding.paired = float(culprits.sum()), float(paired.sum())
    for place in np.flatnonzero(guesses[WITH] > PARTNERED_FROM).tolist():
        others = guesses[WITH, place] * clues.partners(place, sure)
        ahead, behind = others[:place], others[place:]
        for each in (culprits, fails):
            each[place] -= behind.sum()
            each[place:] += behind
        fails[place] -= ahead[~clues.lands[:place]].sum()
        if others.any() and clues.columns[place] == defect.column:
            finding.partner = int(clues.columns[min(others.argmax(), place)])
    finding.culprits = finding.by_itself = by_column(clues.columns, culprits)
    finding.chances = by_column(clues.columns, np.minimum(fails, culprits))
    finding.explains = {each: owned[clue] for clue in (*sure, *owned) for each in clue.failures}
    finding.foresees = dict.fromkeys(finding.explains, 0.0)
    finding.fires = dict.fromkeys(sure[0].failures, owned[sure[0]])
    return finding
