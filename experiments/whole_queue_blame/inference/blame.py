"""Stage 2, infer: explains each failure, and so gives each change its chance of failing where it stands."""

import math
from collections import Counter
from collections.abc import Generator, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property, reduce
from itertools import compress
from operator import and_

import numpy as np

from experiments.whole_queue_blame.inference.evidence import Failure, Signature
from experiments.whole_queue_blame.inference.findings import Finding, Solver
from experiments.whole_queue_blame.inference.hypotheses import Case, Kind
from experiments.whole_queue_blame.inference.likelihood import Likelihood, Pattern
from experiments.whole_queue_blame.inference.odds import Odds
from experiments.whole_queue_blame.inference.table import Flags, Floats, Table
from experiments.whole_queue_blame.tuning import Tuning

# Failures that are weighed together: their signature, and their shard if that tells causes apart.
Group = tuple[Signature, int | None]


@dataclass(frozen=True, eq=False)
class Cause:
    """One culprit, perhaps not yet told from a few others, with a finding for each test that it fails."""

    findings: list[Finding]

    @property
    def lead(self) -> Finding:
        return self.findings[0]


@dataclass(frozen=True)
class Beliefs:
    findings: Mapping[Group, Sequence[Finding]] = field(default_factory=dict)
    # The failures that have been weighed, and are put down to no change.
    flakes: frozenset[Failure] = frozenset()
    weighed_at: Mapping[Group, float] = field(default_factory=dict)

    def all_findings(self) -> Iterator[Finding]:
        return (finding for findings in self.findings.values() for finding in findings)

    @cached_property
    def causes(self) -> list[Cause]:
        """Tests that point at the same few changes are one piece of news, and not several."""
        causes: list[Cause] = []
        by_change: dict[int, list[Cause]] = {}
        for finding in sorted(self.all_findings(), key=lambda each: -max(each.chances.values(), default=0)):
            near = by_change.get(finding.culprit, ())
            if same := next((cause for cause in near if _overlap(cause.lead, finding) > 0.5), None):
                same.findings.append(finding)
            else:
                causes.append(Cause([finding]))
                for id in finding.chances:
                    by_change.setdefault(id, []).append(causes[-1])
        return causes

    @cached_property
    def against(self) -> Mapping[int, Sequence[Cause]]:
        against: dict[int, list[Cause]] = {}
        for cause in self.causes:
            for id in cause.lead.chances:
                against.setdefault(id, []).append(cause)
        return against

    def chance(self, id: int) -> float:
        """That the change fails on the changes ahead that are expected to land."""
        causes = self.against.get(id)
        return 1 - math.prod(1 - cause.lead.chances[id] for cause in causes) if causes else 0.0


def _overlap(one: Finding, other: Finding) -> float:
    shared = sum(min(chance, one.culprits.get(id, 0)) for id, chance in other.culprits.items())
    return shared / other.real


