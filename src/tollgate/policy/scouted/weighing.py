"""Weighs what may have caused one failure, the *anchor*, against the builds that are near it in the queue.

The cause is a flake, an outage, an unsteady test, or a change that the build held. That change may be broken
Bayes' rule it gains from those that did, and loses from those that ran long enough and did not.

Builds are taken to be independent, so a guess's posterior is its prior times one ratio for each build in
which it puts the defect. The ratio is P(what the build showed, with the defect) / P(the same, without it):

    a like failure    how well it fits, over the chance that a flake or another defect gave it
    no such failure   the chance that the defect has yet to show, over 1

A build's *weight* is the logarithm of that ratio. The sums for all guesses are then one product of matrices:
the builds that hold each culprit, times their weights, times the builds that meet each of the `Conditions`.
Bayes' rule it gains from those that did, and loses from those that ran long enough and did not.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from itertools import chain, compress

import numpy as np
from numpy.typing import NDArray

from tollgate.core.model import HUNG
from tollgate.policy.scouted.evidence import Evidence, Failure, Flags, Floats, Indexes, product
from tollgate.policy.scouted.job import UNNAMED
from tollgate.policy.scouted.likelihood import LATE, MISSED, Likelihood, Pattern

# A build is read if its last change is within so many places behind a possible culprit.
NEAR = 96
# Only the last so many changes of a build may be the culprit. Of those, so many are tried with other changes.
WINDOW, SHORTLIST = 512, 80
# So many other changes stand for all of their kind.
SAMPLED = 16
# A culprit this likely is also tried with the changes that suit it best.
FAVOURITE_FROM = 0.15
# Priors, beside a change that is broken alone: one that fails with another, one that fails without a change
# ahead, one that fails until a change behind mends it, and an unsteady test.
PAIR, NEED, MENDED, UNSTEADY = 0.2, 0.07, 0.03, 0.05
# These are the priors of an outage that fails one shard, and of one that fails all.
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
# Two weighings that are this sure of one culprit settle a hunt. If it reads so many builds, it then rests.
SETTLED, MANY_ROWS = 0.99, 500
# It rests for so many runs: longer if the change is broken alone than if its partner may leave the line.
REST = (0.44, 0.14)


@dataclass(slots=True)
class Finding:
    """What one hunt believes."""

    pattern: Pattern
    # `real` is the chance that the failure has a cause beyond a flake and what other hunts have found.
    # `general` is the chance that this cause is no change, but an outage or an unsteady test.
    real: float = 0.0
    general: float = 0.0
    # Each column has the chance that its change has the defect, and that it then fails where it stands.
    culprits: dict[int, float] = field(default_factory=dict)
    chances: dict[int, float] = field(default_factory=dict)
    # The first of those without regard to what other hunts say of the change.
    by_itself: dict[int, float] = field(default_factory=dict)
    # This is the chance that the defect takes a second change, and the column of the likeliest.
    paired: float = 0.0
    partner: int = -1
    # Each failure with the same sign has the chance that the defect was in its build, and that it caused it.
    fires: dict[Failure, float] = field(default_factory=dict)
    explains: dict[Failure, float] = field(default_factory=dict)
    # The last of those, had that failure not been seen. Other hunts go by this, or it would count twice.
    foresees: dict[Failure, float] = field(default_factory=dict)
    # While it rests: from when, and until when.
    rest: tuple[float, float] = (0.0, 0.0)

    @property
    def settled_on(self) -> int | None:
        return next((column for column, chance in self.chances.items() if chance > SETTLED), None)


class Conditions:
    """What else a defect may depend on. It then shows only in builds that are like the anchor's in that.

    They are: nothing, being built in place, holding all that lands ahead, and each of some other changes.
    """

    def __init__(
        self,
        evidence: Evidence,
        anchor: Failure,
        columns: Indexes,
        rows: Indexes,
        lands: Flags,
        favourites: Floats,
    ) -> None:
        """For each likely culprit, `favourites` has the weights of the rows that hold it, or else 0."""
        self._evidence, self._is_placed = evidence, bool(evidence.placed[anchor.row])
        first = max(int(evidence.heads[rows].min(initial=columns[0])), evidence.first)
        lands = lands[first - evidence.first : columns[-1] + NEAR // 2 - evidence.first]
        held = evidence.held(anchor.row, range(first, first + len(lands)))
        self._landing = (held & lands).nonzero()[0] + first
        kinds = 2 * held.view(np.int8) + lands
        for weights in favourites:
            kinds[_best_partners(evidence, rows, weights, first, held[: columns[-1] - first])] = 5
        taken, counts = _sample(kinds, columns - first)
        self.others, self.held, lands = taken + first, held[taken], lands[taken]
        is_behind = self.others > columns[:, None]
        related = _related(evidence.relatives(columns), self.others)
        anyone = (1 - related.sum(axis=1, keepdims=True)) / max(columns[-1] - first, SAMPLED // 2)
        ahead = (related + counts * anyone) * np.where(self.held, PAIR, NEED)
        behind = counts * (~self.held * MENDED / NEAR)
        placed, shape = self._is_placed, (len(columns), 3 + len(taken))
        # Each culprit and condition has a prior, and says whether the culprit then fails where it stands.
        self.priors, self.fails = np.empty(shape), np.empty(shape, np.bool_)
        self.priors[:, :3] = (1, UNSAMPLED * PAIR, UNSAMPLED * PAIR) if placed else (1, UNSAMPLED * NEED, 0)
        if not placed:
            # A change can only need one that the build lacks.
            self.priors[:, 1] *= columns - first > np.append(held, False).argmin()
        self.priors[:, 3:] = np.where(is_behind, behind, ahead) * (self.others != columns[:, None])
        self.fails[:, :3] = True, placed, True
        self.fails[:, 3:] = (self.held == lands) | (is_behind & ~self.held)

    def met(self, rows: Indexes) -> Floats:
        """Returns 1 where a build meets a condition and 0 elsewhere, by condition and build."""
        met = np.empty((self.priors.shape[1], len(rows)), np.float32)
        met[0], met[1] = 1, self._evidence.placed[rows] == self._is_placed
        met[2] = self._evidence.covers(rows, self._landing) if self._is_placed else 1
        met[3:] = (self._evidence.held_by(self.others, rows) == self.held[:, None]).view(np.uint8)
        return met

    def partner(self, chances: Floats) -> tuple[float, int]:
        """Turns the chance of each condition into `Finding.paired` and `Finding.partner`."""
        partners = chances[3:] * self.held
        return float(partners.sum() + chances[1:3].sum() * self._is_placed), int(
            self.others[partners.argmax()]
        )


class Weighing:
    """One weighing of one anchor.

    `rate` is the chance that a change near it has a defect with that sign.
    `known` has, by column, the chance that other hunts give each change of failing so where it stands.
    """

    def __init__(
        self, likelihood: Likelihood, anchor: Failure, before: Finding, rate: float, known: dict[int, float]
    ) -> None:
        self._evidence = evidence = likelihood.evidence
        self._anchor, self._before = anchor, before
        # Another hunt may still name a change that the evidence has since forgotten.
        self._known = {column: chance for column, chance in known.items() if column >= evidence.first}
        own = [each for each, chance in before.explains.items() if chance > 0.5 and not each.build.focus]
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
        (since, until), now = self._before.rest, self._likelihood.heard_until
        if since <= now < until and (rested := self._rested()):
            return rested
        if not len(columns := evidence.members(anchor.row)[-WINDOW:]):
            return finding
        rows = self._near(columns)
        weights = self._weights(rows)
        otherwise = self._otherwise(anchor, self._flake * (LATE if anchor.shards > 1 else 1))
        gains, read = weights > 0, (rows, weights)
        gained = dict(zip(rows[gains].tolist(), np.exp(weights[gains]).tolist(), strict=True))
        gained[anchor.row] = 1 / otherwise
        outage, struck = self._outage(rows, weights)

        rows, weights = rows[weights != 0], weights[weights != 0].astype(np.float32)
        now_and_then = np.log1p(UNSTEADY_RATE * np.expm1(weights))
        told, behind = self._told(rows, weights, columns)
        rows, weights = rows[told], weights[told]
        held = evidence.held_by(columns, rows).view(np.uint8).astype(np.float32)
        alone, placed, brought = (
            product(held, each) for each in (weights, weights * evidence.placed[rows], now_and_then[told])
        )
        if not self._is_placed:
            # A relative from far ahead is in every build in place, so other defects would all speak for it.
            brought -= np.maximum(product(held[:, behind:], now_and_then[told[behind:]]), 0)
        unsteady, shaken = self._unsteady(float(now_and_then.sum()), columns, brought)
        if len(columns) > SHORTLIST:
            kept = np.sort(np.argsort(np.maximum(alone, placed + math.log(PAIR)), kind="stable")[-SHORTLIST:])
            columns, held = columns[kept], held[kept]
        scores = held * weights
        conditions = Conditions(
            evidence, anchor, columns, rows, lands, scores[self._favourites(columns, scores)]
        )
        logs, excess = self._logs(behind, weights, scores, conditions.met(rows))
        general = np.array([math.log(otherwise), outage - excess * self._outage_gains, unsteady - excess])

        shared, of_all = self._second_defect(*read, columns)
        logs -= shared[:, None]
        general[1:] -= of_all
        logs[conditions.priors == 0] = -np.inf
        top = max(float(logs.max()), float(general.max()))
        guesses, general = np.exp(logs - top) * conditions.priors, np.exp(general - top)
        finding.by_itself = by_column(columns, guesses.sum(axis=1) / (guesses.sum() + general.sum()))
        # Where names vary, another hunt may have found this very defect, with or without a partner.
        boosted = slice(None if self._likelihood.job.names_vary else 1)
        guesses[:, boosted] *= [[boost(column)] for column in columns.tolist()]
        total = guesses.sum() + general.sum()
        guesses, general = guesses / total, general / total
        finding.real, finding.general = 1 - float(general[0]), float(general[1:].sum())
        finding.culprits = by_column(columns, guesses.sum(axis=1))
        finding.chances = by_column(columns, (guesses * conditions.fails).sum(axis=1))
        finding.paired, finding.partner = conditions.partner(guesses.sum(axis=0))

        fires = general[1] * struck + general[2] * shaken
        if (likely := guesses.sum(axis=1) > NEGLIGIBLE).any():
            holds = evidence.held_by(columns[likely], self._failed)
            some = holds.any(axis=0)
            fires[some] += (guesses[likely].T @ holds[:, some] * conditions.met(self._failed[some])).sum(
                axis=0
            )
        self._claim(finding, fires, general[2] * shaken, gained)
        if len(rows) > MANY_ROWS and None is not finding.settled_on == self._before.settled_on:
            finding.rest = now, now + REST[finding.paired > PAIR] * self._likelihood.job.run
        return finding

    def _rested(self) -> Finding | None:
        """More failures can't shake a settled culprit, so it just takes those of the builds that hold it."""
        before, column = self._before, self._before.settled_on
        if column is None or column < self._evidence.first:
            return None
        holds, chance = self._evidence.held_by(np.array([column]), self._failed)[0], before.chances[column]
        fits = compress(zip(self._alike, self._fits.tolist(), strict=True), holds.tolist())
        new = {failure: fit * chance for failure, fit in fits if failure not in before.fires}
        return replace(
            before,
            fires=before.fires | dict.fromkeys(new, chance),
            explains=before.explains | new,
            foresees=before.foresees | {failure: (1 - NEGLIGIBLE) * share for failure, share in new.items()},
        )

    def _favourites(self, columns: Indexes, scores: Floats) -> list[int]:
        """The places among `columns` of the last weighing's likely culprits, or else of the best alone."""
        likely = {column for column, chance in self._before.culprits.items() if chance > FAVOURITE_FROM}
        places = [place for place, column in enumerate(columns.tolist()) if column in likely]
        return places or [int(scores.sum(axis=1).argmax())]

    def _near(self, columns: Indexes) -> Indexes:
        # The first and the last of these stand for all that are further off.
        tops = np.arange(max(0, columns[0] - NEAR // 4) - 1, columns[-1] + NEAR + 2)
        is_near = tops - columns[columns[1:].searchsorted(tops, "right")] <= NEAR
        is_near[0] = False
        is_near = is_near.take(self._evidence.tops - tops[0], mode="clip")
        # A narrow pass may have skipped the test that failed its changes, so it speaks only of later ones'.
        is_near &= ~(
            self._evidence.narrow_passes & (self._evidence.tops >= self._evidence.tops[self._anchor.row])
        )
        return np.flatnonzero(is_near & (self._evidence.began < math.inf))

    def _told(self, rows: Indexes, weights: Floats, columns: Indexes) -> tuple[Indexes, int]:
        """Which of the rows hold a possible culprit. From the given one on, they are behind the anchor."""
        evidence = self._evidence
        (told,) = evidence.holds_any(rows, columns).nonzero()
        rows, top = rows[told], evidence.tops[self._anchor.row]
        behind = evidence.placed[rows] & (evidence.tops[rows] > self._is_placed * top)
        # A defect behind the anchor would begin at the first failure, so earlier passes are alibis.
        first = evidence.tops[rows[behind & (weights[told] > 0)]].min(initial=np.iinfo(np.intp).max)
        behind &= (evidence.tops[rows] >= first) | (weights[told] > math.log(LATE) - 1)
        return np.concatenate([ahead := told[~behind], told[behind]]), len(ahead)

    def _otherwise(self, failure: Failure, chance: float) -> float:
        """The chance of this failure without the defect, from that of all but the other hunts' causes."""
        unforeseen = min(failure.unforeseen / (1 - self._before.foresees.get(failure, 0)), 1)
        return 1 - (1 - min(chance, 1)) * unforeseen

    def _weights(self, rows: Indexes) -> Floats:
        """Returns, for each build, the logarithm of how much likelier what it showed is with the defect."""
        ratios = self._likelihood.silences(self._anchor, self._pattern, rows)
        if alibis := self._evidence.alibis(self._anchor.sign):
            ratios[np.isin(rows, alibis)] = MISSED
        if self._known and self._anchor.sign and not self._pattern.is_broad:
            # Where the test would fail anyway, a failure says nothing, and so neither may a silence.
            holds = self._evidence.held_by(np.array([*self._known]), rows) & self._evidence.placed[rows]
            anyway = np.minimum(np.array([*self._known.values()]) @ holds, 1) * (ratios >= LATE)
            ratios /= 1 - anyway * (1 - ratios)
        if len(rows):
            places = np.minimum(rows.searchsorted(self._failed), len(rows) - 1)
            (near,), chance = (rows[places] == self._failed).nonzero(), self._flake + NEIGHBOURS * self._prior
            otherwise = [self._otherwise(self._alike[index], chance) for index in near.tolist()]
            np.maximum.at(ratios, places[near], self._fits[near] / otherwise)
            ratios[rows == self._anchor.row] = 1
        return np.asarray(np.log(ratios).round(3))

    def _logs(self, behind: int, weights: Floats, scores: Floats, met: Floats) -> tuple[Floats, float]:
        """Returns the weight of each culprit and condition, and an excess that was taken off them all.

        One more defect, behind the anchor, would explain all the failures there. That bounds their say.
        """
        evidence, top = self._evidence, int(self._evidence.tops[self._anchor.row])
        logs = product(scores[:, :behind], met[:, :behind].T) + np.float32(math.log(self._prior))
        scores, met, weights = scores[:, behind:], met[:, behind:], weights[behind:]
        alone = product(scores, met.T)
        ahead = top - int(evidence.heads[self._anchor.row])
        others = NEIGHBOURS if self._is_placed else min(NEAR, max(NEIGHBOURS, ahead))
        if (excess := float(alone.max()) + math.log(min(others * self._prior, 1))) <= 0:
            return logs + alone, 0.0
        culprit, condition = np.unravel_index(alone.argmax(), alone.shape)
        # Beside that defect, a guess still has to answer for the silent builds that lack it.
        alibis = (weights < 0) & (scores[culprit] * met[condition] == 0)
        return logs + np.maximum(alone - excess, product(scores * alibis, met.T)), excess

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
        steps = ((evidence.began[rows] - began) / self._step).round().clip(-FURTHEST, FURTHEST)
        sums = np.bincount(steps.astype(np.intp) + FURTHEST, weights, 2 * FURTHEST + 1)
        earlier, later = sums[FURTHEST::-1].cumsum(), sums[FURTHEST:].cumsum()
        prior = 1 if anchor.build.excused and anchor.sign != HUNG else OUTAGE[self._pattern.is_broad]
        steps = ((evidence.began[self._failed] - began) / self._step).round()
        weight = float(earlier.max() + later.max() - sums[FURTHEST]) + math.log(prior * self._usual)
        struck = (steps >= -earlier.argmax()) & (steps <= later.argmax())
        if anchor.sign != UNNAMED:
            # A defect further ahead than it has read looks the same, and only the builds there can tell.
            struck &= evidence.tops[self._failed] >= evidence.tops[rows].min(
                initial=evidence.tops[anchor.row]
            )
        return weight, struck

    def _second_defect(self, rows: Indexes, weights: Floats, culprits: Indexes) -> tuple[Floats, float]:
        """What each culprit gains from failures that a change outside the anchor would explain as well.

        Also the same for a cause of all failures. Two culprits would else pass for one, or for an outage.
        """
        evidence = self._evidence
        # `_logs` bounds the say of failures in place.
        failed = (weights > 0) & ~evidence.placed[rows]
        if weights[failed].sum() + math.log(self._prior) <= 0:
            return np.zeros(len(culprits)), 0.0
        top = int(evidence.tops[rows[failed]].max())
        near = range(max(min(top, culprits[-1]) - NEAR, evidence.first), top + 1)
        others = np.arange(near.start, near.stop)
        scores = evidence.held_by(others, rows[failed]) * weights[failed]
        gains = scores.sum(axis=1) + math.log(self._prior)
        if not (fit := (gains > 0) & ~evidence.held(self._anchor.row, near)).any():
            return np.zeros(len(culprits)), 0.0
        gains = gains[fit] + evidence.held_by(others[fit], rows[weights < 0]) @ weights[weights < 0]
        shared = evidence.held_by(culprits, rows[failed]) @ scores[fit].T
        best = float(gains.max(initial=0))
        return best - (gains - shared).max(axis=1, initial=0), best

    def _unsteady(self, in_main: float, columns: Indexes, brought: Floats) -> tuple[float, Flags]:
        """The weight of a test that fails now and then, and the failures that it may have given.

        It is in main if it often flakes. Or one of these changes brings it, and can land all the same.
        """
        sign, prior = self._anchor.sign, math.log(UNSTEADY * UNSTEADY_RATE * self._usual)
        if sign != UNNAMED and self._likelihood.job.flake_rate(sign) > UNSTEADY_FROM:
            return max(in_main, float(brought.max())) + prior, self._failed >= 0
        shaken = self._evidence.held_by(columns[brought.argmax(), None], self._failed)[0]
        return float(brought.max()) + prior if sign != UNNAMED else -math.inf, shaken

    def _claim(self, finding: Finding, fires: Floats, unsteady: Floats, gained: dict[int, float]) -> None:
        (own,) = (fires > 10 * NEGLIGIBLE).nonzero()
        failures, chances = [self._alike[index] for index in own.tolist()], np.minimum(fires[own], 1)
        explains = self._fits[own] * chances
        gains = [gained.get(each.row, 1.0) for each in failures]
        foreseen = (1 - NEGLIGIBLE) * explains / (chances + (1 - chances) * gains)
        # An unsteady test spares most builds, so where all of them fail, another hunt may find a culprit.
        foreseen *= 1 - (1 - UNSTEADY_RATE) * unsteady[own] / fires[own]
        # It rises slowly, or two hunts would hand the same failures back and forth.
        before = [self._before.foresees.get(each, 1.0) for each in failures]
        finding.fires, finding.explains, finding.foresees = (
            dict(zip(failures, each.tolist(), strict=True))
            for each in (chances, explains, np.minimum(foreseen, (foreseen + before) / 2))
        )


def _best_partners(evidence: Evidence, rows: Indexes, weights: Floats, first: int, held: Flags) -> Indexes:
    """The places of the changes that best tell a culprit's silent builds from its failed ones.

    A sample would miss the one true partner, and each build without that would then clear the culprit.
    """
    (told,) = weights.nonzero()
    if not len(held) or weights[weights < 0].sum() > -1:
        return told[:0]
    with_it = evidence.weight_with(range(first, first + len(held)), rows[told], weights[told])
    gains = np.where(held, with_it - weights.sum(), -with_it)
    return np.flatnonzero(gains > max(1, gains.max() - 2))


def _related(relatives: list[dict[int, float]], others: Indexes) -> Floats:
    """Returns, by culprit and other change, the chance that this is the partner for being a relative."""
    columns = np.fromiter(chain.from_iterable(relatives), np.intp)
    chances = np.fromiter(chain.from_iterable(map(dict.values, relatives)), float)
    culprits = np.repeat(np.arange(len(relatives)), [*map(len, relatives)])
    places = np.minimum(others.searchsorted(columns), len(others) - 1)
    related, found = np.zeros((len(relatives), len(others))), others[places] == columns
    related[culprits[found], places[found]] = chances[found]
    return related


def _sample(kinds: NDArray[np.int8], culprits: Indexes) -> tuple[Indexes, Floats]:
    """Some places, and how many of its kind each stands for. A possible culprit stands for itself."""
    kinds[culprits], kinds[culprits[-1] + 1 :] = -1, 4
    counts = (kinds < 0).astype(float)
    for kind in range(6):
        # The nearest are the likeliest to tell builds apart.
        if len(places := (kinds == kind).nonzero()[0][::-1]):
            taken = places[:: math.ceil(len(places) / SAMPLED)]
            counts[taken] = len(places) / len(taken)
    (taken,) = (counts > 0).nonzero()
    return taken, counts[taken]


def by_column(columns: Indexes, chances: Floats) -> dict[int, float]:
    kept = chances > NEGLIGIBLE
    return dict(zip(columns[kept].tolist(), chances[kept].tolist(), strict=True))
