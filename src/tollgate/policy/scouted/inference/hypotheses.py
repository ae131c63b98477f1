"""Finds the likeliest cause of some failures of one name, by Bayes' rule over the recent builds.

A hypothesis says which builds have the defect: those that hold a change, those that hold it with a partner,
or those that hold it without a change that it needs. Each such build gives a likelihood ratio against "it
was a flake": large if it failed so, and small if it ran on in silence. The logs add up, so one matrix
product scores every change.
"""

import math
from collections.abc import Callable, Container
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from tollgate.policy.scouted.inference.evidence import (
    NAMELESS,
    SILENCE,
    Failure,
    Flags,
    Floats,
    Indexes,
    Table,
    is_test,
)
from tollgate.policy.scouted.inference.likelihood import Likelihood
from tollgate.policy.scouted.inference.rates import Rates

# That a change which fails breaks a given test, and that one which was failed broke it too.
ONE_NAME, AGAIN = 0.01, 0.15
# Beside a change that fails alone: one that fails only with a partner, and one that needs another.
PAIR, NEED = 0.2, 0.08
# That a test begins to fail now and then for everyone, and in how many builds it then does.
ONSET, UNSTEADY_RATES = 3e-5, (0.08, 0.5)
# Bounds on the work of one search.
NEAR_ROWS, FAR_ROWS, FAR_SCOUTS, MOST_PAIRED, PAIRED_MANNERS = 150, 80, 700, 12, 3
NEGLIGIBLE = 0.002


@dataclass(eq=False)
class Cause:
    name: str
    # By change id: that it is the culprit, and that it is and so will fail where it stands.
    culprits: dict[int, float] = field(default_factory=dict)
    chances: dict[int, float] = field(default_factory=dict)
    # The likeliest culprit, and its likeliest partner or need if it probably has one.
    culprit: int = 0
    partner: int = 0
    needed: int = 0
    # By change id: that it is that culprit's partner.
    partners: dict[int, float] = field(default_factory=dict)
    # None if it may be in any.
    shard: int | None = None
    # It explains no failure before this, in seconds.
    soonest: float = 0.0
    # That it shows at any time, and in any shard.
    shuffled: float = 0.0
    moving: float = 0.0
    # The failures that it was fitted to, and all that it explains.
    failures: list[Failure] = field(default_factory=list)
    covered: set[Failure] = field(default_factory=set)
    weighed_at: float = 0.0

    @property
    def real(self) -> float:
        return sum(self.culprits.values())

    def fits(self, failure: Failure) -> bool:
        """Whether it could show so, in a build that has it."""
        anywhere = self.shard is None or is_test(self.name)
        return failure.seconds >= self.soonest and (anywhere or failure.shard == self.shard)


class ChangeFlags(NamedTuple):
    """What is known of the changes, by column."""

    landed: Flags
    # It has landed, or may.
    expected: Flags
    # It was failed for its tests.
    guilty: Flags
    # For a change's id, the columns of the changes to its projects.
    related: Callable[[int], list[int]]


class _Scores(NamedTuple):
    """Log weights: `alone` by manner and change, the others by `manners`, `paired` and other change."""

    alone: Floats
    pairs: Floats
    needs: Floats
    manners: Indexes
    paired: Indexes


