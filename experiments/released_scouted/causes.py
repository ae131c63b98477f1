"""What could have caused one failure.

A cause is a change, its owner, that fails alone or together with earlier changes. Its odds are its prior,
times the chance that each running build which holds it would not have failed yet. A build that is well past
the time of the failure, in the same shard, rules out all that it holds.
"""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from experiments.released_scouted.evidence import Evidence, Failure, bits, highest, lowest
from experiments.released_scouted.rates import Rates

# Priors, as shares of the rate of broken changes: with a change in the same project, with any other that
# was queued, and with several at once.
NEAR, FAR, MANY = 1 / 8, 1 / 30, 1 / 1000
# That main is broken: before its tree has passed, and after.
UNTESTED_MAIN, TESTED_MAIN = 0.1, 1e-5
# Deviations after which a build that is still running is taken to be free of a defect.
CLEAR = 3.0
# Times closer than this share of a run can't be told apart.
GRAIN = 0.005
# Only the latest so many of the queued are weighed. The builds ahead of the others soon clear them, or fail
# too. Those that were dropped have no builds left to do that, so they are all weighed.
MAX_OWNERS = 200
MAIN = -1


class Cause(NamedTuple):
    """`owner` fails in a tree that holds any of `partners`, if there are any, and all of `context`."""

    odds: float
    # The later failures that it would explain too, as a set of their indexes.
    explains: int
    # A change's bit, or `MAIN`.
    owner: int
    partners: int = 0
    context: int = 0

    def share_in(self, members: int) -> float:
        """How much of it fires when the owner is built on `members`."""
        if self.context & ~members:
            return 0.0
        return (self.partners & members).bit_count() / self.partners.bit_count() if self.partners else 1.0


class Clue(NamedTuple):
    """A build that bears on every cause that it holds: it has failed alike, or has not failed yet."""

    members: int
    factor: float
    failure: int


def _fold(clues: list[Clue], members: int, owners: int) -> list[Clue]:
    """One clue for all those that hold the same of `members`, as the builds behind one in a chain do."""
    folded: dict[int, Clue] = {}
    for clue in clues:
        if clue.members & owners:
            held = clue.members & members
            _, factor, failure = folded.get(held, (held, 1.0, 0))
            folded[held] = Clue(held, factor * clue.factor, failure | clue.failure)
    return list(folded.values())


