"""Lists what could have caused some alike failures, and what speaks against each.

A hypothesis says which builds have the defect: those that hold a change, those that hold it with a partner
or without another, those on an untested main, or an unknown share of all builds. Its weight is its prior,
times the chance that those builds have stayed silent where they did. The logarithms add up over builds, so
one product weighs every change.
"""

import math
from collections.abc import Container, Iterator, Sequence
from dataclasses import dataclass
from enum import IntEnum
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np

from tollgate.policy.scouted.inference.evidence import Failure
from tollgate.policy.scouted.inference.likelihood import Likelihood, Pattern
from tollgate.policy.scouted.inference.odds import Odds
from tollgate.policy.scouted.inference.table import Flags, Floats, Indexes, Table, beyond
from tollgate.policy.scouted.tuning import Tuning

# Rounding must not count as a gain.
MARGIN = 1e-2
# A logarithm that stays finite, so that differences of it do.
IMPOSSIBLE = -1e9


class Kind(IntEnum):
    ALONE = 0
    # It fails with a change ahead, without one, or until one behind mends it.
    PAIR = 1
    NEED = 2
    MENDED = 3
    MAIN = 4
    UNKNOWN = 5


@dataclass(frozen=True)
class Hypothesis:
    kind: Kind
    culprit: int = 0
    other: int = 0
    # The commit of main, if that is the cause.
    main: str = ""

    def rows(self, table: Table) -> Flags:
        """The builds that have the defect."""
        if not self.culprit:
            return np.array(
                [self.kind == Kind.UNKNOWN or each.build.base == self.main for each in table.observations]
            )
        held = table.holders(self.culprit)
        return held & (table.holders(self.other) == (self.kind == Kind.PAIR)) if self.other else held


class Options(NamedTuple):
    """Hypotheses, with a line of each array for each."""

    kinds: Indexes
    # Columns, or -1. For main, `others` is the number of a failure on it.
    culprits: Indexes
    others: Indexes
    # The line of `Case.gains` that says how well it explains each failure.
    lines: Indexes
    # By item of the case: its build has the defect.
    fires: Floats
    # The logarithms of its weight, and of the part of that which alibis account for.
    weights: Floats
    alibis: Floats
    # If it is true: that the culprit fails where it stands, and that the other change is the right one.
    failing: Floats
    certainty: Floats

    @classmethod
    def of(
        cls,
        kind: Kind,
        culprits: Indexes,
        others: Indexes | int,
        line: int,
        fires: Floats,
        *rest: Floats | float,
    ) -> "Options":
        values = (int(kind), culprits, others, line, *rest)
        arrays: list[Any] = [np.broadcast_to(each, len(culprits)) for each in values]
        arrays.insert(cls._fields.index("fires"), fires)
        return cls._make(arrays)

    @classmethod
    def join(cls, parts: Sequence["Options"]) -> "Options":
        return cls(*map(np.concatenate, zip(*parts, strict=True)))


