"""What each queued change may still hide, going by how far builds really got, and with whom."""

import itertools
from typing import NamedTuple

import numpy as np
from tollgate.core.state_view import StateView

from experiments.whole_queue_blame.inference.blame import Beliefs
from experiments.whole_queue_blame.inference.findings import Finding
from experiments.whole_queue_blame.inference.odds import TIMES, Odds
from experiments.whole_queue_blame.inference.table import Flags, Floats, Indexes, Table
from experiments.whole_queue_blame.tuning import Tuning


class Coverage(NamedTuple):
    """By position in the queue."""

    # The share of changes that fail their tests.
    breaks: float
    # That it will drop out for a reason that has not shown yet.
    risks: Floats
    # The defects that it is expected to hide, and of those the ones that will stop a given shard.
    defects: Floats
    masks: Floats
    # Also by shard: the builds so far and under way will not have tested it, or not where it stands.
    untested: Flags
    unplaced: Flags
    # It is among neighbours of which several break one test, so pools can't tell who else does.
    crowded: Flags
    # The logarithm of the weight of all changes ahead as its partners. Recent ones weigh most.
    partners: Floats
    # In runs since its approval.
    waits: Floats

    def is_in_place(self, depth: int, position: int, tuning: Tuning) -> bool:
        """Whether a build on the chain up to `depth` tests the change in `position` where it stands."""
        if position - depth <= tuning.largest_batch:
            return True
        return bool(1 - np.exp(self.partners[depth] - self.partners[position]) <= tuning.untried_above)


def cover(
    table: Table, beliefs: Beliefs, odds: Odds, state: StateView, shards: int, tuning: Tuning
) -> Coverage:
    columns = np.array([table.columns.of(id) for id in state.queue], np.intp)
    partners, waits = _partners(table, tuning)[columns], -table.approved_at[columns]
    if not table.rows:
        risks, unknown = np.full(len(columns), odds.breaks), np.ones((len(columns), shards), bool)
        return Coverage(
            odds.breaks, risks, risks, risks / shards, unknown, unknown, ~unknown[:, 0], partners, waits
        )
    blind, crowded = _crowds(table, beliefs, tuning)
    reach = np.where(blind, 0, table.reach)
    now = _unseen(reach, odds.unseen, odds)
    in_the_end = _unseen(_ends(table, beliefs, odds, tuning), odds.unseen, odds)
    lacking, untried = _lacking(table, tuning)

    hidden = _least(table, now).mean(axis=0)
    found = sum(map(beliefs.chance, beliefs.against.keys() & set(state.queue)))
    breaks = odds.breaks_with(found, float((1 - hidden[columns]).sum()))
    pairs = tuning.hidden_pairs * _least(table, now, untried).mean(axis=0)
    risks = breaks * (hidden + pairs)[columns]
    masks = np.minimum(
        _least(table, _unseen(reach, odds.unseen_masks, odds)).mean(axis=0), odds.unseen_masks[0]
    )
    masks = breaks * (tuning.defects_per_break * masks + odds.unseen_masks[0] * pairs) * table.queued

    promised = np.where(table.is_scout & ~blind.T, in_the_end, now)
    untested = _least(table, promised).T[columns] > tuning.unseen_above
    # A scout can't hold the rest of its own batch.
    unplaced = (
        _least(table, in_the_end, untried * (lacking > tuning.largest_batch)).T[columns]
        > tuning.untried_above
    )
    # While main itself stops a shard, it is no use to send that again.
    for finding in beliefs.all_findings():
        if finding.likeliest.main == state.main and (stopped := _stopped_shards(finding, table, odds)):
            untested[:, stopped] &= untested.all(axis=1, keepdims=True)
            unplaced[:, stopped] = False
    return Coverage(
        breaks,
        risks + odds.withdrawal(waits),
        risks * tuning.defects_per_break,
        masks[columns],
        untested,
        unplaced,
        crowded[columns],
        partners,
        waits,
    )


