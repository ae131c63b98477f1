"""Weighs the explanations of all recent failures against each other.

Failures are sorted by symptom: the shard, and the test's name if the job gives one. Within a symptom
they are taken oldest first. Each is either explained already, or a flake, or the first sign of a new
cause, which explains some later ones too. Those choices form a lattice of explanations, and summing over
it gives the chance of each cause. So a change is not blamed for what a likelier cause accounts for.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

from tollgate.policy.scouted.causes import MAIN, Cause, CauseFinder
from tollgate.policy.scouted.evidence import Evidence, Failure, Symptom, bits
from tollgate.policy.scouted.rates import Rates

# At each failure only so many partial explanations are kept, and none this far behind the best.
BEAM, BEHIND = 24, 1e-5
# As shares of a run: how long a finding stands if it leaves no doubt, and if it does. Then how long after
# a failure is ripe it is counted as a flake or not.
REST, SHORT_REST, COUNT_AFTER = 0.05, 0.01, 0.1
# A hard finding stands for longer, even against new failures, and one call only does so much.
EASY, REST_PER_EFFORT, WORK_PER_CALL, MAX_WORK = 6, 0.002, 2000, 6000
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
    # For how many failures it had to list the causes.
    effort: int

    def is_stale(self, failures: list[Failure], run: float, now: float) -> bool:
        rest = self.rest if failures == self.failures else 0.0
        return not 0 <= now - self.made_at < max(rest, REST_PER_EFFORT * (self.effort - EASY)) * run


@dataclass(slots=True)
class Blame:
    # By the bit of their owner.
    charges: dict[int, list[Charge]] = field(default_factory=dict)
    _findings: dict[Symptom, _Finding] = field(default_factory=dict)
    # The symptoms that an unfinished update has yet to look at.
    _round: list[Symptom] | None = None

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

    def update(self, evidence: Evidence, rates: Rates, run: float, now: float, main_passed: bool) -> bool:
        """`now`: the time up to which every result is in. Returns False if it must be called again first."""
        finder, findings = CauseFinder(evidence, rates, run, now, main_passed), self._findings
        if self._round is None:
            self._round = list(evidence.failures)
        while self._round and finder.work < WORK_PER_CALL:
            symptom = self._round.pop()
            failures = sorted(evidence.failures.get(symptom, ()), key=lambda failure: failure.trial.serial)
            if symptom not in findings or findings[symptom].is_stale(failures, run, now):
                earlier = findings[symptom].charges if symptom in findings else []
                findings[symptom] = _Inquiry(evidence, rates, finder, failures, run, now).finding(earlier)
        if finder.work >= WORK_PER_CALL:
            return False
        self._round, self.charges = None, {}
        self._findings = {symptom: each for symptom, each in findings.items() if symptom in evidence.failures}
        for finding in self._findings.values():
            for charge in finding.charges:
                self.charges.setdefault(charge.cause.owner, []).append(charge)
        return True


# From one set of explained failures to the next, with its weight. The last item is what a new cause
# explains, or None for a flake or a failure that needs no explaining.
_Edge = tuple[int, int, float, int | None]
_FLAKE = -1


class _Inquiry:
    """Into the failures of one symptom."""

    def __init__(
        self,
        evidence: Evidence,
        rates: Rates,
        finder: CauseFinder,
        failures: list[Failure],
        run: float,
        now: float,
    ) -> None:
        self._evidence, self._rates, self._finder = evidence, rates, finder
        self._failures, self._run, self._now = failures, run, now
        self._put_off: set[int] = set()
        # By failure, and then by the later failures that they explain.
        self._causes: dict[int, dict[int, list[Cause]]] = {}

    def finding(self, earlier: list[Charge]) -> _Finding:
        everything = self._failures
        charges = [upheld for charge in earlier if (upheld := self._uphold(charge))]
        for index, chances in self._chances():
            failure = self._failures[index]
            ripe = self._overdue(failure) > 0 or not self._finder.awaits_sisters(failure)
            charges += self._charges(index, chances, ripe)
            if index not in self._put_off:
                self._learn(failure, chances)
        totals: dict[int, float] = defaultdict(float)
        for charge in charges:
            totals[charge.cause.owner] += charge.chance
        for failure in everything:
            failure.culprit = 0
        for charge in charges:
            if totals[charge.cause.owner] > SURELY and charge.chance > 0.2:
                for failure in charge.failures:
                    failure.culprit = 1 << charge.cause.owner
        settled = all(total > SURELY or total < 1 - SURELY for total in totals.values())
        rest = REST if settled and not self._put_off else SHORT_REST
        return _Finding(everything, charges, self._now, rest, len(self._causes))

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
        self._failures = [failure for failure in self._failures if failure not in own]
        for failure in own:
            self._learn(failure, {0: 1.0} if failure is first else {})
        return Charge(cause, charge.chance, own, ripe=True)

    def _options(self, index: int) -> dict[int, float]:
        """The weight of a flake, and of the new causes that explain each set of later failures."""
        failure = self._failures[index]
        first, repeat = self._rates.flake_odds(failure.symptom.test, self._evidence.shards, failure.flake)
        grouped = self._causes[index] = defaultdict(list)
        # In a tangle too large for one pass, the latest failures wait until the earlier ones are clear.
        if self._finder.work > MAX_WORK:
            self._put_off.add(index)
            return {_FLAKE: 1.0}
        for cause in self._finder.causes(self._failures, index):
            grouped[cause.explains].append(cause)
        weights = {later: sum(c.odds for c in group) * repeat / first for later, group in grouped.items()}
        return {_FLAKE: repeat} | weights

    def _chances(self) -> Iterator[tuple[int, dict[int, float]]]:
        """For each failure, the chance of each of its options: forward through the lattice, then back."""
        layers: list[tuple[dict[int, float], list[_Edge]]] = []
        reach = {0: 1.0}
        for index in range(len(self._failures)):
            bit = 1 << index
            options = self._options(index) if any(not explained & bit for explained in reach) else {}
            edges: list[_Edge] = []
            for explained in reach:
                if explained & bit:
                    edges.append((explained, explained ^ bit, 1.0, None))
                else:
                    edges += ((explained, explained | max(key, 0), w, key) for key, w in options.items())
            layers.append((reach, edges))
            reach = _advance(reach, edges)
        onward = dict.fromkeys(reach, 1.0)
        for index, (reach, edges) in reversed(list(enumerate(layers))):
            before: dict[int, float] = defaultdict(float)
            chances: dict[int, float] = defaultdict(float)
            for start, end, weight, key in edges:
                if value := weight * onward.get(end, 0.0):
                    before[start] += value
                    if key is not None:
                        chances[key] += reach[start] * value
            total = sum(reach[start] * value for start, value in before.items())
            onward = {start: value / total for start, value in before.items()}
            yield index, {key: value / total for key, value in chances.items()}

    def _charges(self, index: int, chances: dict[int, float], ripe: bool) -> list[Charge]:
        charges: list[Charge] = []
        for later, chance in chances.items():
            if later == _FLAKE or chance < 1e-3:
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
            failure.counted, failure.flake = True, chances.get(_FLAKE, 0) > 0.5
            if sum(chances.values()) > 0.5:
                self._rates.failure_came(failure.seconds)
            if failure.flake:
                self._rates.flaked(failure.symptom.test)
        if chances.get(_FLAKE, 0) > (SURELY if failure.owners & self._evidence.queued else 0.5):
            self._evidence.forget([failure])


def _advance(reach: dict[int, float], edges: list[_Edge]) -> dict[int, float]:
    sums: dict[int, float] = defaultdict(float)
    for start, end, weight, _ in edges:
        sums[end] += reach[start] * weight
    # Of equals, keep the one that has less left to explain.
    best = sorted(sums.items(), key=lambda item: (-item[1], -item[0].bit_count()))[:BEAM]
    top = best[0][1]
    return {explained: weight / top for explained, weight in best if weight > BEHIND * top}
