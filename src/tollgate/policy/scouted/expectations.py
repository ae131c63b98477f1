"""Says which changes will fail, and works out how far the line can be trusted."""

from collections.abc import Generator

from tollgate.policy.scouted import verdicts
from tollgate.policy.scouted.round import Round
from tollgate.policy.scouted.weighing import PAIR

# The line is laid so many places further than anything is built on it.
LAID_AHEAD = 256


def expect(round: Round) -> Generator[int, None, int]:
    """Yields the work done. Returns the column up to which the line should be laid."""
    state, now = round.planner.state, round.planner.now
    line, tuning, job = round.line, round.tuning, round.job
    likely, masks, hidden, laid_to = 1.0, 0.0, 0.0, line.head
    for entry in line.queued(0, round.horizon):
        entry.likely, entry.masks = likely, masks
        if hidden <= tuning.base_breaks:
            line.clean = entry
        tried = entry.candidate and entry.candidate.builds and not entry.unmergeable and line.laid(entry)
        known = verdicts.known_outcome(state, tried) if tried else None
        entry.chance = chance = round.blame.chance(entry) if known is None else known
        line.expect(entry, to_fail=chance >= (tuning.back_below if entry.suspect else tuning.out_at))
        if entry.unmergeable:
            continue
        likely *= chance if entry.suspect else 1 - chance
        if not entry.suspect:
            likely *= 1 - job.leaving[job.step(now - entry.change.approved_at)]
        if not entry.suspect and known is None:
            tested, placed = job.step(now - entry.tested_at), job.step(now - entry.placed_at)
            likely *= 1 - job.unseen[tested] - PAIR / 2 * job.unseen[placed]
            hidden += job.unseen[tested] + chance
            masks += job.masks[tested] + (chance and round.blame.masks(entry.column))
        if masks <= 2 * tuning.survey_masks:
            laid_to = entry.column
        yield 1
    return laid_to + LAID_AHEAD