class Case:
    """Some failures, at most one of each build, and the patterns that their causes might have."""

    def __init__(
        self,
        failures: Sequence[Failure],
        patterns: Sequence[Pattern],
        suspected: Flags,
        priors: Floats,
        share: float,
        table: Table,
        odds: Odds,
        tuning: Tuning,
    ) -> None:
        """`suspected` are the rows that had a cause of these failures at the last weighing.

        `priors` are, by column, the defects that it is expected to have. `share` of defects fail like this.
        """
        self.failures, self.patterns = failures, patterns
        self._table, self._tuning = table, tuning
        failed = np.array([table.rows[each.build] for each in failures])
        likelihoods = [Likelihood(pattern, table, odds, tuning) for pattern in patterns]
        fits = np.array([each.fit(failures) for each in likelihoods])
        self._silences = np.array([each.silence(failed) for each in likelihoods])
        # A slow build is silent once, however many causes it has. So those that are `suspected` to have one
        # are weighed with the failures, as items that count against a set of hypotheses.
        silent = np.flatnonzero(suspected & (self._silences.min(axis=0) < 1))
        self._rows = np.concatenate([failed, silent])
        self.failed = np.arange(len(self._rows)) < len(failed)
        self._holds = table.members(self._rows)
        # Of one pass over them, in the units of `work_per_step`.
        self.work = self._holds.size // tuning.large_case * tuning.work_per_step
        # How much likelier each failure is from each pattern than from a flake, and then from unknown causes.
        # All patterns that could give a failure explain it alike, or one defect would be split by its times.
        alike = np.array(
            [each.could_give(failures, fit) for each, fit in zip(likelihoods, fits, strict=True)]
        )
        ratios = np.where(alike, np.maximum(fits.max(axis=0), 1), fits)
        flake_rate = odds.flake_rate(signature := failures[0].signature)
        is_unsteady = signature.test and flake_rate > tuning.unsteady_above
        ratios = (np.minimum(ratios, 1) if is_unsteady else ratios) / flake_rate
        ratios = np.hstack([1 + ratios / self._silences[:, failed], self._silences[:, silent]])
        logs = np.log([1 + rate * (ratios - 1) for rate in (1, *tuning.unknown_rates)])
        logs = logs.reshape(-1, len(self._rows)).astype(np.float32)
        self.gains, self.losses = logs * self.failed, -logs * ~self.failed
        # A new defect is as likely to have a pattern's time and shard as a flake is.
        self._shares = np.log(share / np.clip(fits.max(axis=1), 1, 1 if is_unsteady else None))
        self._priors = np.where(self._holds[self.failed].any(axis=0), np.log(priors), -np.inf)
        self._logs = np.log(self._silences)
        # An alibi is a build that has run well past the defect's moment.
        self._alibi_logs = self._logs * (self._silences < tuning.alibi)
        self._alibi_logs[:, failed] = 0
        self._silent, self._alibis = np.split(table.totals(np.vstack([self._logs, self._alibi_logs])), 2)

    def flags(self, failures: Container[Failure]) -> Flags:
        """By item: it is one of these."""
        flags = np.zeros(len(self._rows), bool)
        flags[self.failed] = [each in failures for each in self.failures]
        return flags

    def hypothesis(self, options: Options, index: int) -> Hypothesis:
        kind, ids = Kind(options.kinds[index]), self._table.ids
        culprit, other = options.culprits[index], options.others[index]
        if kind == Kind.MAIN:
            return Hypothesis(kind, main=self._table.observations[self._rows[other]].build.base)
        return Hypothesis(kind, ids[culprit] if culprit >= 0 else 0, ids[other] if other >= 0 else 0)

    def simple(self) -> Iterator[Options]:
        """The hypotheses with one change, or none."""
        table, tuning, nobody = self._table, self._tuning, np.array([-1])
        everywhere = np.ones((1, len(self._rows)), np.float32)
        builds = (table.observations[row].build for row in self._rows.tolist())
        untested = {build.base: number for number, build in enumerate(builds) if not build.base_depth}
        mains = {number: Hypothesis(Kind.MAIN, main=base).rows(table) for base, number in untested.items()}
        for line, (silence, alibis, share) in enumerate(
            zip(self._silences, self._alibis, self._shares, strict=True)
        ):
            # What has landed passed where it stood.
            weights = np.where(table.landed, -np.inf, self._priors + share + self._silent[line])
            best = weights + (self.gains[line] + self.losses[line]) @ self._holds
            columns = np.flatnonzero(
                (alibis + self.losses[line] @ self._holds > -tuning.refuted) & (best > -tuning.refuted)
            )
            yield Options.of(
                Kind.ALONE,
                columns,
                -1,
                line,
                self._holds.T[columns],
                weights[columns],
                alibis[columns],
                1.0,
                1.0,
            )
            for number, rows in mains.items():
                alibi = float(np.log(silence) @ rows)
                weight = math.log(tuning.broken_main) + share + alibi
                yield Options.of(
                    Kind.MAIN,
                    nobody,
                    number,
                    line,
                    everywhere * rows[self._rows],
                    weight,
                    float(self._alibi_logs[line] @ rows),
                    0.0,
                    1.0,
                )
            for step, rate in enumerate(tuning.unknown_rates, 1):
                weight = math.log(tuning.unknown) + share + float(np.log1p(rate * (silence - 1)).sum())
                yield Options.of(
                    Kind.UNKNOWN,
                    nobody,
                    -1,
                    line + step * len(self.patterns),
                    everywhere,
                    weight,
                    0.0,
                    0.0,
                    1.0,
                )

    def shortlist(self, line: int, covered: Floats) -> Indexes:
        """Pairs are too many to try, so these are the changes to try them for, given what is `covered`.

        A silent build counts in full against a change only if it holds all that is expected ahead of it.
        """
        table, tuning = self._table, self._tuning
        gains = np.maximum(self.gains[line] - covered, 0)
        # A wider type would have the products copy their matrices.
        gains = (gains * self._novelty(line, gains)).astype(np.float32)
        support = gains @ self._holds
        # Any number of builds may pass a change that needs another, but its own scouts have failed.
        scouted = gains @ self._scouted
        rank_scouted = np.where(
            scouted > 0, scouted + tuning.excusable * np.maximum(self._alibis[line], -tuning.refuted), -np.inf
        )
        in_place = (
            beyond(np.bincount(table.prefixes, self._alibi_logs[line], table.width + 1) * 1.0)
            * table.expected
        )
        rank = np.where(support > 0, support + self._priors + tuning.excusable * self._alibis[line], -np.inf)
        pairs = np.argsort(np.where(table.landed, -np.inf, rank + in_place), kind="stable")[
            -tuning.shortlist :
        ]
        listed = np.unique(
            np.concatenate(
                [
                    pairs,
                    *(
                        np.argsort(each, kind="stable")[-tuning.shortlist // 4 :]
                        for each in (rank, rank_scouted)
                    ),
                ]
            )
        )
        best = support + self._priors + self._shares[line]
        return np.asarray(listed[best[listed] > -tuning.refuted / 2])

    @cached_property
    def _scouted(self) -> Floats:
        """By item and column: its build holds that change beyond its prefix."""
        table = self._table
        return np.asarray(self._holds * (np.arange(table.width) >= table.prefixes[self._rows, None]))

    def _novelty(self, line: int, gains: Floats) -> Floats:
        """A failed build that holds all of other failed builds says little more about who the culprit is."""
        table, failed = self._table, self._rows
        ends = np.minimum(table.prefixes, table.tips)
        cleared = ends[self._alibi_logs[line] < 0].max(initial=0)
        tips = np.sort(table.tips[failed[gains > 1]])
        within = np.searchsorted(tips[tips > cleared], np.minimum(ends + 1, table.tips)[failed])
        return np.asarray((1 + within / 2) ** -2)

    def conditional(self, line: int, listed: Indexes, covered: Floats) -> Iterator[Options]:
        """For each of these columns and each kind, its likeliest other change, with the weight of them all.

        `covered` has a line for each: how well other causes explain each failure.
        """
        table, tuning, each = self._table, self._tuning, np.arange(len(listed))
        holds = self._holds.T[listed]
        gains = np.maximum(self.gains[line] - covered, 0) * holds
        holders = table.holding(listed)
        alibis_with = table.totals(self._logs[line] * holders)
        gains_with = gains @ self._holds
        alibis_without = self._silent[line, listed, None] - alibis_with
        gains_without = gains.sum(axis=1)[:, None] - gains_with
        ahead, behind = self._nearness(listed)
        # A change that has landed passed, so it can only have lacked another that has.
        may_lack = ~table.landed[listed, None] | table.landed
        for kind, prior, alibis, gained, failing in (
            (
                Kind.PAIR,
                tuning.pair * ahead * ~table.landed[listed, None],
                alibis_with,
                gains_with,
                table.expected,
            ),
            (Kind.NEED, tuning.need * ahead * may_lack, alibis_without, gains_without, ~table.expected),
            (
                Kind.MENDED,
                tuning.mended * behind * may_lack,
                alibis_without,
                gains_without,
                np.ones(table.width),
            ),
        ):
            scores = np.where((gained > MARGIN) & (prior > 0), alibis + gained, IMPOSSIBLE)
            shares = np.exp(scores - scores.max(axis=1)[:, None]) * prior + np.finfo(float).tiny
            others, total = shares.argmax(axis=1), shares.sum(axis=1)
            alibi, certainty = alibis[each, others], shares[each, others] / total
            with np.errstate(divide="ignore"):
                weights = (
                    self._priors[listed]
                    + self._shares[line]
                    + np.log(prior[each, others] / certainty)
                    + alibi
                )
            has_other = self._holds.T[others]
            fires = holds * (has_other if kind == Kind.PAIR else 1 - has_other)
            yield Options.of(
                kind,
                listed,
                others,
                line,
                fires,
                weights,
                (holders * (table.holding(others) == (kind == Kind.PAIR))) @ self._alibi_logs[line],
                shares @ failing / total,
                certainty,
            )

    def _nearness(self, listed: Indexes) -> tuple[Floats, Floats]:
        """A partner or a need is a recent change ahead, most likely in the same project. A fix is behind."""
        table, tuning = self._table, self._tuning
        nearness = np.exp(
            -np.abs(table.approved_at - table.approved_at[listed, None]) / tuning.partner_horizon
        )
        order = np.arange(table.width) - listed[:, None]
        ahead, behind = (
            part / (part.sum(axis=1)[:, None] + 1)
            for part in (nearness * (order < 0), nearness * (order > 0))
        )
        ahead *= 1 - tuning.same_project
        for line, column in enumerate(listed.tolist()):
            near, shares = table.relatives(column)
            ahead[line, near] += tuning.same_project * shares * nearness[line, near]
        return ahead, behind
