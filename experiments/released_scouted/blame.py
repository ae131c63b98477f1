"""Weighs the explanations of all recent failures against each other.

Failures are sorted by symptom: the shard, and the test's name if the job gives one. `causes.py` lists what
could have caused each, and `lattice.py` sums over the ways to explain them all. So a change is not blamed
for what a likelier cause accounts for.
"""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field, replace

from experiments.released_scouted.causes import MAIN, Cause, CauseFinder
from experiments.released_scouted.evidence import Evidence, Failure, Symptom, bits
from experiments.released_scouted.lattice import FLAKE, Lattice
from experiments.released_scouted.rates import Rates

# As shares of a run: how long a finding stands if it leaves no doubt, and if it does. Then how long after
# a failure is ripe it is counted as a flake or not.
REST, SHORT_REST, COUNT_AFTER = 0.05, 0.01, 0.1
# One call only does so much, so that it never holds up the leader's loop.
WORK_PER_CALL = 2000
SURELY, PROVEN = 0.98, 0.997


@dataclass(slots=True)
class Charge:
    cause: Cause
    chance: float
    # Those that it would explain, oldest first.
    failures: list[Failure]
    # Whether the builds that started with the first of them have had their say.
    ripe: bool


@dataclass(slots=True)
class _Finding:
    failures: list[Failure]
    charges: list[Charge]
    made_at: float
    # The share of a run for which it stands, unless another failure comes.
    rest: float

    def is_stale(self, failures: list[Failure], run: float, now: float) -> bool:
        return failures != self.failures or not 0 <= now - self.made_at < self.rest * run


@dataclass(slots=True)
class Blame:
    # By the bit of their owner.
    charges: dict[int, list[Charge]] = field(default_factory=dict)
    _findings: dict[Symptom, _Finding] = field(default_factory=dict)
    # The symptoms that an unfinished update has yet to look at.
    _round: list[Symptom] | None = None
    _inquiry: "_Inquiry | None" = None

    def chance(self, owner: int, members: int) -> float:
        """That `owner` fails when it is built on `members`."""
        return min(
            1.0, sum(each.chance * each.cause.share_in(members) for each in self.charges.get(owner, ()))
        )

    def strongest(self, owner: int) -> Charge | None:
        return max(self.charges.get(owner, ()), key=lambda charge: charge.chance, default=None)

    def against(self, owner: int) -> list[Failure]:
        charge = self.strongest(owner)
        return charge.failures if charge else []

    def rivals(self, owner: int) -> set[int]:
        """The other changes that are charged with the same failure."""
        first = self.against(owner)[:1]
        return {other for other in self.charges if other != owner and self.against(other)[:1] == first}

    def spoilers(self, owners: Iterable[int]) -> dict[int, int]:
        """By shard, those of `owners` that are charged with failing there."""
        found: dict[int, int] = defaultdict(int)
        for owner in owners:
            for failure in self.against(owner)[:1]:
                found[failure.symptom.shard] |= 1 << owner
        return found

    def shift(self, by: int) -> None:
        """The bits have moved. Only sure charges outlive a finding, and the next update renews them all."""
        for finding in self._findings.values():
            finding.rest = 0.0
            finding.charges = [
                replace(charge, cause=charge.cause._replace(owner=charge.cause.owner - by))
                for charge in finding.charges
                if charge.cause.owner >= by and not (charge.cause.partners or charge.cause.context)
            ]
        self.charges = {}

    def update(self, evidence: Evidence, rates: Rates, run: float, now: float, main_passed: bool) -> bool:
        """`now`: the time up to which every result is in. Returns False if it must be called again first."""
        findings, work = self._findings, 0
        if self._round is None:
            self._round = list(evidence.failures)
        while self._round or self._inquiry:
            if work >= WORK_PER_CALL:
                return False
            if inquiry := self._inquiry:
                work += inquiry.proceed()
                if inquiry.finding:
                    findings[inquiry.symptom], self._inquiry = inquiry.finding, None
                continue
            symptom = self._round.pop()
            failures = sorted(evidence.failures.get(symptom, ()), key=lambda failure: failure.trial.serial)
            old = findings.get(symptom)
            if failures and (old is None or old.is_stale(failures, run, now)):
                finder = CauseFinder(evidence, rates, run, now, main_passed)
                self._inquiry = _Inquiry(finder, failures, old.charges if old else [])
        self._round, self.charges = None, {}
        self._findings = {symptom: each for symptom, each in findings.items() if symptom in evidence.failures}
        for finding in self._findings.values():
            for charge in finding.charges:
                self.charges.setdefault(charge.cause.owner, []).append(charge)
        return True