def _unseen(reach: Floats, curve: Floats, odds: Odds) -> Floats:
    """By shard and row."""
    unseen = np.interp(reach.T, TIMES, curve)
    # If a test may be in any shard, only a whole build clears anything.
    return np.broadcast_to(unseen.mean(axis=0), unseen.shape) if odds.moves else unseen


def _least(table: Table, unseen: Floats, untried: Floats | float = 0.0) -> Floats:
    """By shard and column: what the best build that holds it has not shown, `untried` partners included."""
    others = unseen[:, table.others.rows]
    return table.least(unseen, others + (1 - others) * untried)


def _ends(table: Table, beliefs: Beliefs, odds: Odds, tuning: Tuning) -> Floats:
    """By row and shard: how far it will get, given the known defects that stop shards."""
    reach = table.reach
    ends = np.where(table.running, np.inf, reach)
    for finding in beliefs.all_findings():
        pattern = finding.pattern
        if shards := _stopped_shards(finding, table, odds):
            rows = np.flatnonzero(finding.likeliest.rows(table))
            # A shard that has run on may have got past it.
            until = np.maximum(reach[rows, shards], tuning.surely_reached * pattern.seconds / table.run)
            ends[rows, shards] = np.minimum(ends[rows, shards], until)
    return ends


def _stopped_shards(finding: Finding, table: Table, odds: Odds) -> slice | None:
    """Those that it is known to stop, in any build that has it."""
    pattern = finding.pattern
    if finding.blame <= 0.5 or (odds.moves and not pattern.everywhere) or not stopped_share(finding, table):
        return None
    return slice(None) if pattern.everywhere else slice(pattern.shard, pattern.shard + 1)


def _crowds(table: Table, beliefs: Beliefs, tuning: Tuning) -> tuple[Flags, Flags]:
    """Finds the tests that several neighbours break, as after a bad codemod.

    Returns, by row and shard, those that fail one and so can't show who else does. Then the columns nearby.
    """
    blind, pairs = np.zeros(table.reach.shape, bool), np.zeros(table.width, int)
    for (signature, _), findings in beliefs.findings.items():
        known = [each for each in findings if each.real > tuning.settled and each.culprit and signature.test]
        columns = sorted({table.columns.of(each.culprit) or 0 for each in known})
        if near := [
            (one, other) for one, other in itertools.pairwise(columns) if other - one <= tuning.neighbours
        ]:
            for one, other in near:
                pairs[max(one - tuning.neighbours, 0) : other + tuning.neighbours] += 1
            for failure in table.failures[signature]:
                blind[table.rows[failure.build], failure.shard] = True
            for finding in known:
                blind[:, finding.pattern.shard] |= finding.likeliest.rows(table) & (finding.blame > 0.5)
    return blind, pairs >= tuning.crowd


def stopped_share(finding: Finding, table: Table) -> float:
    """The share of a build's shards that run no more tests once the defect shows."""
    if finding.pattern.everywhere:
        return 1.0
    first = min((each for each in finding.failures if each.build in table.rows), default=None)
    if first is None:
        return 0.0
    observation = table.observations[table.rows[first.build]]
    return (first in dict(observation.stopped)) / observation.build.shards


def _partners(table: Table, tuning: Tuning) -> Floats:
    return np.append(-np.inf, np.logaddexp.accumulate(table.approved_at / tuning.partner_horizon))


def _lacking(table: Table, tuning: Tuning) -> tuple[Floats, Floats]:
    """For each of the table's others: the expected changes ahead that its build lacks.

    First as a count, and then as a share of its possible partners, of which recent ones are the likeliest.
    """
    rows, columns = table.others
    ends = np.minimum(table.prefixes[rows], columns)
    before = np.append(0, np.cumsum(table.expected))
    between = before[columns] - before[ends]
    is_between = table.expected[columns] & (columns >= ends)
    held: Indexes = np.cumsum(is_between, dtype=np.intp) - is_between
    lacking = between - (held - held[np.searchsorted(rows, rows)])
    weights = _partners(table, tuning)
    share = 1 - np.exp(weights[ends] - weights[np.maximum(columns, 1)])
    return lacking, share * lacking / np.maximum(between, 1)
