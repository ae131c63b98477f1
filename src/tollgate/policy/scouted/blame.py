"""Finds the likeliest causes of the failures seen so far.

A symptom is a shard and the name of the failed test, if the job gives one. A cause is a change (its
owner) that shows one symptom, alone or together with an earlier change. The other explanations of a
failure are a flake and a broken main. For each symptom the oldest unexplained failure is taken, and
every cause that its build holds is weighed:

    odds = prior  x  for each other failure that it explains, 1 / (chance that this is a flake)
                  x  for each build that holds it and has not failed, chance that it would not have yet

If a real cause is likelier than a flake, the failures that it explains are set aside, and so on.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import groupby

from tollgate.policy.scouted.evidence import Evidence, Failure, Symptom, Trial, bits, lowest
from tollgate.policy.scouted.rates import Rates

# Priors, as shares of the rate of broken changes: with a change in the same project, with any
# other that was queued, and with several at once.
NEAR, FAR, MANY = 1 / 8, 1 / 30, 1 / 1000
# That main is broken: before its tree has passed, and after.
UNTESTED_MAIN, TESTED_MAIN = 0.1, 1e-5
# Deviations after which a build that is still running is taken to be free of a defect.
CLEAR = 3.0
# Times closer than this share of a run can't be told apart.
GRAIN = 0.005

# The members of a build, and the log of the factor that it puts on the odds of any cause that it holds.
Clue = tuple[int, float]


@dataclass(slots=True)
class Cause:
    """`owner` fails in a tree that holds any of `partners`, if there are any, and all of `context`."""

    owner: int
    chance: float
    partners: int = 0
    context: int = 0
    # Of the failure that it was weighed for.
    build: int = 0
    shard: int = 0
    # Whether the builds that ran beside its failure have had their say.
    ripe: bool = False
    # Those that it explains. Only the likeliest cause of a failure has them.
    failures: list[Failure] = field(default_factory=list)

    def share_in(self, members: int) -> float:
        """How much of it fires when the owner is built on `members`."""
        if self.context & ~members:
            return 0.0
        return (self.partners & members).bit_count() / self.partners.bit_count() if self.partners else 1.0


@dataclass(slots=True)
class Blame:
    # By the bit of their owner.
    causes: dict[int, list[Cause]] = field(default_factory=dict)

    def chance(self, owner: int, members: int) -> float:
        """That `owner` fails when it is built on `members`."""
        # The causes of one failure exclude each other. Those of different failures don't.
        passes = 1.0
        for _, causes in groupby(self.causes.get(owner, ()), key=lambda cause: cause.build):
            passes *= max(0.0, 1 - sum(cause.chance * cause.share_in(members) for cause in causes))
        return 1 - passes

    def is_stuck(self, owner: int, chance: float) -> bool:
        """Whether the builds so far have left this chance in between."""
        return 0.1 < chance < 0.9 and any(cause.ripe for cause in self.causes.get(owner, ()))

    def spoilers(self) -> dict[int, int]:
        """By shard, the changes that are likelier than not to fail there."""
        found: dict[int, int] = {}
        for owner, causes in self.causes.items():
            if sum(cause.chance for cause in causes) > 0.5:
                shard = max(causes, key=lambda cause: cause.chance).shard
                found[shard] = found.get(shard, 0) | 1 << owner
        return found

    def against(self, owner: int) -> list[Failure]:
        return [failure for cause in self.causes.get(owner, ()) for failure in cause.failures]


class Inquiry:
    """One weighing of all the evidence. What is ruled out for good is kept in each `Failure`."""

    def __init__(
        self, evidence: Evidence, rates: Rates, run_seconds: float, now: float, main_passed: bool
    ) -> None:
        self.main_prior = TESTED_MAIN if main_passed else UNTESTED_MAIN
        self.evidence, self.rates, self.run, self.now = evidence, rates, run_seconds, now
        self.spread = rates.spread
        self.slack = GRAIN * run_seconds + 2 * rates.lag.value
        self.blame = Blame()

    def solve(self) -> Blame:
        for symptom, failures in list(self.evidence.failures.items()):
            unexplained = sorted(failures, key=lambda failure: failure.trial.build)
            while unexplained:
                seed = unexplained.pop(0)
                explained = self._weigh(seed, symptom, unexplained)
                self._learn(seed, flake=not explained)
                if explained:
                    done = set(explained)
                    unexplained = [failure for failure in unexplained if failure not in done]
        return self.blame

    def _limit(self, seconds: float) -> float:
        """The latest that a defect which showed after `seconds` could show in another build."""
        return seconds * math.exp(CLEAR * self.spread) + self.slack

    def _learn(self, seed: Failure, flake: bool) -> None:
        """Waits until the builds that ran beside it have had their say."""
        if not seed.timed:
            seed.timed = True
            self.rates.failure_came(seed.seconds)
        waited = self.now - seed.trial.started > self._limit(seed.seconds) + self.run / 10
        if waited and not seed.counted:
            seed.counted, seed.flake = True, flake
            if flake:
                self.rates.flaked(seed.symptom.test)
        if waited and not seed.owners & self.evidence.queued:
            self.evidence.forget([seed])

    def _weigh(self, seed: Failure, symptom: Symptom, others: list[Failure]) -> list[Failure]:
        """Records the possible causes of `seed`. Returns the failures explained, if it is no flake."""
        pending = self._narrow(seed)
        limit = self._limit(seed.seconds)
        alike = [f for f in others if f.seconds <= limit and seed.seconds <= self._limit(f.seconds)]
        first, repeat = self.rates.flake_odds(symptom.test, self.evidence.shards, own=seed.flake)
        boost = -math.log(repeat)
        clues = [(f.trial.members, boost) for f in alike]
        clues += [(trial.members, weight) for trial, weight in pending]
        found = list(self._causes(seed, clues))

        later = [f for f in alike if f.trial.started >= seed.trial.started]
        main = -math.inf
        if not seed.main_cleared:
            main = math.log(self.main_prior) + boost * len(later)
            main += sum(weight for trial, weight in pending if trial.started >= seed.trial.started)

        flake, ripe = math.log(first), self.now - seed.trial.started > limit
        top = max(flake, main, *(score for score, _ in found))
        total = sum(math.exp(score - top) for score in (flake, main, *(score for score, _ in found)))
        for score, cause in found:
            cause.chance = math.exp(score - top) / total
            cause.build, cause.shard, cause.ripe = seed.trial.build, symptom.shard, ripe
            if cause.chance > 1e-3:
                self.blame.causes.setdefault(cause.owner, []).append(cause)
        if math.exp(flake - top) / total > 0.5:
            return []
        score, best = max(found, key=lambda pair: pair[0], default=(-math.inf, None))
        if best is None or main >= score:
            return [seed, *later]
        holding = [f for f in alike if f.trial.members >> best.owner & 1 and best.share_in(f.trial.members)]
        best.failures = [seed, *holding]
        return best.failures

    def _narrow(self, seed: Failure) -> list[tuple[Trial, float]]:
        """Rules out what the builds that got past `seed`'s time hold. Returns those that nearly have."""
        limit, shard = self._limit(seed.seconds), seed.symptom.shard
        earliest = seed.seconds * math.exp(-self.spread)
        seed.watch += self.evidence.trials_since(seed)
        watch, pending = [], []
        for trial in seed.watch:
            if not (trial.members & seed.owners or not seed.main_cleared):
                continue
            survived = trial.survived(shard, self.now)
            if survived > limit:
                seed.rule_out(trial)
                continue
            if trial.running(shard):
                watch.append(trial)
                if survived - self.slack > earliest:
                    deviations = math.log((survived - self.slack) / max(seed.seconds, 1e-9)) / self.spread
                    pending.append((trial, -math.log1p(math.exp(1.5 * deviations))))
        seed.watch = watch
        return pending

    def _causes(self, seed: Failure, clues: list[Clue]) -> Iterator[tuple[float, Cause]]:
        """Each cause that is not ruled out, with the log of its odds."""
        members = seed.trial.members
        # A build that holds all of `members` below some bit bears on every cause of the owners below it.
        whole: list[tuple[int, float]] = []
        partial: dict[int, list[Clue]] = {}
        for clue in clues:
            cut = lowest(members & ~clue[0]) if members & ~clue[0] else members.bit_length()
            whole.append((cut, clue[1]))
            for owner in bits((clue[0] & seed.owners) >> cut << cut):
                partial.setdefault(owner, []).append(clue)
        whole.sort()
        shared, prior = 0.0, math.log(self.rates.break_rate)
        for owner in bits(seed.owners):
            while whole and whole[-1][0] > owner:
                shared += whole.pop()[1]
            for score, cause in self._causes_of(owner, seed, partial.get(owner, ())):
                yield prior + shared + score, cause

    def _causes_of(
        self, owner: int, seed: Failure, clues: "list[Clue] | tuple[()]"
    ) -> Iterator[tuple[float, Cause]]:
        ahead = seed.trial.members & ((1 << owner) - 1)
        if not seed.cleared_alone >> owner & 1:
            yield sum(weight for _, weight in clues), Cause(owner, 0)
        peers, mates = self.evidence.neighbours(owner)
        if ahead & peers:
            yield math.log(MANY), Cause(owner, 0, context=ahead & peers)
        # Partners that are in the same builds can't be told apart, so they are weighed as one.
        classes = [(partners, 0.0)] if (partners := ahead & peers & ~seed.cleared_with.get(owner, 0)) else []
        for members, weight in clues:
            inside = [(part & members, score + weight) for part, score in classes if part & members]
            classes = inside + [(part & ~members, score) for part, score in classes if part & ~members]
        for part, score in classes:
            if near := part & mates:
                yield score + math.log(NEAR * near.bit_count() / mates.bit_count()), Cause(owner, 0, near)
            yield score + math.log(FAR * part.bit_count() / peers.bit_count()), Cause(owner, 0, part)
