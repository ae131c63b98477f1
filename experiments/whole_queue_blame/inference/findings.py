"""Solves one case: finds its likeliest causes, and how sure each culprit is."""

import math
from collections.abc import Container, Generator, Mapping, Sequence
from dataclasses import dataclass
from functools import reduce
from itertools import compress
from typing import NamedTuple

import numpy as np

from experiments.whole_queue_blame.inference.evidence import Failure
from experiments.whole_queue_blame.inference.hypotheses import Case, Hypothesis, Kind, Options
from experiments.whole_queue_blame.inference.likelihood import Pattern
from experiments.whole_queue_blame.inference.selection import Selection
from experiments.whole_queue_blame.inference.table import Floats, Table
from experiments.whole_queue_blame.tuning import Tuning


@dataclass(frozen=True, eq=False)
class Finding:
    pattern: Pattern
    likeliest: Hypothesis
    # That these failures have a cause in the code at all.
    real: float
    # By change id: that it is the culprit, and that it is and so will fail where it stands.
    culprits: Mapping[int, float]
    chances: Mapping[int, float]
    # That the likeliest hypothesis is the right one.
    certainty: float
    failures: frozenset[Failure]
    weighed_at: float
    # What it was weighed against, in brief.
    alibis: tuple[int, ...] = ()

    @property
    def culprit(self) -> int:
        """0 for main."""
        return self.likeliest.culprit

    @property
    def blame(self) -> float:
        """That its culprit is the right one."""
        return self.culprits.get(self.culprit, self.certainty)


class Pick(NamedTuple):
    """A hypothesis of the last choice, and how well it explains each item if it can be relied on."""

    line: int
    column: int
    kind: Kind
    explains: Floats


class Choice(NamedTuple):
    selection: Selection
    chosen: list[int]
    # For a chosen option, the best set without its culprit.
    rivals: dict[int, list[int]]