class CauseFinder:
    def __init__(self, evidence: Evidence, rates: Rates, run: float, now: float, main_passed: bool) -> None:
        self.evidence, self.rates, self.run, self.now = evidence, rates, run, now
        # Roughly, the causes and builds that it has looked at.
        self.work = 0
        self._prior, self._spread = rates.break_rate, rates.spread
        self._main_passed, self._stretch = main_passed, math.exp(CLEAR * self._spread)
        self._slack = GRAIN * run + 2 * rates.lag.value

    def limit(self, failure: Failure) -> float:
        """The latest that the same defect could show in another build."""
        return failure.seconds * self._stretch + self._slack

    def alike(self, one: Failure, other: Failure) -> bool:
        """Whether they came at about the same time in their jobs."""
        return other.seconds <= self.limit(one) and one.seconds <= self.limit(other)

    def _same_main(self, failure: Failure, started: float) -> bool:
        """If main caused `failure`, would it fail a build that started then?"""
        on_untested = not self._main_passed and started > self.evidence.earlier_main_until
        return on_untested or started >= failure.trial.started

    def awaits_sisters(self, failure: Failure) -> bool:
        """Whether builds that started with the failed one are still running in its shard."""
        return bool(failure.watch) and failure.watch[0].started <= failure.trial.started + self._slack

    def causes(self, failures: Sequence[Failure], index: int) -> list[Cause]:
        """Those of `failures[index]`. They all have one symptom."""
        failure = failures[index]
        pending = self.narrow(failure)
        alike = [
            (Clue(other.trial.members, 1.0, 1 << later), other.trial.started)
            for later, other in enumerate(failures[index + 1 :], index + 1)
            if self.alike(failure, other)
        ]
        found = list(self._of_changes(failure, [clue for clue, _ in (*alike, *pending)]))
        self.work += len(found) + len(alike) + len(pending)
        if not failure.main_cleared:
            since = [clue for clue, started in (*alike, *pending) if self._same_main(failure, started)]
            odds = (TESTED_MAIN if self._main_passed else UNTESTED_MAIN) * math.prod(
                clue.factor for clue in since
            )
            found.append(Cause(odds, sum(clue.failure for clue in since), MAIN))
        return found

    def narrow(self, failure: Failure) -> list[tuple[Clue, float]]:
        """Rules out what it can for good. Returns the builds that are near its time, and their starts."""
        now, limit, shard = self.now, self.limit(failure), failure.symptom.shard
        earliest = failure.seconds * math.exp(-self._spread)
        watch, kept, pending = failure.watch, [], []
        failure.owners &= ~self.evidence.merged
        if (queued := failure.owners & self.evidence.queued).bit_count() > MAX_OWNERS:
            failure.owners ^= queued ^ highest(queued, MAX_OWNERS)
        watch.extend(self.evidence.trials_since(failure))
        due = []
        while watch and now - watch[0].started >= earliest:
            due.append(watch.popleft())
        self.work += len(due) // 5
        # The latest hold the most, and leave the others little to rule out.
        for trial in reversed(due):
            bears_on_main = not failure.main_cleared and self._same_main(failure, trial.started)
            if not (bears_on_main or trial.members & failure.owners):
                continue
            if trial.build not in self.evidence.trials:
                continue  # It was tidied away, and its bits may be out of date.
            survived = trial.survived(shard, now)
            if trial.members & failure.culprit and survived < math.inf:
                kept += [trial] if trial.running(shard) else []
            elif survived > limit:
                self.work += failure.rule_out(trial) // 10
                failure.main_cleared |= bears_on_main
                if trial.running(shard):
                    trial.vouched[shard] = max(limit, trial.vouched.get(shard, 0.0))
            elif trial.running(shard):
                kept.append(trial)
                if (sure := survived - self._slack) > earliest:
                    deviations = math.log(sure / max(failure.seconds, 1e-9)) / self._spread
                    factor = 1 / (1 + math.exp(1.5 * deviations))
                    pending.append((Clue(trial.members, factor, 0), trial.started))
        watch.extendleft(kept)
        return pending

    def _of_changes(self, failure: Failure, clues: list[Clue]) -> Iterator[Cause]:
        members, owners = failure.trial.members, failure.owners
        # A build that holds all of `members` below some bit holds every cause of the owners below it.
        whole: list[tuple[int, Clue]] = []
        partial: dict[int, list[Clue]] = {}
        for clue in _fold(clues, members, owners):
            missing = members & ~clue.members
            cut = lowest(missing) if missing else members.bit_length()
            whole.append((cut, clue))
            for owner in bits((clue.members & owners) >> cut << cut):
                partial.setdefault(owner, []).append(clue)
        whole.sort()
        odds, explains = self._prior, 0
        for owner in bits(owners):
            while whole and whole[-1][0] > owner:
                clue = whole.pop()[1]
                odds, explains = odds * clue.factor, explains | clue.failure
            if odds < 1e-12:
                return
            yield from self._of_owner(failure, owner, odds, explains, partial.get(owner, []))

    def _of_owner(
        self, failure: Failure, owner: int, odds: float, explains: int, clues: list[Clue]
    ) -> Iterator[Cause]:
        self.work += len(clues) // 10
        if not failure.cleared_alone >> owner & 1:
            factor = math.prod(clue.factor for clue in clues)
            yield Cause(odds * factor, explains | sum(clue.failure for clue in clues), owner)
        peers, mates = self.evidence.neighbours(owner)
        if not (explains or mates or any(clue.failure for clue in clues)):
            return  # One failure is too little to suggest a pair of strangers.
        if not (ahead := failure.trial.members & peers):
            return
        yield Cause(odds * MANY, explains, owner, context=ahead)
        # Partners that are in the same builds can't be told apart, so they are weighed as one.
        partners = ahead & ~failure.cleared_with.get(owner, 0)
        groups = [(partners, odds, explains)] if partners else []
        for members, factor, bit in clues:
            self.work += 1 + len(groups) // 10
            inside = [(part & members, o * factor, e | bit) for part, o, e in groups if part & members]
            groups = inside + [(part & ~members, o, e) for part, o, e in groups if part & ~members]
        for part, odds, explains in groups:
            if near := part & mates:
                yield Cause(odds * NEAR * near.bit_count() / mates.bit_count(), explains, owner, near)
            yield Cause(odds * FAR * part.bit_count() / peers.bit_count(), explains, owner, part)