@dataclass
class Inference:
    table: Table
    odds: Odds
    before: Beliefs
    tuning: Tuning

    def run(self) -> Generator[int, None, Beliefs]:
        """Yields the size of each case, so that the caller can bound the work of one step."""
        findings: dict[Group, Sequence[Finding]] = {}
        flakes: set[Failure] = set()
        weighed_at: dict[Group, float] = {}
        table, tuning = self.table, self.tuning
        for group, failures in self._groups().items():
            known = [
                each for each in self.before.findings.get(group, ()) if not each.failures.isdisjoint(failures)
            ]
            if news := failures.difference(self.before.flakes, *(each.failures for each in known)):
                known = [self._extended(each, news) for each in known]
                news = news.difference(*(each.failures for each in known))
            weighed_at[group] = self.before.weighed_at.get(group, -math.inf)
            rest = min(len(failures) * tuning.rest_per_failure, tuning.review_in_doubt) * table.run
            is_rested = abs(table.now - weighed_at[group]) >= rest
            if is_rested and (news or any(self._is_due(each, failures) for each in known)):
                known = yield from self._solve(failures, known)
                yield table.width * (1 + len(known))
                weighed_at[group], news = table.now, set()
            findings[group] = known
            flakes |= failures.difference(news, *(each.failures for each in known if each.real > 0.5))
        return Beliefs(findings, frozenset(flakes), weighed_at)

    def _groups(self) -> dict[Group, set[Failure]]:
        """One defect fails a build once: under one name, or else in one shard."""
        groups: dict[Group, dict[int, Failure]] = {}
        for signature, failures in self.table.failures.items():
            by_shard = signature.kind in ("unnamed", "hang") and not self.odds.moves
            for failure in failures:
                groups.setdefault((signature, failure.shard if by_shard else None), {}).setdefault(
                    failure.build, failure
                )
        return {group: set(failures.values()) for group, failures in groups.items()}

    def _extended(self, finding: Finding, news: set[Failure]) -> Finding:
        """A finding that is beyond doubt takes the new failures that it predicts, with no new weighing."""
        table, tuning = self.table, self.tuning
        if finding.chances.get(finding.culprit, finding.blame) < tuning.sure and not self._has_ended(finding):
            return finding
        rows = finding.likeliest.rows(table)
        if inside := [each for each in news if rows[table.rows[each.build]]]:
            likelihood = Likelihood(finding.pattern, table, self.odds, tuning)
            more = set(compress(inside, likelihood.could_give(inside, likelihood.fit(inside))))
            return replace(finding, failures=finding.failures | more)
        return finding

    def _has_ended(self, finding: Finding) -> bool:
        column = self.table.columns.of(finding.culprit)
        return finding.blame >= self.tuning.settled and not (column is not None and self.table.queued[column])

    def _is_due(self, finding: Finding, failures: set[Failure]) -> bool:
        tuning, table = self.tuning, self.table
        age = abs(table.now - finding.weighed_at) / table.run
        if self._has_ended(finding):
            # A change that has landed passed, so it can only have needed another that has.
            kind, landed = finding.likeliest.kind, table.landed
            column, other = map(table.columns.of, (finding.culprit, finding.likeliest.other))
            return (
                column is not None
                and landed[column]
                and (kind < Kind.NEED or other is None or not landed[other])
            )
        if age > (tuning.review if finding.blame >= tuning.settled else tuning.review_in_doubt):
            return True
        return self._alibis(finding, failures) > finding.alibis

    def _alibis(self, finding: Finding, failures: set[Failure]) -> tuple[int, ...]:
        """What calls for weighing it again: a partner that is out, a pass, or builds that ran past it."""
        table, pattern, tuning = self.table, finding.pattern, self.tuning
        other = table.columns.of(finding.likeliest.other)
        past = table.reach[:, pattern.shard] > tuning.past_moment * pattern.seconds / table.run
        past[[table.rows[each.build] for each in failures]] = False
        if finding.blame >= tuning.settled:
            suspects = [finding.likeliest.rows(table)]
        else:
            suspects = [
                table.holders(id)
                for id, blame in finding.culprits.items()
                if blame * tuning.probes_per_cause > 1
            ]
        # Each further one says less.
        count = sum(int(np.count_nonzero(rows & past)).bit_length() for rows in suspects)
        passed = past & np.isinf(table.reach[:, pattern.shard])
        count += sum(bool((rows & passed).any()) for rows in suspects)
        return other is not None and not table.expected[other], count

    def _solve(self, present: set[Failure], known: Sequence[Finding]) -> Generator[int, None, list[Finding]]:
        table, tuning, failures = self.table, self.tuning, sorted(present)
        dismissed = self.before.flakes.difference(*(each.failures for each in known))
        undecided = np.array([each not in dismissed for each in failures])
        patterns, before = self._patterns(failures, undecided, known)
        suspected = np.zeros(len(table.holds), bool)
        for finding in known:
            suspected |= finding.likeliest.rows(table) & (finding.real > 0.5)
        case = Case(failures, patterns, suspected, table, self.odds, tuning)
        yield case.work
        found = yield from Solver(case, table, tuning).solve(before, present - dismissed)
        return [
            replace(each, alibis=self._alibis(each, present), certainty=self._certainty(each))
            for each in found
        ]

    def _certainty(self, finding: Finding) -> float:
        """A partner is certain only once passes of the culprit have held all else that its failures share."""
        table, pair = self.table, finding.likeliest
        if pair.kind != Kind.PAIR:
            return finding.certainty
        failed = [table.rows[each.build] for each in finding.failures]
        # A job may skip the tests of a landed change, so a pass on a newer base clears nobody.
        newest = max(table.observations[row].build.base_depth for row in failed)
        left = reduce(and_, (table.holds[row] for row in failed))
        for row in np.flatnonzero(table.holders(pair.culprit)).tolist():
            build = table.observations[row].build
            if build.state == "passed" and not build.only and build.base_depth <= newest:
                left &= ~table.holds[row]
        is_shown = left == table.columns.bits([pair.other])
        return finding.certainty if is_shown else min(finding.certainty, self.tuning.settled)

    def _patterns(
        self, failures: list[Failure], undecided: Flags, known: Sequence[Finding]
    ) -> tuple[list[Pattern], list[tuple[int, Finding]]]:
        """A few that between them fit these failures, and for each known finding the one that fits it."""
        patterns, fits, left = list[Pattern](), list[Floats](), undecided.copy()
        while left.any() and len(patterns) < self.tuning.most_patterns:
            pattern, typical = self._typical(
                [each for each, flag in zip(failures, left.tolist(), strict=True) if flag]
            )
            patterns.append(pattern)
            fits.append(Likelihood(pattern, self.table, self.odds, self.tuning).fit(failures))
            left &= fits[-1] < fits[-1][failures.index(typical)] * self.tuning.alike
        logs = np.log(fits)
        return patterns, [
            (int((logs @ [f in each.failures for f in failures]).argmax()), each) for each in known
        ]

    def _typical(self, failures: list[Failure]) -> tuple[Pattern, Failure]:
        """The middle one by time, in the shard that has the most."""
        table = self.table
        shard = Counter(each.shard for each in failures).most_common(1)[0][0]
        there = sorted((each.seconds, each) for each in failures if each.shard == shard)
        seconds, failure = there[(len(there) - 1) // 2]
        # One test may also flake in one shard and break in another, so a few such builds don't count.
        builds = [table.observations[table.rows[each.build]] for each in failures]
        whole = [each for each in builds if not (each.build.only or each.build.fail_fast)] or builds
        stops = (count for each in whole for by, count in each.stopped if by.signature == failure.signature)
        everywhere = sum(count > 1 for count in stops) > self.tuning.everywhere_above * len(whole)
        return Pattern(failure.signature, seconds, shard, everywhere), failure
