"""What each failed test says by itself of its culprit, in a shuffled job that stops at its first failure.

There a test shows only if no other failure comes first, so at a rate that is not known. A *clue* is the
failures of one test that have one cause. That cause is in all of their builds, and the longer other builds
have run with a change, the less likely it is that change. `defects` adds the clues up.
"""

import math
from dataclasses import dataclass
from itertools import chain, compress

import numpy as np

from tollgate.policy.scouted.evidence import Failure, Floats, Indexes, product
from tollgate.policy.scouted.likelihood import STARTUP, Likelihood
from tollgate.policy.scouted.weighing import NEED

# The manners of a defect: it fails anywhere, only with some change ahead, only with all of them, or only
# without one. The third is for a pair whose partner has been out of most builds.
ALONE, WITH, WITH_ALL, WITHOUT = range(4)
# Beside any other pair.
ALL_NEEDED = 0.02
# A partner is one of so many changes ahead, and with this chance one of the nearest.
PARTNERS, NEAR_PARTNERS, NEAR = 256, 32, 0.2
# The least chance that a build meets a defect's condition, whatever share of the changes ahead it holds.
LEAST_MET = 0.003
SURELY_MET = 0.999
# *Exposure* is how many times a shard should have met a given broken test. A shard that passes has this
# much, and one that has not counts only up to this share of a run, since it may be slow.
PASSED, FURTHEST = 4.0, 0.9
# A defect's only test may come at once, while the first of several seldom does.
EARLY = 0.15
# As logarithms, by manner: how surely passes rule a culprit out.
RULED_OUT = np.array([8, 5, 5, 5], np.float32)[:, None]
# A test's rate is as unsure as if it had not shown in this much exposure.
UNSURE = 1.5
# So many tests of a shard share most of its flakes. With this chance, a test fails often on main itself.
FLAKY_TESTS, ON_MAIN = 4, 1e-4
# That a test has a second cause, and the rate at which that fails it: mostly, and beside a known defect.
SHARED, OTHERWISE = 0.05, (0.005, 0.05)
MOST_CAUSES = 4
# The shards of one build tend to fail together, so their say is overstated.
HEEDED = 0.7
# A partner may be missing from this share of a pair's failures, which then had another cause.
MOST_MISSED = 0.2


def _exposure(runs: Floats) -> tuple[Floats, Floats]:
    """After these shares of a run, and how fast it then grows."""
    shares = np.clip((runs - STARTUP) / (1 - STARTUP), 0, FURTHEST)
    tested = -np.log1p(-shares)
    left = (1 - shares) * (1 + tested)
    return EARLY * shares - np.log(left), EARLY + tested / left


@dataclass(frozen=True, eq=False)
class Clue:
    failures: list[Failure]
    # Always 0 if tests move between shards.
    shard: int


