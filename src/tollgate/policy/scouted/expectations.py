"""Says which changes will fail, and works out how far the line can be trusted."""

from collections.abc import Generator, Mapping
from typing import NamedTuple

from tollgate.policy.landing import landing_pass
from tollgate.policy.scouted import verdicts
from tollgate.policy.scouted.blame import Hunt
from tollgate.policy.scouted.edits import chance_by_old_jobs
from tollgate.policy.scouted.line import Entry
from tollgate.policy.scouted.round import Round
from tollgate.policy.scouted.weighing import PAIR

# The line is laid so many places further than anything is built on it.
LAID_AHEAD = 256
IN_DOUBT = 0.02


class Outlook(NamedTuple):
    """One future of the queue, as far as some change."""

    likely: float
    # For each hunt that it has met: the chance of its changes so far, and whether one of them fails here.
    hunts: Mapping[Hunt, tuple[float, bool]]

    def past(self, round: Round, entry: Entry, *, fails: bool) -> "Outlook":
        """A hunt has one culprit, so each of its changes that lands makes the next likelier to be it."""
        chance, hunts = entry.chance, self.hunts
        if IN_DOUBT < chance < 1 - IN_DOUBT and (against := round.blame.against(entry)):
            before, is_found = hunts.get(against[0], (0.0, False))
            hunts = {**hunts, against[0]: (before + chance, is_found or fails)}
            chance = IN_DOUBT if is_found else min(chance / max(1 - before, chance), 1 - IN_DOUBT)
        elif chance and all(each.is_over for each in round.blame.against(entry)):
            # Only the chain itself will settle what little doubt is left, so nothing is gained by waiting.
            chance = float(chance > 0.5)
        return Outlook(self.likely * (chance if fails else (1 - chance) * entry.stays), hunts)


def expect(round: Round) -> Generator[int, None, int]:
    """Yields the work done. Returns the column up to which the line should be laid."""
    now = round.planner.now
    line, tuning, job = round.line, round.tuning, round.job
    outlook, masks, hidden, laid_to = Outlook(1.0, {}), 0.0, 0.0, line.head
    for entry in line.queued(0, round.horizon):
        entry.likely, entry.masks = outlook.likely, masks
        if hidden <= tuning.base_breaks:
            line.clean = entry
        tried = entry.candidate and entry.candidate.builds and not entry.unmergeable and line.laid(entry)
        known = verdicts.known_outcome(round, tried) if tried else None
        chance = round.blame.chance(entry) if known is None else known
        if known is None and entry.candidate and entry.candidate.replaces:
            chance = max(chance, chance_by_old_jobs(round.planner.state, entry.candidate))
        if chance and _will_be_carried(round, entry):
            known = chance = 0.0
        entry.chance = chance
        line.expect(entry, to_fail=chance >= (tuning.back_below if entry.suspect else tuning.out_at))
        if entry.unmergeable:
            continue
        entry.stays = 1 - job.leaving[job.step(now - entry.change.approved_at)]
        if not entry.suspect and known is None:
            tested, placed = job.step(now - entry.tested_at), job.step(now - entry.placed_at)
            entry.stays *= 1 - job.unseen[tested] - PAIR / 2 * job.unseen[placed]
            hidden += job.unseen[tested] + chance
            masks += job.masks[tested] + (chance and round.blame.masks(entry.column))
        outlook = outlook.past(round, entry, fails=entry.suspect)
        if masks <= 2 * round.placed_batch_masks:
            laid_to = entry.column
        yield 1
    return laid_to + LAID_AHEAD


def _will_be_carried(round: Round, entry: Entry) -> bool:
    """A later change's pass lands it whatever blame believes, and even if its own tree fails."""
    planner, state = round.planner, round.planner.state
    if not (laid := round.line.laid(entry)):
        return False
    passed, _ = landing_pass(planner, state.candidates[laid.parent or 0], state.position(entry.change))
    return passed is not None
