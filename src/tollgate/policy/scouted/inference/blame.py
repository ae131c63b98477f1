"""Stage 2, infer: keeps the causes of each name's failures up to date, and with them each change's chance."""

import itertools
import math
import statistics
from collections import Counter
from collections.abc import Container, Iterator

import numpy as np

from tollgate.core.state_view import StateView
from tollgate.policy.scouted.inference.evidence import Evidence, Failure, Table, is_test
from tollgate.policy.scouted.inference.hypotheses import Cause, ChangeFlags, explain
from tollgate.policy.scouted.inference.rates import Rates

# Without news, a cause is weighed again after these shares of a run: if its culprit is settled, and if not.
SETTLED, REVIEW, REVIEW_IN_DOUBT = 0.95, 0.2, 0.03
# So many failures of a test are searched one by one. If one of more has no cause, the rest have none either.
FEW_FAILURES = 4
# One break can fail hundreds of tests. Past so many, its further causes are seldom weighed again.
BROAD, REVIEW_IF_BROAD = 4, 0.5
# Failures that nothing explains raise their name's flake rate, up to this.
HIGHEST_RECENT_RATE = 0.3
MOST_FLAKES_A_NAME = 30
UNLIKELY = 2e-5


class Blame:
    def __init__(self, state: StateView, evidence: Evidence, rates: Rates) -> None:
        self._state, self._evidence, self._rates = state, evidence, rates
        self._causes: dict[str, list[Cause]] = {}
        self._recent_rates: dict[str, float] = {}
        self._broad: set[int] = set()
        # As of the last whole update.
        self.by_change: dict[int, list[Cause]] = {}

    @property
    def is_trusted(self) -> bool:
        """While it is mostly wrong it has no say, and the chain is a plain one. It still keeps score."""
        return self._rates.mistakes.value < 0.6

    @property
    def unlikely_in_a_row(self) -> int:
        """So many builds in a row hardly ever flake."""
        rate = max([2 * self._rates.flakes.value, *(2 * rate for rate in self._recent_rates.values())])
        return math.ceil(math.log(UNLIKELY) / math.log(min(max(rate, 0.1), 0.55)))

    def causes(self) -> Iterator[Cause]:
        return (cause for causes in self._causes.values() for cause in causes if self.is_trusted)

    def against(self, id: int) -> list[Cause]:
        return self.by_change.get(id, []) if self.is_trusted else []

    def belief(self, id: int) -> float:
        causes = self.by_change.get(id)
        return 1 - math.prod(1 - cause.chances[id] for cause in causes) if causes else 0.0

    def chance(self, id: int) -> float:
        """That the change fails on the changes ahead that are expected to land."""
        return self.belief(id) if id in self.by_change and self.is_trusted else 0.0

    def flake_rate(self, name: str) -> float:
        return max(self._rates.flake_rate(name), self._recent_rates.get(name, 0.0))

    def proven_flake_rate(self, name: str) -> float:
        """Recent failures count only once the name has failed in a tree that landed."""
        return (
            self.flake_rate(name)
            if is_test(name) and name in self._rates.flaky_names
            else self._rates.landed_flake_rate(name)
        )

    def update(self, table: Table, doomed: Container[int], now: float) -> Iterator[int]:
        """Yields the size of each search, so that the caller can bound the work of one step."""
        failures = self._evidence.failures
        counts = Counter(cause.culprit for cause in self.causes() if cause.culprits[cause.culprit] > SETTLED)
        self._broad = {id for id, count in counts.items() if count >= BROAD}
        self._causes = {name: self._causes.get(name, []) for name in failures}
        self._recent_rates = {name: rate for name, rate in self._recent_rates.items() if name in failures}
        # By change, as its bit: the names that it surely fails. It is likelier to fail others too.
        sure: dict[int, set[str]] = {}
        for cause in self.causes():
            if cause.chances[cause.culprit] > SETTLED:
                sure.setdefault(self._evidence.bit(cause.culprit), set()).add(cause.name)
        standing = None
        for name, causes in self._causes.items():
            news = [failure for failure in failures[name] if failure.flake is None]
            due = [
                cause
                for cause in causes
                if self._is_due(cause, news, abs(now - cause.weighed_at) / table.run)
            ]
            if due or news:
                standing = standing or self._standing(table, doomed)
                guilty = standing.guilty | table.flags(
                    sum(bit for bit, names in sure.items() if names != {name})
                )
                yield from self._review(name, news, due, table, standing._replace(guilty=guilty), now)
        if standing:
            # Builds teach the flake rate only once they land, and in a storm that may be a long time.
            # A build that fails many tests is no flake.
            named = (
                [each for each in failures[name] if len(each.trial.failures) <= 2]
                for name in failures
                if is_test(name)
            )
            flakes = (min(sum(each.flake or 0 for each in few), MOST_FLAKES_A_NAME) for few in named)
            self._rates.unexplained = sum(flakes) / (table.runs + 40)
        self.by_change = {}
        broad = sum(map(self._evidence.bit, self._broad))
        found = itertools.chain.from_iterable(self._causes.values())
        for cause in sorted(found, key=lambda cause: -cause.chances[cause.culprit]):
            if cause.culprits[cause.culprit] < SETTLED and all(
                each.trial.holds & broad for each in cause.failures
            ):
                continue
            # Several tests that point at the same few changes are one piece of news, and not several.
            others = self.by_change.get(cause.culprit, ()) if cause.chances[cause.culprit] < SETTLED else ()
            if not any(_overlap(cause, other) > 0.5 for other in others):
                for id in cause.chances:
                    self.by_change.setdefault(id, []).append(cause)

    def _is_due(self, cause: Cause, news: list[Failure], age: float) -> bool:
        if any(failure.name != cause.name for failure in cause.failures[:FEW_FAILURES]):
            return True
        change = self._state.changes.get(cause.culprit)
        in_doubt = cause.culprits[cause.culprit] < SETTLED
        if change is None or change.state != "queued":
            disproved = change is not None and change.state == "merged" and not cause.needed
            return disproved or (
                age > REVIEW and (in_doubt or 0 < cause.partners.get(cause.partner, 0) < SETTLED)
            )
        others = self.by_change.get(change.id, [])
        if cause not in others[:BROAD]:
            return age > (REVIEW_IF_BROAD if change.id in self._broad else REVIEW)
        if cause.chances[change.id] < 0.999 and news:
            anyone = sum(map(self._evidence.bit, cause.culprits))
            if any(failure.trial.holds & anyone and cause.fits(failure) for failure in news):
                return True
        matters = change is self._state.head or (in_doubt and sum(cause.chances.values()) > 1 - SETTLED)
        return age > (REVIEW_IN_DOUBT if matters else REVIEW)

    def _review(
        self,
        name: str,
        news: list[Failure],
        due: list[Cause],
        table: Table,
        standing: ChangeFlags,
        now: float,
    ) -> Iterator[int]:
        """Fits each due cause again, given the others. Then adds causes for what is still unexplained."""
        failures, causes = self._evidence.failures[name], self._causes[name]
        recent = sum(failure.flake or 0 for failure in failures) - 1
        self._recent_rates[name] = is_test(name) * min(HIGHEST_RECENT_RATE, recent / (table.runs + 10))
        for cause in causes:
            cause.covered.update(self._covered(cause, news if cause.real > 0.5 else []))

        def unexplained(by_above: float = 0.0) -> list[Failure]:
            covered = set[Failure]().union(*(cause.covered for cause in causes if cause.real > by_above))
            return [failure for failure in failures if failure not in covered]

        def search(seed: Failure, among: list[Failure]) -> bool:
            cause = explain(failures, set(among), seed, self.flake_rate(name), table, standing, self._rates)
            if cause:
                # Without a name, a weak guess says nothing of the other failures in its culprit's builds.
                claims = (
                    self._covered(cause, failures) if cause.real > 0.5 or is_test(name) else cause.failures
                )
                cause.weighed_at, cause.covered = now, set(claims)
                causes.append(cause)
            return bool(cause)

        # A weak cause must not keep a failure from a strong one, so it starts afresh.
        causes[:] = [cause for cause in causes if cause not in due or cause.real > 0.5]
        for old in [cause for cause in causes if cause in due]:
            causes.remove(old)
            among = unexplained(by_above=0.5)
            if seeds := [failure for failure in among if failure in old.covered]:
                search(_typical(seeds), among)
                yield len(table.ids)
        tried: set[Failure] = set()
        while seeds := [failure for failure in unexplained() if not (failure.dismissed or failure in tried)]:
            tried.add(seed := _typical(seeds))
            if not search(seed, unexplained()):
                for failure in seeds if is_test(name) and len(seeds) > FEW_FAILURES else [seed]:
                    failure.dismissed = True
            yield len(table.ids)
        for failure in failures:
            failure.flake = 1.0
        for cause in sorted(causes, key=lambda cause: cause.real):
            flake = max(0.0, 1 - cause.real)
            for failure in cause.covered:
                failure.flake = flake
        causes[:] = [cause for cause in causes if not cause.covered.isdisjoint(failures)]

    def _covered(self, cause: Cause, failures: list[Failure]) -> list[Failure]:
        bit = self._evidence.bit
        wanted = bit(cause.culprit) | bit(cause.partner)
        looked_at = wanted | bit(cause.needed)
        return [
            each
            for each in failures
            if wanted and each.trial.holds & looked_at == wanted and cause.fits(each)
        ]

    def _standing(self, table: Table, doomed: Container[int]) -> ChangeFlags:
        landed = table.flags(self._evidence.holds(self._state.root))
        queued, guilty = np.zeros((2, len(table.ids)), bool)
        for column, id in enumerate(table.ids):
            if (change := self._state.changes.get(id)) is None:
                guilty[column] = not landed[column]
            elif change.state == "queued":
                queued[column] = id not in doomed
            else:
                landed[column] = change.state == "merged"
                guilty[column] = change.reason in ("tests", "timeout")
        return ChangeFlags(landed, landed | queued, guilty, self._evidence.related)


def _overlap(one: Cause, other: Cause) -> float:
    return sum(min(chance, other.chances.get(id, 0)) for id, chance in one.chances.items())


def _typical(failures: list[Failure]) -> Failure:
    """The middle one by time, in the shard that has the most."""
    shard = Counter(failure.shard for failure in failures).most_common(1)[0][0]
    there = {failure.seconds: failure for failure in failures if failure.shard == shard}
    return there[statistics.median_low(there)]
