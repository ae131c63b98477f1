"""Weighs what may have caused one failure, the *anchor*, against the builds that are near it in the queue.

The cause is a flake, an outage, an unsteady test, or a change that the build held. That change may be broken
alone, or only with some other change, or only without one. Each guess says which builds should fail alike. By
Bayes' rule it gains from those that did, and loses from those that ran long enough and did not.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field

import numpy as np

from tollgate.core.model import HUNG
from tollgate.policy.scouted.evidence import Evidence, Failure, Flags, Floats, Indexes
from tollgate.policy.scouted.job import UNNAMED
from tollgate.policy.scouted.likelihood import LATE, Likelihood, Pattern

# A build is read if its last change is within so many places behind a possible culprit.
NEAR = 96
# Only the last so many changes of a build may be the culprit. Of those, so many are tried with other changes.
WINDOW, SHORTLIST = 512, 80
# So many other changes stand for all of their kind.
SAMPLED = 16
# Priors, beside a change that is broken alone: one that fails with another, one that fails without a change
# ahead, one that fails until a change behind mends it, and an unsteady test.
PAIR, NEED, MENDED, UNSTEADY = 0.2, 0.07, 0.03, 0.05
# The same for an outage that fails one shard, and all.
OUTAGE = (0.001, 0.05)
# The share of those pairs and needs that no one sampled change explains.
UNSAMPLED = 0.1
# The share of builds that an unsteady test fails, and the learnt share from which one may be in main.
UNSTEADY_RATE, UNSTEADY_FROM = 0.4, 0.04
# So many neighbours might each have a defect of their own that explains the same failures.
NEIGHBOURS = 4
# Builds that begin within this share of a run meet the same outage. It may last so many such steps.
TOGETHER, FURTHEST = 0.01, 200
NEGLIGIBLE = 0.001


@dataclass(slots=True)
class Finding:
    """What one hunt believes."""

    pattern: Pattern
    # That it is more than a flake, or than what other hunts have found, and that no change is to blame.
    real: float = 0.0
    general: float = 0.0
    # By column: that the change has the defect, and that it then fails where it stands.
    culprits: dict[int, float] = field(default_factory=dict)
    chances: dict[int, float] = field(default_factory=dict)
    # The first of those without regard to what other hunts say of the change.
    by_itself: dict[int, float] = field(default_factory=dict)
    # That it takes a second change, and the column of the likeliest.
    paired: float = 0.0
    partner: int = -1
    # For failures with the same sign: that the defect was in that build, and that it would show so.
    fires: dict[Failure, float] = field(default_factory=dict)
    explains: dict[Failure, float] = field(default_factory=dict)
    # The last of those, had that failure not been seen. Other hunts go by this, or it would count twice.
    foresees: dict[Failure, float] = field(default_factory=dict)


class Conditions:
    """What else a defect may depend on. It then shows only in builds that are like the anchor's in that.

    They are: nothing, being built in place, holding all that lands ahead, and each of some other changes.
    """

    def __init__(
        self, evidence: Evidence, anchor: Failure, columns: Indexes, rows: Indexes, lands: Flags
    ) -> None:
        self._evidence, self._is_placed = evidence, bool(evidence.placed[anchor.row])
        first = max(int(evidence.heads[rows].min(initial=columns[0])), evidence.first)
        lands = lands[first - evidence.first : columns[-1] + NEAR // 2 - evidence.first]
        every = np.arange(first, first + len(lands))
        held = evidence.holds(np.array([anchor.row]), every)[0]
        self._landing = every[held & lands]
        counts = _sample(2 * held + lands, columns - first)
        taken = counts > 0
        self.others, self.held, lands, counts = every[taken], held[taken], lands[taken], counts[taken]
        is_ahead, is_behind = self.others < columns[:, None], self.others > columns[:, None]
        ahead = is_ahead * np.where(self.held, PAIR, NEED) / max(columns[-1] - first, SAMPLED // 2)
        behind = (is_behind & ~self.held) * MENDED / NEAR
        placed, each = self._is_placed, (len(columns), 1)
        unsampled = UNSAMPLED * np.array([PAIR, PAIR] if placed else [NEED, 0])
        # By culprit and condition: the prior, and whether the culprit then fails where it stands.
        self.priors = np.hstack([np.ones(each), np.tile(unsampled, each), counts * (ahead + behind)])
        in_place = np.where(self.held, lands, is_behind | ~lands)
        self.fails = np.hstack([np.tile([True, placed, True], each), in_place])

    def met(self, rows: Indexes) -> Floats:
        """By build and condition: 1 or 0."""
        met = np.ones((len(rows), self.priors.shape[1]), np.float32)
        met[:, 1] = self._evidence.placed[rows] == self._is_placed
        if self._is_placed:
            met[:, 2] = self._evidence.covers(rows, self._landing)
        met[:, 3:] = self._evidence.holds(rows, self.others) == self.held
        return met

    def partner(self, chances: Floats) -> tuple[float, int]:
        """From the chance of each condition: as in `Finding`."""
        partners = chances[3:] * self.held
        return float(partners.sum() + chances[1:3].sum() * self._is_placed), int(
            self.others[partners.argmax()]
        )


class Weighing:
    """One weighing of one anchor.

    `rate` is the chance that a change near it has a defect with that sign. The columns `known` do have one.
    """

    def __init__(
        self, likelihood: Likelihood, anchor: Failure, before: Finding, rate: float, known: list[int]
    ) -> None:
        self._evidence = evidence = likelihood.evidence
        self._anchor, self._before = anchor, before
        # Another hunt may still name a change that the evidence has since forgotten.
        self._known = [
            each for each in known if each >= evidence.first and before.culprits.get(each, 0) < 0.5
        ]
        own = [each for each, chance in before.explains.items() if chance > 0.5]
        self._pattern = pattern = likelihood.pattern(anchor, own or [anchor])
        job, share = likelihood.job, likelihood.same_shard(pattern)
        self._likelihood, self._step = likelihood, TOGETHER * job.run
        self._prior, self._usual = share * rate, share * job.break_rate(anchor.sign)
        self._flake = share * job.flake_rate(anchor.sign)
        self._alike = list(evidence.by_sign[anchor.sign])
        self._failed = np.array([each.row for each in self._alike])
        self._fits = likelihood.fits(anchor, pattern, self._alike)
        self._is_placed = bool(evidence.placed[anchor.row])

    def finding(self, lands: Flags, boost: Callable[[int], float]) -> Finding:
        """`lands` is by column, from the evidence's first. `boost` gives each one's factor on the prior."""
        evidence, anchor, finding = self._evidence, self._anchor, Finding(self._pattern)
        if not len(columns := evidence.members(anchor.row)[-WINDOW:]):
            return finding
        rows = self._near(columns)
        weights = self._weights(rows)
        otherwise = self._otherwise(anchor, self._flake * (LATE if anchor.shards > 1 else 1))
        gained = dict(zip(rows[weights > 0].tolist(), np.exp(weights[weights > 0]).tolist(), strict=True))
        gained[anchor.row] = 1 / otherwise
        outage, struck = self._outage(rows, weights)

        rows, weights = rows[weights != 0], weights[weights != 0].astype(np.float32)
        held = evidence.holds(rows, columns)
        told = held.any(axis=1)
        now_and_then = np.log1p(UNSTEADY_RATE * np.expm1(weights))
        rows, weights, held = rows[told], weights[told], held[told]
        alone, placed, brought = (
            np.array([weights, weights * evidence.placed[rows], now_and_then[told]]) @ held
        )
        unsteady, shaken = self._unsteady(float(now_and_then.sum()), columns, brought)
        kept = np.sort(np.argsort(np.maximum(alone, placed + math.log(PAIR)), kind="stable")[-SHORTLIST:])
        columns, scores = columns[kept], held[:, kept] * weights[:, None]
        conditions = Conditions(evidence, anchor, columns, rows, lands)
        logs, excess = self._logs(rows, weights, scores, conditions.met(rows))
        general = np.array([math.log(otherwise), outage - excess * self._outage_gains, unsteady - excess])

        logs[conditions.priors == 0] = -np.inf
        top = max(float(logs.max()), float(general.max()))
        guesses, general = np.exp(logs - top) * conditions.priors, np.exp(general - top)
        finding.by_itself = _by_column(columns, guesses.sum(axis=1) / (guesses.sum() + general.sum()))
        guesses[:, 0] *= [boost(column) for column in columns.tolist()]
        total = guesses.sum() + general.sum()
        guesses, general = guesses / total, general / total
        finding.real, finding.general = 1 - float(general[0]), float(general[1:].sum())
        finding.culprits = _by_column(columns, guesses.sum(axis=1))
        finding.chances = _by_column(columns, (guesses * conditions.fails).sum(axis=1))
        finding.paired, finding.partner = conditions.partner(guesses.sum(axis=0))

        fires = general[1] * struck + general[2] * shaken
        if (likely := guesses.sum(axis=1) > NEGLIGIBLE).any():
            held = evidence.holds(self._failed, columns[likely])
            some = held.any(axis=1)
            fires[some] += (held[some] @ guesses[likely] * conditions.met(self._failed[some])).sum(axis=1)
        self._claim(finding, fires, gained)
        return finding

    def _near(self, columns: Indexes) -> Indexes:
        tops = self._evidence.tops
        rows = np.flatnonzero((tops >= max(0, columns[0] - NEAR // 4)) & (tops <= columns[-1] + NEAR))
        behind = tops[rows] - columns[np.maximum(np.searchsorted(columns, tops[rows], "right") - 1, 0)]
        return np.asarray(rows[(behind <= NEAR) & (self._evidence.began[rows] < math.inf)])

    def _otherwise(self, failure: Failure, chance: float) -> float:
        """The chance of this failure without the defect, from that of all but the other hunts' causes."""
        unforeseen = min(failure.unforeseen / (1 - self._before.foresees.get(failure, 0)), 1)
        return 1 - (1 - min(chance, 1)) * unforeseen

    def _weights(self, rows: Indexes) -> Floats:
        """By build, as logarithms: how much likelier what it showed is if it has the defect."""
        ratios = self._likelihood.silences(self._anchor, self._pattern, rows)
        if self._known and self._anchor.sign and not self._pattern.is_broad:
            # The test would fail there anyway, so it has not run yet.
            holds = self._evidence.holds(rows, np.array(self._known)).any(axis=1)
            ratios[holds & self._evidence.placed[rows] & (ratios >= LATE)] = 1
        if len(rows):
            places = np.minimum(np.searchsorted(rows, self._failed), len(rows) - 1)
            for index in np.flatnonzero(rows[places] == self._failed).tolist():
                otherwise = self._otherwise(self._alike[index], self._flake + NEIGHBOURS * self._prior)
                ratios[places[index]] = max(ratios[places[index]], self._fits[index] / otherwise)
            ratios[rows == self._anchor.row] = 1
        return np.asarray(np.log(ratios).round(3))

    def _logs(self, rows: Indexes, weights: Floats, scores: Floats, met: Floats) -> tuple[Floats, float]:
        """By culprit and condition: the weight of that guess, less the amount that comes with it.

        One more defect, behind the anchor, would explain all the failures there. That bounds their say.
        """
        evidence, top = self._evidence, int(self._evidence.tops[self._anchor.row])
        behind = evidence.placed[rows] & (evidence.tops[rows] > self._is_placed * top)
        logs = scores[~behind].T @ met[~behind] + np.float32(math.log(self._prior))
        scores, met, weights = scores[behind], met[behind], weights[behind]
        alone = scores.T @ met
        ahead = top - int(evidence.heads[self._anchor.row])
        others = NEIGHBOURS if self._is_placed else min(NEAR, max(NEIGHBOURS, ahead))
        if (excess := float(alone.max()) + math.log(min(others * self._prior, 1))) <= 0:
            return logs + alone, 0.0
        culprit, condition = np.unravel_index(alone.argmax(), alone.shape)
        # Beside that defect, a guess still has to answer for the silent builds that lack it.
        alibis = (weights < 0) & (scores[:, culprit] * met[:, condition] == 0)
        return logs + np.maximum(alone - excess, scores[alibis].T @ met[alibis]), excess

    @property
    def _outage_gains(self) -> bool:
        """Whether builds in place tell of an outage. Any one defect fails all of them behind it."""
        return self._pattern.is_broad or self._is_placed

    def _outage(self, rows: Indexes, weights: Floats) -> tuple[float, Flags]:
        """The weight of the best spell in which every build that began failed, and the failures in it."""
        evidence, anchor = self._evidence, self._anchor
        if (began := evidence.began[anchor.row]) == math.inf:
            return -math.inf, self._failed == anchor.row
        if not self._outage_gains:
            weights = np.where(evidence.placed[rows], np.minimum(weights, 0), weights)
        steps = np.clip(((evidence.began[rows] - began) / self._step).round(), -FURTHEST, FURTHEST)
        sums = np.bincount(steps.astype(np.intp) + FURTHEST, weights, 2 * FURTHEST + 1)
        earlier, later = np.cumsum(sums[FURTHEST::-1]), np.cumsum(sums[FURTHEST:])
        prior = 1 if anchor.build.excused and anchor.sign != HUNG else OUTAGE[self._pattern.is_broad]
        steps = ((evidence.began[self._failed] - began) / self._step).round()
        weight = float(earlier.max() + later.max() - sums[FURTHEST]) + math.log(prior * self._usual)
        return weight, (steps >= -earlier.argmax()) & (steps <= later.argmax())

    def _unsteady(self, in_main: float, columns: Indexes, brought: Floats) -> tuple[float, Flags]:
        """The weight of a test that fails now and then, and the failures that it may have given.

        It is in main if it often flakes. Or one of these changes brings it, and can land all the same.
        """
        sign, prior = self._anchor.sign, math.log(UNSTEADY * UNSTEADY_RATE * self._usual)
        if sign != UNNAMED and self._likelihood.job.flake_rate(sign) > UNSTEADY_FROM:
            return max(in_main, float(brought.max())) + prior, self._failed >= 0
        shaken = self._evidence.holds(self._failed, columns[brought.argmax(), None])[:, 0]
        return float(brought.max()) + prior if sign != UNNAMED else -math.inf, shaken

    def _claim(self, finding: Finding, fires: Floats, gained: dict[int, float]) -> None:
        for index in np.flatnonzero(fires > 10 * NEGLIGIBLE).tolist():
            failure, chance, fit = self._alike[index], min(float(fires[index]), 1.0), float(self._fits[index])
            finding.fires[failure], finding.explains[failure] = chance, fit * chance
            foreseen = (1 - NEGLIGIBLE) * fit * chance / (chance + (1 - chance) * gained.get(failure.row, 1))
            # It rises slowly, or two hunts would hand the same failures back and forth.
            finding.foresees[failure] = min(foreseen, (foreseen + self._before.foresees.get(failure, 1)) / 2)


def _sample(kinds: Indexes, culprits: Indexes) -> Floats:
    """For each place, how many of its kind it stands for. A possible culprit stands for itself."""
    kinds[culprits], kinds[culprits[-1] + 1 :] = -1, 4
    counts = (kinds < 0).astype(float)
    for kind in range(5):
        # The nearest are the likeliest to tell builds apart.
        if len(places := np.flatnonzero(kinds == kind)[::-1]):
            taken = places[:: math.ceil(len(places) / SAMPLED)]
            counts[taken] = len(places) / len(taken)
    return counts


def _by_column(columns: Indexes, chances: Floats) -> dict[int, float]:
    kept = chances > NEGLIGIBLE
    return dict(zip(columns[kept].tolist(), chances[kept].tolist(), strict=True))