@dataclass
class Solver:
    case: Case
    table: Table
    tuning: Tuning

    def solve(
        self, before: Sequence[tuple[int, Finding]], undecided: Container[Failure]
    ) -> Generator[int, None, list[Finding]]:
        """`before` are the last findings, with their lines. Only `undecided` failures get weak findings.

        It yields the work done so far, since one case in a long queue is too much for one step.
        """
        selection, chosen, rivals = yield from self._select(before)
        findings = []
        for option in chosen:
            yield selection.work
            rest = [each for each in chosen if each != option]
            findings.append(
                self._finding(selection, selection.covered(rest), option, chosen, rivals.get(option))
            )
        # What no single hypothesis pays for may still have a cause among many that come close.
        covered, options = selection.covered(chosen), selection.options
        left = self.case.flags(undecided) & (covered < 1)
        while left.any():
            yield selection.work
            scores = np.where(options.fires @ left > 0, selection.scores(covered), -np.inf)
            if np.exp(np.minimum(scores, 0)).sum() < self.tuning.negligible:
                break
            option = int(scores.argmax())
            findings.append(self._finding(selection, covered, option))
            explains = selection.explains([option])[0]
            covered = np.maximum(covered, selection.covered([option]))
            if not (left & (explains >= 1)).any():
                break
            left &= explains < 1
        return [
            each
            for each in findings
            if each
            and each.failures
            and each.real >= self.tuning.negligible
            and each.likeliest.kind != Kind.UNKNOWN
        ]

    def _select(self, before: Sequence[tuple[int, Finding]]) -> Generator[int, None, Choice]:
        """Tries partners for the changes that the last choice leaves in question, and chooses again."""
        case, table, tuning = self.case, self.table, self.tuning
        picks = [
            Pick(
                line,
                column,
                each.likeliest.kind,
                case.gains[line] * case.flags(each.failures) * (each.blame > tuning.settled),
            )
            for line, each in before
            if (column := table.columns.of(each.culprit)) is not None and each.real > 0.5
        ]
        tried: set[tuple[int, int]] = set()
        parts = []
        for part in case.simple():
            parts.append(part)
            yield case.work * (Kind.ALONE in part.kinds)
        parts += yield from self._conditional(picks, [], tried)
        selection, chosen, _ = choice = yield from self._choose(Options.join(parts), picks)
        options = selection.options
        picks = [
            Pick(
                options.lines[n],
                options.culprits[n],
                Kind(options.kinds[n]),
                explains * (options.alibis[n] > -tuning.contradicted),
            )
            for n, explains in zip(chosen, selection.explains(chosen), strict=True)
            if options.culprits[n] >= 0
        ]
        # A supposed partner may be the culprit, with a partner of its own.
        partners = [int(options.others[n]) for n in chosen if options.kinds[n] == Kind.PAIR]
        more = yield from self._conditional(picks, partners, tried)
        return (yield from self._choose(Options.join([options, *more]), picks)) if more else choice

    def _choose(self, options: Options, picks: list[Pick]) -> Generator[int, None, Choice]:
        selection, start = Selection(self.case, options, self.tuning), []
        for pick in picks:
            same = (
                (options.lines == pick.line)
                & (options.culprits == pick.column)
                & (options.kinds == pick.kind)
            )
            start += np.flatnonzero(same).tolist()
        # A change that has been failed, and has no alibi, needs no rival.
        proven = (options.culprits >= 0) & (options.alibis == 0)
        proven[proven] = self.table.guilty[options.culprits[proven]]
        return Choice(selection, *(yield from selection.best(sorted(set(start)), proven)))

    def _conditional(
        self, picks: list[Pick], partners: list[int], tried: set[tuple[int, int]]
    ) -> Generator[int, None, list[Options]]:
        case, nothing = self.case, np.zeros(len(self.case.failed), np.float32)
        parts: list[Options] = []

        def covered(but_for: int) -> Floats:
            others = (pick.explains for pick in picks if pick.column != but_for and but_for not in partners)
            return reduce(np.maximum, others, nothing)

        for line in range(len(case.patterns)):
            yield case.work
            listed = {
                *partners,
                *(pick.column for pick in picks if pick.line == line and self._is_open(pick)),
            }
            listed.update(case.shortlist(line, covered(-1)).tolist())
            if new := sorted(column for column in listed if (line, column) not in tried):
                tried.update((line, column) for column in new)
                parts += case.conditional(line, np.array(new), np.array([covered(column) for column in new]))
        return parts

    def _is_open(self, pick: Pick) -> bool:
        """One that has been failed, and was taken to fail alone, needs no partner."""
        return pick.kind != Kind.ALONE or not self.table.guilty[pick.column]

    def _finding(
        self,
        selection: Selection,
        covered: Floats,
        option: int,
        chosen: Sequence[int] = (),
        rival: list[int] | None = None,
    ) -> Finding | None:
        """Weighs everything that could take this option's place, given what is `covered` by the others."""
        case, table, options = self.case, self.table, selection.options
        explains = selection.explains([option])[0]
        own = explains - covered >= self.tuning.own_gain
        if not own.any():
            return None
        scores = np.where(options.fires @ own > 0, selection.scores(covered), -np.inf)
        top = max(float(scores.max()), 0)
        weights, nobody = np.exp(scores - top), math.exp(-top)
        total = float(weights.sum()) + nobody
        if rival is not None and len(set(rival) ^ set(chosen)) > 2:
            # Several changes together may explain them nearly as well.
            weight = weights[option] * math.exp(min(selection.value(rival) - selection.value(chosen), 0))
            total += weight
            weights[list(set(rival) - set(chosen))] += weight
        weights /= total
        blames, chances = (
            np.bincount(options.culprits + 1, each)[1:] for each in (weights, weights * options.failing)
        )
        named = np.flatnonzero(blames >= self.tuning.negligible / 10).tolist()
        if named and blames.max() > 2 * weights[options.culprits == options.culprits[option]].sum():
            option = int(np.where(options.culprits == blames.argmax(), weights, -1).argmax())
        return Finding(
            case.patterns[options.lines[option] % len(case.patterns)],
            case.hypothesis(options, option),
            1 - nobody / total - float(weights[options.kinds == Kind.UNKNOWN].sum()),
            {table.ids[n]: min(float(blames[n]), 1) for n in named},
            {table.ids[n]: min(float(chances[n]), 1) for n in named},
            float(weights[option] * options.certainty[option]),
            frozenset(compress(case.failures, explains >= np.maximum(covered, 1))),
            table.now,
        )
