"""Says which runs an open short ladder should start, and when. No promise rests on this.

They start in *rounds*. A round follows the end of the last, so that each gives one turn.
"""

import math

from tollgate.core.verdicts.rungs import LEAST_STEP_SECONDS, Starts
from tollgate.core.verdicts.short_ladder import TURNS, ShortEvidence

# On each side, in one round.
MOST_AT_ONCE = 4
# A round does not wait for a run that has lasted so many times as long as the sentries that passed.
STRAGGLES = 1.5
# Once a short run takes this share of a whole one, whole runs give the verdict sooner.
LONGEST_SHARE = 0.35


def starts(evidence: ShortEvidence, now: float) -> Starts:
    live = [each for each in (*evidence.with_it, *evidence.sentries) if each.live]
    lengths = sorted((each.ended_at or 0) - (each.started_at or 0) for each in evidence.passes)
    if live and (not lengths or any(each.state == "waiting" for each in live)):
        return Starts()
    if live:
        patience = max(STRAGGLES * lengths[len(lengths) // 2], LEAST_STEP_SECONDS)
        # A clock that went back must not put it off.
        if now < (due := max(each.started_at or 0 for each in live) + patience) <= now + patience:
            return Starts(wake_at=due)
    turns, needed = len(evidence.turns()), evidence.runs_needed

    def share(lacking: int, least: int) -> int:
        return min(max(math.ceil(lacking / max(TURNS - turns, 1)), least), MOST_AT_ONCE)

    hopeful = len(evidence.failures) + sum(each.live for each in evidence.with_it)
    lacks_one = turns < TURNS or not evidence.is_spread
    return Starts(share(needed - hopeful, lacks_one), share(needed - len(evidence.passes), 1))


def too_slow_at(evidence: ShortEvidence, run: float) -> float:
    """When to give up if no sentry has passed, as under a job that ignores the request."""
    began = [each.started_at or 0 for each in evidence.sentries if each.state == "running"]
    return max(began) + LONGEST_SHARE * run if run and began and not evidence.passes else math.inf
