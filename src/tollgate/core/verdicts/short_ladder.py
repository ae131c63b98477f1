"""Says when a *short ladder* proves that a change breaks one test. It reads builds, and nothing else.

Its builds are short runs of that test, so it can afford a stricter order than a whole ladder, in any pool.

    first failure       ──x
    sentries               ├─ok ├─ok ├─ok ├─ok       its exact prefix: each confirms that the test ran
    with the suspect       ├──x ├──x ├──x ├──x       its exact tree, on several machines: none passes
    its four turns          (1)  (2)  (3)  (4)

Each turn begins after the last has ended. So it would take three outages to explain the failures, whenever
each tree reaches the test system. journal/short-runs.md has the reasons.
"""

from collections.abc import Sequence
from itertools import cycle, islice, pairwise

from tollgate.core.model import Build
from tollgate.core.verdicts.ladder import ALIKE, FAILURES, MORE_PER_FAILED_CONTROL, names_nothing
from tollgate.core.verdicts.ladder_model import Cited, Ladder, Setback, ShortTerms
from tollgate.core.verdicts.proof import SHARE_IF_MIXED, UNSTEADY_SHARE, beyond_chance

TURNS = 4
# In a small pool, for a test that has never flaked. With 4, chance would do it more often than in turn.
FEWEST_RUNS = 5
# For one that has. Chance alone then does it under 20 times in a million, at any rate of flakes.
UNSTEADY_RUNS = 9
MACHINES = 3
# Failures of the test in its usual place, in a small pool and a large one. With 4, chance would do it more
# often than in turn.
FEWEST_IN_PLACE, THOROUGH_IN_PLACE = 5, 7
# It waits an outage out for so many runs. Only whole controls can find main red.
LOST_TO_AN_OUTAGE = 14


def terms(machines: int, flakes: float, *, thorough: bool, is_unsteady: bool, is_own: bool) -> ShortTerms:
    """Unless the first failure `is_own`, by this very tree, it may have had another cause."""
    fewest = THOROUGH_IN_PLACE if thorough else FEWEST_IN_PLACE
    in_place = max(fewest, beyond_chance(flakes) if flakes >= UNSTEADY_SHARE else 0)
    # Two more failures in place weigh as much as a pair of short runs.
    if_unsteady = UNSTEADY_RUNS - (in_place - FEWEST_IN_PLACE + 1) // 2
    runs = FAILURES if thorough else max(is_unsteady * if_unsteady, FEWEST_RUNS + (not is_own))
    return ShortTerms(runs, min(MACHINES, machines), in_place)


class ShortEvidence:
    def __init__(self, ladder: Ladder, builds: Sequence[Build]) -> None:
        """`builds` are its own, oldest first."""
        assert ladder.setup.short
        self.ladder, self.terms, self.test = ladder, ladder.setup.short, ladder.setup.firsts[0].cause
        self.with_it = [each for each in builds if each.purpose == "ladder" and each.focus]
        self.sentries = [each for each in builds if each.purpose == "sentry" and each.focus]
        self.in_place = [each for each in builds if not each.focus]
        # A job may name a test whose failure it tolerates, so the run itself must fail.
        self.failures = [each for each in self.with_it if each.reason == "tests" and each.told_of(self.test)]
        self.passes = [each for each in self.sentries if each.state == "passed" and each.confirms(self.test)]
        self._flakes = sum(bool(each.told_of(self.test)) for each in self.sentries)

    @property
    def runs_needed(self) -> int:
        """So many failures, and as many passes."""
        return max(self.terms.runs, UNSTEADY_RUNS) + self._flakes if self._flakes else self.terms.runs

    @property
    def needed_in_place(self) -> int:
        # Whatever failed a sentry in place may have failed all that began with it.
        struck = sum(bool(each.subject and each.told_of(self.test)) for each in self.in_place)
        by_chance = max(self.terms.in_place, beyond_chance(SHARE_IF_MIXED) if self._flakes else 0)
        return by_chance + MORE_PER_FAILED_CONTROL * struck

    @property
    def is_spread(self) -> bool:
        return len({seat.machine for each in self.failures for seat in each.seats}) >= self.terms.machines

    def turns(self) -> list[Build]:
        """As many as there are so far: a pass, a failure, a pass and a failure."""
        found: list[Build] = []
        for builds in islice(cycle((self.passes, self.failures)), TURNS):
            later = [each for each in builds if not found or found[-1].ended_index < each.started_index]
            if not later:
                break
            found.append(min(later, key=lambda each: each.ended_index))
        return found

    def setback(self) -> Setback | None:
        test = self.test
        if any(each.confirms(test) for each in self.with_it):
            return "passed"
        told = [bool(each.told_of(test)) for each in self.sentries if each.state not in ("lost", "cancelled")]
        if any(map(all, pairwise(told))):
            return "sentries_failed"
        # The job ignores the request, the shard lacks the test, or the job can't pass with so few tests.
        own = (*self.with_it, *self.sentries)
        says_nothing = any(each.state == "passed" and not each.confirms(test) for each in own)
        others = sum(each.state == "failed" and not each.told_of(test) for each in own)
        in_an_outage = all(any(map(names_nothing, side)) for side in (self.with_it, self.sentries))
        tolerated = (LOST_TO_AN_OUTAGE if in_an_outage else ALIKE) + min(len(self.passes), len(self.failures))
        return "unfit" if says_nothing or others >= tolerated else None

    def outcome(self) -> Cited | Setback | None:
        """None while it is open."""
        if setback := self.setback():
            return setback
        turns = tuple(each.id for each in self.turns())
        is_beyond_chance = min(len(self.failures), len(self.passes)) >= self.runs_needed
        if is_beyond_chance and self.is_spread and len(turns) == TURNS:
            return Cited(self.ladder.setup.firsts[0].build, turns[0], turns[1], again=turns[2:])
        return None
