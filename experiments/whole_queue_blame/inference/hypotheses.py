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

from experiments.whole_queue_blame.inference.evidence import Failure
from experiments.whole_queue_blame.inference.likelihood import Likelihood, Pattern
from experiments.whole_queue_blame.inference.odds import Odds
from experiments.whole_queue_blame.inference.table import Flags, Floats, Indexes, Table
from experiments.whole_queue_blame.tuning import Tuning

# Rounding must not count as a gain.
MARGIN = 1e-2
# A logarithm that stays finite, so that differences of it do.
IMPOSSIBLE = -1e9


class Kind(IntEnum):
    ALONE = 0
    # It fails where it stands, with some change ahead.
    IN_PLACE = 1
    # It fails with one given change ahead, without one, or until one behind mends it.
    PAIR = 2
    NEED = 3
    MENDED = 4
    MAIN = 5
    UNKNOWN = 6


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
            return table.built_on(self.main) if self.kind == Kind.MAIN else np.ones(len(table.holds), bool)
        held = table.holders(self.culprit)
        if self.kind == Kind.IN_PLACE:
            return np.asarray(held & (table.prefixes > (table.columns.of(self.culprit) or 0)))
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
        table: Table,
        odds: Odds,
        tuning: Tuning,
    ) -> None:
        """`suspected` are the rows that had a cause of these failures at the last weighing."""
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
        # How much likelier each failure is from each pattern than from a flake, then from an unknown one.
        # All patterns that could give a failure explain it alike, or one defect would be split by its times.
        alike = np.array(
            [each.could_give(failures, fit) for each, fit in zip(likelihoods, fits, strict=True)]
        )
        ratios = np.where(alike, np.maximum(fits.max(axis=0), 1), fits)
        flake_rate = odds.flake_rate(signature := failures[0].signature)
        is_unsteady = signature.test and flake_rate > tuning.unsteady_above
        ratios = (np.minimum(ratios, 1) if is_unsteady else ratios) / flake_rate
        ratios = np.hstack([1 + ratios / self._silences[:, failed], self._silences[:, silent]])
        logs = np.log([1 + rate * (ratios - 1) for rate in (1, tuning.unknown_rate)])
        logs = logs.reshape(-1, len(self._rows)).astype(np.float32)
        self.gains, self.losses = logs * self.failed, -logs * ~self.failed
        # A new defect is as likely to have a pattern's time and shard as a flake is.
        fitting = np.clip(fits.max(axis=1), 1, 1 if is_unsteady else None)
        self._shares = np.log(odds.share_of_defects(signature) / fitting)
        defects = math.log(odds.breaks * tuning.defects_per_break)
        self._priors = np.where(self._holds[self.failed].any(axis=0), defects, -np.inf)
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
        builds = (table.observations[row].build for row in self._rows.tolist())
        untested = {build.base: number for number, build in enumerate(builds) if not build.base_depth}
        mains = {number: table.built_on(base) for base, number in untested.items()}
        for line, (alibis, share) in enumerate(zip(self._alibis, self._shares, strict=True)):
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
            yield self._in_place(line)
            for number, rows in mains.items():
                alibi = float(self._logs[line] @ rows)
                weight = math.log(tuning.broken_main) + share + alibi
                yield Options.of(
                    Kind.MAIN,
                    nobody,
                    number,
                    line,
                    rows[None, self._rows].astype(np.float32),
                    weight,
                    float(self._alibi_logs[line] @ rows),
                    0.0,
                    1.0,
                )
            yield self._unknown(line)

    def _unknown(self, line: int) -> Options:
        """What fails only a share of builds: of all, or of those since some change brought it."""
        tuning, at = self._tuning, line + len(self.patterns)
        silent = np.log1p(tuning.unknown_rate * (self._silences[line] - 1))
        fires: list[Floats] = [np.ones(len(self._rows), np.float32)]
        weights = [math.log(tuning.unknown) + silent.sum()]
        if len(self.failures) > tuning.rare_until:
            since = self._priors + math.log(tuning.unsteady) + self._table.totals(silent[None])[0]
            column = (since + (self.gains[at] + self.losses[at]) @ self._holds).argmax()
            fires.append(self._holds[:, column])
            weights.append(since[column])
        nobody, weighed = np.full(len(fires), -1), np.array(weights) + self._shares[line]
        return Options.of(Kind.UNKNOWN, nobody, -1, at, np.array(fires), weighed, 0.0, 0.0, 1.0)

    def _in_place(self, line: int) -> Options:
        """Few changes are tried with partners. Without these, one of them would get the blame of all."""
        table, tuning = self._table, self._tuning
        silent, alibis = (table.prefix_totals(logs[line]) for logs in (self._logs, self._alibi_logs))
        fires = self._holds * (np.arange(table.width) < table.prefixes[self._rows, None])
        weights = self._priors + self._shares[line] + math.log(tuning.in_place) + silent
        is_tried = (alibis + self.losses[line] @ fires > -tuning.refuted) & fires[self.failed].any(axis=0)
        columns = np.flatnonzero(is_tried & table.expected & ~table.landed)
        return Options.of(
            Kind.IN_PLACE, columns, -1, line, fires.T[columns], weights[columns], alibis[columns], 1.0, 1.0
        )

    def shortlist(self, line: int, covered: Floats) -> Indexes:
        """Pairs are too many to try, so these are the changes to try them for, given what is `covered`.

        A silent build counts in full against a change only if it holds all that is expected ahead of it.
        """
        table, tuning = self._table, self._tuning
        gains = np.maximum(self.gains[line] - covered, 0)
        support, scouted = gains @ self._holds, gains @ self._scouted
        prior, excused = self._priors + self._shares[line], tuning.excusable * self._alibis[line]
        rank = np.where(support > 0, support + prior + excused, -np.inf)
        in_place = np.where(table.landed, -np.inf, rank + table.prefix_totals(self._alibi_logs[line]))
        # Any number of builds may pass a change that needs another, but its own scouts have failed.
        needy = np.where(
            scouted > 0, scouted + prior + np.maximum(excused, -tuning.excusable * tuning.refuted), -np.inf
        )
        counts = tuning.shortlist, tuning.shortlist // 4, tuning.shortlist // 4
        best = (
            np.argsort(each, kind="stable")[-n:]
            for each, n in zip((in_place, rank, needy), counts, strict=True)
        )
        listed = np.unique(np.concatenate(list(best)))
        return np.asarray(listed[(support + prior)[listed] > -tuning.refuted / 2])

    @cached_property
    def _scouted(self) -> Floats:
        """By item and column: its build holds that change beyond its prefix."""
        table = self._table
        return np.asarray(self._holds * (np.arange(table.width) >= table.prefixes[self._rows, None]))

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