class _Inquiry:
    """Into the failures of one symptom, a step at a time."""

    def __init__(self, finder: CauseFinder, failures: list[Failure], earlier: list[Charge]) -> None:
        self._finder, self._evidence, self._rates = finder, finder.evidence, finder.rates
        self._run, self._now = finder.run, finder.now
        self.symptom = failures[0].symptom
        self.finding: _Finding | None = None
        self._everything = self._failures = failures
        self._upheld = [upheld for charge in earlier if (upheld := self._uphold(charge))]
        self._lattice = Lattice()
        # By failure, and then by the later failures that they explain.
        self._causes: dict[int, dict[int, list[Cause]]] = {}

    def proceed(self) -> int:
        """Takes in one more failure, or concludes. Returns the work that this took."""
        if len(self._lattice) < len(self._failures):
            self._lattice.add_failure(self._options)
        else:
            self.finding = self._conclude()
        work, self._finder.work = self._finder.work, 0
        return work + 1

    def _conclude(self) -> _Finding:
        charges = self._upheld
        for index, chances in self._lattice.chances():
            failure = self._failures[index]
            ripe = self._overdue(failure) > 0 or not self._finder.awaits_sisters(failure)
            charges += self._charges(index, chances, ripe)
            self._learn(failure, chances)
        totals: dict[int, float] = defaultdict(float)
        for charge in charges:
            totals[charge.cause.owner] += charge.chance
        for failure in self._everything:
            failure.culprit = 0
        for charge in charges:
            if totals[charge.cause.owner] > SURELY and charge.chance > 0.2:
                for failure in charge.failures:
                    failure.culprit = 1 << charge.cause.owner
        settled = all(total > SURELY or total < 1 - SURELY for total in totals.values())
        rest = REST if settled else SHORT_REST
        return _Finding(self._everything, charges, self._now, rest)

    def _overdue(self, failure: Failure) -> float:
        """For how long every build that started with it should have failed too, if it was going to."""
        return self._now - failure.trial.started - self._finder.limit(failure)

    def _uphold(self, charge: Charge) -> Charge | None:
        """A change that surely fails alone stays charged until a pass clears it, and leaves the lattice."""
        cause, first = charge.cause, charge.failures[0]
        if charge.chance < PROVEN or cause.partners or cause.context or first not in self._failures:
            return None
        self._finder.narrow(first)
        bit = 1 << cause.owner
        if not first.owners & ~first.cleared_alone & bit:
            return None
        own = [f for f in self._failures if f.trial.members & bit and self._finder.alike(first, f)]
        explained = set(own)
        self._failures = [failure for failure in self._failures if failure not in explained]
        for failure in own:
            self._learn(failure, {0: 1.0} if failure is first else {})
        return Charge(cause, charge.chance, own, ripe=True)

    def _options(self, index: int) -> dict[int, float]:
        """The weight of a flake, and of the new causes that explain each set of later failures."""
        failure = self._failures[index]
        first, repeat = self._rates.flake_odds(failure.symptom.test, self._evidence.shards, failure.flake)
        grouped = self._causes[index] = defaultdict(list)
        for cause in self._finder.causes(self._failures, index):
            grouped[cause.explains].append(cause)
        weights = {later: sum(c.odds for c in group) * repeat / first for later, group in grouped.items()}
        return {FLAKE: repeat} | weights

    def _charges(self, index: int, chances: dict[int, float], ripe: bool) -> list[Charge]:
        charges: list[Charge] = []
        for later, chance in chances.items():
            if later == FLAKE or chance < 1e-3:
                continue
            group = self._causes[index][later]
            failures = [self._failures[each] for each in sorted((index, *bits(later)))]
            scale = chance / sum(cause.odds for cause in group)
            charges += (
                Charge(cause, cause.odds * scale, failures, ripe)
                for cause in group
                if cause.owner != MAIN and cause.odds * scale > 1e-4
            )
        return charges

    def _learn(self, failure: Failure, chances: dict[int, float]) -> None:
        if self._overdue(failure) < COUNT_AFTER * self._run:
            return
        if not failure.counted:
            failure.counted, failure.flake = True, chances.get(FLAKE, 0) > 0.5
            if sum(chances.values()) > 0.5:
                self._rates.failure_came(failure.seconds)
            if failure.flake:
                self._rates.flaked(failure.symptom.test)
        if chances.get(FLAKE, 0) > (SURELY if failure.owners & self._evidence.queued else 0.5):
            self._evidence.forget([failure])
