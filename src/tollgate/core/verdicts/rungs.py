"""Says which builds an open ladder should start, and when. No promise rests on this.

Some *rungs* start beside the controls. Then comes a sentry every tenth of a run, and while failures are
lacking, another rung. Spread out so, they are unlikely to fall all within a flapping service's bad spells.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

from tollgate.core.model import Build
from tollgate.core.verdicts.ladder import LATE_FAILURES, Evidence
from tollgate.core.verdicts.tally import unstuck
from tollgate.core.verdicts.trial import uneven

# From one rung to the next, as a share of a run or of a failure's time, whichever is longer.
STEP = 0.1
LEAST_STEP_SECONDS = 0.2
# Until some build has passed, a run is taken to last so many times as long as a failure.
BLIND_FACTOR = 4
AT_FIRST = 5
# A build may straggle or be lost.
SPARES = 2
# Of one step, once the suspect has both failed and passed.
MOST_SENTRIES = 3


class Starts(NamedTuple):
    rungs: int = 0
    sentries: int = 0
    # When to ask again, even if no build has news.
    wake_at: float = math.inf


def starts(evidence: Evidence, now: float) -> Starts:
    if not evidence.hopeful_controls:
        return Starts()
    fails_after = min((each.seconds for each in evidence.order.failures), default=0)
    is_blind = not evidence.run
    step = max(
        STEP * max(evidence.run, BLIND_FACTOR * fails_after if is_blind else fails_after), LEAST_STEP_SECONDS
    )
    if not evidence.rungs:
        # Whole ones are dear, and two may be enough to find the shard.
        return Starts(AT_FIRST if evidence.failing_shard else SPARES, 0, now + step)
    count = _lacking(evidence)
    rung_at = _next(evidence.rungs, step, now) if count else math.inf
    sentry_at = _next(evidence.sentries or evidence.rungs[:1], step, now)
    # Where jobs take turns on a machine, more would only pile up ahead of the builds that the verdict needs.
    if any(each.state == "running" and each.began_at is None for each in evidence.sentries):
        rung_at = sentry_at = math.inf
    if not count and (count := _lacking_late(evidence)):
        rung_at = now
    wake_at = min(at for at in (now + step, rung_at, sentry_at) if at > now)
    sentries = max(1, min(evidence.lacking_without(hoping=True), MOST_SENTRIES))
    return Starts(count * (rung_at <= now), sentries * (sentry_at <= now), wake_at)


def _lacking(evidence: Evidence) -> int:
    """How many rungs the next step takes, so that enough have failed when the deciding build does."""
    needed, failures = evidence.failures_needed, len(evidence.failures)
    if failures >= needed:
        return 0
    wanted = needed + SPARES
    if not evidence.order.passed_controls:
        wanted = min(wanted, AT_FIRST + len(evidence.sentries) + 1)
    hopeful = unstuck(evidence.rungs, [*evidence.order.failures, *evidence.failures])
    # Once there is doubt, haste would only crowd more failures into one bad spell.
    return min(max(0, wanted - failures - len(hopeful)), SPARES if evidence.doubt else AT_FIRST)


def _lacking_late(evidence: Evidence) -> int:
    """How many must start beside the deciding builds."""
    order = evidence.order
    if not (order.passed_controls and evidence.lacks_late_failures):
        return 0
    rungs = *evidence.failures, *unstuck(evidence.rungs, [*order.failures, *evidence.failures])
    whole = *order.failures, *unstuck(order.tries, order.tries)
    return max(0, LATE_FAILURES + 1 - evidence.late(rungs, whole))


def _next(builds: Sequence[Build], step: float, now: float) -> float:
    if (last := builds[-1]).state == "waiting":
        # Rungs that wait for workers would all begin together.
        return math.inf
    # A clock that went back must not put it off.
    return began + uneven(step, len(builds)) if (began := last.started_at or last.planned_at) <= now else now