def explain(
    failures: list[Failure],
    unexplained: Container[Failure],
    seed: Failure,
    flake_rate: float,
    table: Table,
    standing: ChangeFlags,
    rates: Rates,
) -> Cause | None:
    """Searches at the time and shard of `seed`. None if flakes are by far the likeliest."""
    manners = Likelihood(seed, rates, table.run)
    # Short silences are left out, so failures as early must be too: else "at any time" would win unopposed.
    timely = [each for each in failures if each in unexplained and each.seconds >= manners.earliest]
    rows = _telling_rows(table, [table.rows[each.trial] for each in timely], seed, manners)
    places = dict(zip(rows.tolist(), range(len(rows)), strict=True))
    failures = [each for each in failures if table.rows[each.trial] in places]
    failed = np.array([places[table.rows[each.trial]] for each in failures])
    is_open = np.array([each in unexplained for each in failures])
    ratios = manners.ratios(table.reach[rows], failures, failed, is_open, flake_rate)
    failures, failed = [each for each in failures if each in unexplained], failed[is_open]

    # What landed before all these builds, or came after all the failures, is no culprit and no partner.
    settled = (table.held_by_all(rows) & standing.landed) | ~table.held_by_any(rows)
    columns = slice(int(settled.argmin()) if len(settled) else 0, int(table.tips[rows[failed]].max()))
    holds = table.holds(rows)[:, columns].astype(np.float32)
    seed_row = places[table.rows[seed.trial]]
    if not holds[seed_row].any():
        return None
    share = {NAMELESS: rates.nameless, SILENCE: 3 * ONE_NAME}.get(seed.name, ONE_NAME)
    prior = rates.break_rate * share + standing.guilty[columns] * max(AGAIN, share / 2)
    log_prior = np.where(holds[failed].any(axis=0), np.log(prior), -np.inf).astype(np.float32)
    evidence = np.log(ratios).astype(np.float32)
    # What has landed passed where it stood, so it can only have lacked a change that it needs.
    unlanded = np.where(standing.landed[columns], -np.inf, 0).astype(np.float32)
    priors = log_prior + manners.log_prior[:, None]

    paired, tried = _shortlist(evidence, holds, seed_row, priors)
    others = _prior_of_the_other(paired, table.ids[columns], columns.start, standing)
    pairs, needs = _with_and_without(evidence[tried], holds, paired, failed)
    base = priors[np.ix_(tried, paired)][:, :, None] + others
    since = table.started[rows] >= table.started[rows[failed]].min()

    def nobody(own: list[int]) -> float:
        if is_test(seed.name):
            return _nobody(ratios, since, manners.log_prior, flake_rate, ONSET + flake_rate**2)
        # Many causes share this name. Flakes would beat each of them by explaining the others' failures too.
        rivals = ratios.copy()
        rivals[:, np.setdiff1d(failed, failed[own])] = 1
        return _nobody(rivals, since, manners.log_prior, flake_rate, ONSET)

    scores = _Scores(
        evidence @ holds + priors + unlanded,
        pairs + base + unlanded[paired, None] + math.log(PAIR),
        needs + base + math.log(NEED),
        tried,
        paired,
    )
    return _cause(
        scores,
        nobody,
        manners,
        seed,
        failures,
        holds[failed] > 0,
        table.ids[columns],
        standing.expected[columns],
    )


