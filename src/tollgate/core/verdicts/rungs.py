"""Says which builds an open ladder should start, and when. No promise rests on this.

Some start beside the controls. Then comes a *rung* every tenth of a run: one build with the suspect, and one
sentry. Spread out so, the failures are unlikely to fall all within the bad spells of a flapping service.
"""

import math
from typing import NamedTuple

from tollgate.core.model import HUNG
from tollgate.core.verdicts.ladder import FAILURES, MARGIN, Evidence, early_witness

# From one rung to the next, as a share of a run or of the ladder's longest, whichever is longer.
STEP = 0.1
# So that the second rung is far enough from the first builds for their timeouts to count, in most runs.
HANG_STEP_FACTOR = 1.1
LEAST_STEP_SECONDS = 0.2
# Until some build has passed, a run is taken to last so many times the ladder's longest.
BLIND_FACTOR = 4
# The builds that start beside the controls. If tests are shuffled, half of the rungs fail too late to count.
LEAST_AT_FIRST = 7


class Starts(NamedTuple):
    with_it: int = 0
    sentries: int = 0
    # When to ask again, even if no build has news.
    wake_at: float = math.inf


def starts(evidence: Evidence, now: float, *, has_witnesses: bool) -> Starts:
    ladder, run = evidence.ladder, evidence.run
    if not evidence.hopeful_controls:
        return Starts()
    longest, fails_after = _longest_run(evidence, now), max(each.seconds for each in ladder.setup.firsts)
    step = max(STEP * max(run or BLIND_FACTOR * longest, longest, fails_after), LEAST_STEP_SECONDS)
    step *= HANG_STEP_FACTOR if HUNG in ladder.causes else 1
    at_first = _at_first(fails_after, run) if has_witnesses else LEAST_AT_FIRST
    if not evidence.with_it:
        return Starts(at_first, 0, now + step)
    last = evidence.with_it[-1]
    if last.state == "waiting":
        # Rungs that wait for workers would all begin together. Its start is news.
        return Starts()
    due = min((last.started_at or last.planned_at) + step, _second_due(evidence, now))
    # A clock that went back must not put it off.
    if now < due <= now + step:
        return Starts(wake_at=due)
    hopeful = sum(bool(each.live or ladder.told_by(each)) for each in evidence.with_it)
    # An outage may have taken the first ones.
    lacking = (evidence.failures_needed if evidence.passed_controls else at_first) - hopeful
    return Starts(max(1, lacking), 1, now + step)


def _longest_run(evidence: Evidence, now: float) -> float:
    """Not the ladder's age, which may be days if there were no workers."""
    builds = (*evidence.with_it, *evidence.controls)
    return max(now - (each.started_at or now) if each.live else each.seconds for each in builds)


def _at_first(fails_after: float, run: float) -> int:
    """So many that, with the rungs, enough have failed when the controls pass."""
    in_time = max(1 - fails_after / run, MARGIN) if run else MARGIN
    return max(LEAST_AT_FIRST, FAILURES - int(in_time / STEP))


def _second_due(evidence: Evidence, now: float) -> float:
    """From when a new build could be the second, if that is known and the last one can't."""
    last = evidence.with_it[-1]
    if not last.started_index:
        return math.inf
    if evidence.passed_controls:
        is_in_turn = last.started_index > min(each.ended_index for each in evidence.passed_controls)
        return math.inf if is_in_turn else now
    if not (early := early_witness(evidence.ladder)):
        return math.inf
    apart = min(each.started_at or math.inf for each in evidence.hopeful_controls) + MARGIN * early.seconds
    return apart if last.started_index < early.ended_index or (last.started_at or now) < apart else math.inf