class Clues:
    """A *guess* is a manner and a change. `located` has those of the defects that are already found."""

    def __init__(self, likelihood: Likelihood, located: list[tuple[int, int]]) -> None:
        self._evidence = evidence = likelihood.evidence
        self._job = job = likelihood.job
        self._rows = rows = evidence.telling_rows()
        self.columns = evidence.columns_since(rows)
        self.lands = evidence.lands()[self.columns - evidence.first]
        self._holds = evidence.held_by(self.columns, rows).astype(np.float32)
        self._met = met = self._conditions_met()
        ran = likelihood.ran[:, rows]
        passed = ran == math.inf
        exposure = np.where(passed, PASSED, _exposure(ran / job.run)[0])
        if job.moving > 0.5:
            exposure, passed = exposure.mean(axis=0, keepdims=True), passed.all(axis=0, keepdims=True)
        # By build and shard, and by shard.
        self._exposure, self._all_exposure = exposure.T.astype(np.float32), exposure.sum(axis=1).tolist()
        # By shard and guess, as logarithms.
        self._exposed = np.log(UNSURE + self._by_guess(met, self._exposure))
        # Builds that lack a few changes may all lack the same partner.
        is_sure = (met > SURELY_MET).astype(np.float32)
        self._ruled_out = RULED_OUT * np.minimum(self._by_guess(is_sure, passed.T.astype(np.float32)), 1)
        # By guess, as logarithms: the prior, and what silence costs for each test of a shard.
        self.priors = self._priors()
        self.silence = (math.log(UNSURE) - self._exposed).mean(axis=0) * job.shards
        self._expected, is_spoilt = self.priors.copy(), np.zeros(len(rows), np.bool_)
        for manner, column in located:
            if 0 <= (place := column - self.columns[0]) < len(self.columns):
                self._expected[manner, place] = 0
                is_spoilt |= met[manner, place] > 0.5
        self._otherwise = np.log(np.array(OTHERWISE, np.float32))[is_spoilt.view(np.int8)]
        self._timing: dict[Failure, float] = {}
        self.clues: list[Clue] = []
        # By clue: how well each guess explains it, the best of those for each change, and how well flakes do.
        self.fits: Floats = np.zeros(0)
        self.best_fits: Floats = np.zeros(0)
        self.flakes: Floats = np.zeros(0)

    def deal(self, by_test: dict[str, list[Failure]]) -> None:
        """Makes the clues. Each has a scale of its own."""
        failures = [*chain(*by_test.values())]
        # A flake is as likely early as late.
        _, growth = _exposure(np.array([each.seconds for each in failures]) / self._job.run)
        self._timing = dict(zip(failures, (-np.log(growth)).tolist(), strict=True))
        fits, flakes = self._dealt(by_test)
        top = np.maximum(fits.max(axis=(1, 2)), flakes)
        self.fits = np.exp(fits - top[:, None, None].astype(np.float32))
        self.best_fits, self.flakes = self.fits.max(axis=1), np.maximum(np.exp(flakes - top), 1e-25)

    def _by_guess(self, met: Floats, amounts: Floats) -> Floats:
        """Adds up an amount for each build and shard."""
        return np.asarray(
            (product(amounts.T, met.reshape(-1, len(self._rows)).T)).reshape(-1, *met.shape[:2])
        )

    def _conditions_met(self) -> Floats:
        """By guess and build: the chance that the defect is in force there."""
        holds, lands, count = self._holds, self.lands.astype(np.float32), len(self.columns)
        # Changes before the first column have landed, and are in every build.
        lacks = np.zeros((count + 1, len(self._rows)), np.float32)
        np.cumsum((1 - holds) * lands[:, None], axis=0, out=lacks[1:])
        lacking = np.zeros_like(holds)
        for places, chance in ((NEAR_PARTNERS, NEAR), (PARTNERS, 1 - NEAR)):
            first, ahead = np.maximum(np.arange(count) - places, 0), np.clip(self.columns, 1, places)
            lacking += (lacks[:-1] - lacks[first]) * (chance / ahead).astype(np.float32)[:, None]
        return np.stack([holds, holds * (1 - lacking), holds * (lacking == 0), holds * lacking])

    def _priors(self) -> Floats:
        paired = self._job.paired
        priors = np.log(
            self._job.breaks * np.array([1 - paired, paired, ALL_NEEDED * paired, NEED], np.float32)
        )
        priors = np.repeat(priors[:, None], len(self.columns), axis=1)
        # A change that has landed can only have lacked another.
        priors[:WITHOUT, self._evidence.has_landed(self.columns)] = -np.inf
        return priors

    def _dealt(self, by_test: dict[str, list[Failure]]) -> tuple[Floats, Floats]:
        """The logarithms of `fits` and `flakes`. What a test's best guess leaves over is another clue."""
        fits, flakes = [], []
        # Each test's failures that are in no clue yet, and those that are.
        left = [(failures, list[Failure]()) for failures in by_test.values()]
        for turns_left in reversed(range(MOST_CAUSES)):
            groups, earlier = map(list, zip(*left, strict=True))
            logs, by_chance, left = self._guessed(groups), [*map(self._flake, groups)], []
            gains, split = (logs + self._expected).max(axis=1), []
            for number, best in enumerate(gains.argmax(axis=1).tolist() if turns_left else ()):
                group = groups[number]
                if len(group) > 1 and gains[number, best] > by_chance[number]:
                    holds = self._holds[best, self._places(group)].tolist()
                    if rest := [each for each, has in zip(group, holds, strict=True) if not has]:
                        groups[number] = own = [*compress(group, holds)]
                        by_chance[number] = self._flake(own)
                        left.append((rest, earlier[number] + own))
                        split.append(number)
            if split:
                logs[split] = self._guessed([groups[number] for number in split])
            if any(earlier):
                # Unless the same defect explains the test's earlier clues too, two have broken it by chance.
                marks, places = self._marks(earlier)
                logs += (
                    np.float32(math.log(SHARED)) * (product(marks, 1 - self._holds[:, places].T) > 0)[:, None]
                )
            self.clues += (Clue(each, self._shard(each)) for each in groups)
            fits.append(logs)
            flakes += by_chance
            if not left:
                break
        return np.concatenate(fits), np.array(flakes)

    def _shard(self, failures: list[Failure]) -> int:
        return failures[0].shard % len(self._all_exposure)

    def _places(self, failures: list[Failure]) -> Indexes:
        return self._rows.searchsorted([each.row for each in failures])

    def _marks(self, groups: list[list[Failure]]) -> tuple[Floats, Indexes]:
        """By group and build, 1 or 0, for the builds at the places that come with it."""
        places, numbers = np.unique(
            self._places([each for group in groups for each in group]), return_inverse=True
        )
        marks = np.zeros((len(groups), len(places)), np.float32)
        marks[np.repeat(np.arange(len(groups)), [len(group) for group in groups]), numbers] = 1
        return marks, places

    def _guessed(self, groups: list[list[Failure]]) -> Floats:
        """By group and guess, as logarithms: the chance of its failures. Some may have another cause."""
        marks, places = self._marks(groups)
        holds, shards = self._holds[:, places], [self._shard(group) for group in groups]
        counts = product(marks, holds.T)
        met = np.log(np.maximum(self._met[:, :, places], LEAST_MET))
        each = np.where(holds > 0, met, self._otherwise[places]).reshape(-1, len(places))
        logs = product(marks, each.T).reshape(len(groups), -1, len(self.columns))
        logs -= counts[:, None] * self._exposed[shards] + self._ruled_out[shards]
        orders = np.log(np.arange(1, counts.max() + 1)).cumsum()
        orders = np.concatenate([(-np.inf, 0), orders]).astype(np.float32)[counts.astype(np.intp)]
        orders += np.float32(math.log(SHARED)) * (counts < marks.sum(axis=1, keepdims=True))
        logs += orders[:, None]
        return np.asarray(logs)

    def _flake(self, failures: list[Failure]) -> float:
        """As a logarithm: the chance of these failures if no change is to blame."""
        job, count, test = self._job, len(failures), failures[0].sign
        exposed, timing = (
            self._all_exposure[self._shard(failures)],
            sum(map(self._timing.__getitem__, failures)),
        )
        usual = FLAKY_TESTS / job.flakes * self._exposure.shape[1]
        flaky = math.log(FLAKY_TESTS * job.flake_rate(test) / job.flakes) - math.log(
            job.break_rate(test) / job.breaks
        )
        flaky += timing - count * math.log(usual + exposed / 2)
        on_main = math.log(ON_MAIN) - count * math.log(UNSURE + exposed)
        return math.lgamma(count) + max(flaky, on_main)

    def partners(self, place: int, clues: list[Clue]) -> Floats:
        """By change: the chance that it forms a pair with that one, if these clues show a pair.

        Both are in every failed build, so the earlier one may have been taken for the culprit.
        """
        (rows,), failures = self._holds[place].nonzero(), [each for clue in clues for each in clue.failures]
        shards = [clue.shard for clue in clues for _ in clue.failures]
        counts = np.bincount(shards, minlength=len(self._all_exposure))
        missed = (1 - self._holds[:, self._places(failures)]).sum(axis=1)
        (others,) = (missed <= MOST_MISSED * len(failures)).nonzero()
        if not len(others := others[others != place]):
            return np.zeros(len(self.columns))
        exposed = np.log(UNSURE + product(self._holds[np.ix_(others, rows)], self._exposure[rows]))
        logs = HEEDED * (exposed @ -(counts + 1.0) + math.log(SHARED) * missed[others])
        related = self._evidence.relatives(self.columns[place, None])[0]
        priors = (1 - NEAR) / PARTNERS + NEAR / NEAR_PARTNERS * (abs(others - place) <= NEAR_PARTNERS)
        priors += [related.get(column, 0) for column in self.columns[others].tolist()]
        chances = np.zeros(len(self.columns))
        chances[others] = priors * np.exp(logs - logs.max())
        return np.asarray(chances / chances.sum())