def _telling_rows(table: Table, failed: list[int], seed: Failure, manners: Likelihood) -> Indexes:
    """The builds that ran long enough to fail so: all that are near the failures, and some of the rest."""
    reach = table.reach.max(axis=1) if manners.may_move else table.reach[:, seed.shard]
    long = reach >= manners.earliest
    long[failed] = True
    chosen = [np.flatnonzero(long & table.is_probe), np.array([table.rows[seed.trial]])]
    # Scouts that were sent together tell their members apart. So do neighbours in the chain.
    # Nameless causes are many, and only scouts from all over the queue tell them apart.
    far_scouts = FAR_ROWS * 2 if is_test(seed.name) else FAR_SCOUTS
    kinds = (table.is_scout, table.started, far_scouts), (~table.is_scout, table.tips, FAR_ROWS)
    for kind, place, most_far in kinds:
        rows, own = np.flatnonzero(long & kind), np.sort(place[failed][kind[failed]])
        centres = [place[table.rows[seed.trial]], *own[: len(own) // 8 + 1][-1:]]
        distance = np.abs(place[rows, None] - centres).min(axis=1)
        near, far = np.split(rows[np.argsort(distance, kind="stable")], [NEAR_ROWS])
        chosen += [near, far[:: len(far) // most_far + 1]]
    return np.unique(np.concatenate(chosen))


def _shortlist(evidence: Floats, holds: Floats, seed: int, priors: Floats) -> tuple[Indexes, Indexes]:
    """Pairs are too many to try, so these are the changes and manners to try them for.

    A silent build counts against a change here only if no partner, or no need, could excuse it: if it lacks
    nothing of the seed ahead of that change, or does not differ from it there at all.
    """
    members = np.flatnonzero(holds[seed])
    support = (np.maximum(evidence, 0) @ holds + priors)[:, members]
    changes, best = [], np.full(len(evidence), -np.inf)
    for unlike in (holds < holds[seed], holds != holds[seed]):
        first = np.where(unlike.any(axis=1), unlike.argmax(axis=1), holds.shape[1])
        order = np.argsort(first)
        against = np.cumsum(np.minimum(evidence, 0)[:, order[::-1]], axis=1)[:, ::-1]
        scores = support + against[:, np.searchsorted(first[order], members, side="right")]
        changes.append(members[np.argsort(scores.max(axis=0), kind="stable")[-MOST_PAIRED:]])
        best = np.maximum(best, scores.max(axis=1))
    return np.union1d(changes[0], changes[1]), np.argsort(best)[-PAIRED_MANNERS:]


def _prior_of_the_other(paired: Indexes, ids: list[int], start: int, standing: ChangeFlags) -> Floats:
    """A partner or a need is ahead, and as likely to share a project with the culprit as not."""
    prior = np.zeros((len(paired), len(ids)), np.float32)
    for row, column in zip(prior, paired.tolist(), strict=True):
        row[:column] = 0.5 / max(column, 1)
        if near := [other - start for other in standing.related(ids[column]) if 0 <= other - start < column]:
            row[near] += 0.5 / len(near)
    with np.errstate(divide="ignore"):
        return np.log(prior)


def _with_and_without(
    evidence: Floats, holds: Floats, paired: Indexes, failed: Indexes
) -> tuple[Floats, Floats]:
    """The evidence of the builds that hold each of `paired` with each other change, and without it."""
    weighted = evidence[:, None, :] * holds[:, paired].T
    together = (weighted.reshape(-1, len(holds)) @ holds).reshape(len(evidence), len(paired), -1)
    without = weighted.sum(axis=2, keepdims=True) - together
    # A hypothesis that is in no failed build explains nothing.
    in_failures = holds[failed][:, paired].T
    both = in_failures @ holds[failed]
    return np.where(both > 0, together, -np.inf), np.where(
        both < in_failures.sum(axis=1)[:, None], without, -np.inf
    )


def _nobody(ratios: Floats, since: Flags, log_prior: Floats, flake_rate: float, onset: float) -> float:
    """The log weight of: these are flakes, or the test has begun to fail now and then for everyone."""
    scores = [np.zeros(1), np.log1p(flake_rate * (ratios - 1)).sum(axis=1) + log_prior]
    for rate in UNSTEADY_RATES:
        scores.append(np.log1p(rate * (ratios[:, since] - 1)).sum(axis=1) + log_prior + math.log(onset))
    return float(np.logaddexp.reduce(np.concatenate(scores)))


def _cause(
    scores: _Scores,
    nobody: Callable[[list[int]], float],
    manners: Likelihood,
    seed: Failure,
    failures: list[Failure],
    in_failures: Flags,
    ids: list[int],
    expected: Flags,
) -> Cause | None:
    paired, top = scores.paired, np.float32(max(each.max() for each in scores[:3]))
    if np.isinf(top):
        return None
    alone, pairs, needs = (np.exp(np.maximum(each - top, -60)) for each in scores[:3])
    by_manner = alone.copy()
    by_manner[np.ix_(scores.manners, paired)] += (pairs + needs).sum(axis=2)
    alone, pairs, needs, weights = (each.sum(axis=0) for each in (alone, pairs, needs, by_manner))
    best = int(weights.argmax())
    cause = Cause(seed.name, culprit=ids[best])
    cause.shuffled, cause.moving, cause.soonest = manners.summary(by_manner[:, best])
    cause.shard = None if cause.moving > 0.5 else seed.shard
    has_it = in_failures[:, best]
    for with_it, without_it in zip(pairs[paired == best], needs[paired == best], strict=True):
        shares = with_it / weights[best]
        cause.partners = {ids[n]: float(shares[n]) for n in np.flatnonzero(shares >= NEGLIGIBLE / 10)}
        if with_it.sum() > max(alone[best], without_it.sum()):
            cause.partner, has_it = ids[with_it.argmax()], has_it & in_failures[:, with_it.argmax()]
        elif without_it.sum() > alone[best]:
            cause.needed, has_it = ids[without_it.argmax()], has_it & ~in_failures[:, without_it.argmax()]
    own = [n for n, failure in enumerate(failures) if has_it[n] and cause.fits(failure)]
    # The culprits of other failures are no rivals: each cause gets a search of its own.
    weights *= in_failures[own].any(axis=0)
    total = float(weights.sum()) + math.exp(min(nobody(own) - float(top), 60))
    if not own or weights[best] < NEGLIGIBLE * total:
        return None
    alone[paired] += pairs @ expected + needs @ ~expected
    for n in np.flatnonzero(weights >= NEGLIGIBLE / 4 * total):
        cause.culprits[ids[n]], cause.chances[ids[n]] = float(weights[n]) / total, float(alone[n]) / total
    cause.failures = [failures[n] for n in own]
    return cause
