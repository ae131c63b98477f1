"""Says which runs an open short ladder should start, and when. No promise rests on this.

They start in pairs, one with the suspect and one without. A pair follows each turn at once. The others come
at uneven times in between, since a flapping service could keep step with even ones.
"""

import math
import statistics

from tollgate.core.verdicts.ladder import MARGIN
from tollgate.core.verdicts.rungs import LEAST_STEP_SECONDS, Starts
from tollgate.core.verdicts.short_ladder import THOROUGH_IN_PLACE, TURNS, ShortEvidence

# A turn does not wait for a run that has lasted so many times as long as the sentries that passed.
STRAGGLES = 1.5
# Once a short run takes this share of a whole one, whole runs give the verdict sooner.
LONGEST_SHARE = 0.35
# Under so many workers, they and the runs in place keep the queue waiting. Then this share of a whole build's
# work is the limit.
CROWDED_BELOW, COSTLIEST_SHARE = 16, 0.15
# A checkout or a busy machine may cost this much.
LEAST_PATIENCE_SECONDS = 30.0
GOLDEN_RATIO = 1.618
SENTRIES_IN_PLACE = 2


def starts(evidence: ShortEvidence, now: float) -> Starts:
    own, turns, needed = (*evidence.with_it, *evidence.sentries), evidence.turns(), evidence.runs_needed
    live = [each for each in own if each.live]
    if any(each.state == "waiting" for each in live):
        return Starts()
    if not evidence.passes:
        return Starts() if any(each.live for each in evidence.sentries) else Starts(1, 1)
    lengths = ((each.ended_at or 0) - (each.started_at or 0) for each in evidence.passes)
    length, due = max(statistics.median(lengths), LEAST_STEP_SECONDS), math.inf
    if len(turns) < TURNS or not evidence.is_spread:
        side = evidence.sentries if len(turns) == TURNS // 2 else evidence.with_it
        next_turn = (each for each in side if each.live and each.started_index > turns[-1].ended_index)
        due = max(((each.started_at or 0) + STRAGGLES * length for each in next_turn), default=now)
    hopeful = min(
        len(evidence.failures) + sum(each.live for each in evidence.with_it),
        len(evidence.passes) + sum(each.live for each in evidence.sentries),
    )
    if hopeful + max(0, TURNS - 1 - len(turns)) < needed:
        step = length * (TURNS - 2) / (needed - 2) * (0.5 + len(evidence.with_it) * GOLDEN_RATIO % 1)
        due = min(due, max(each.started_at or each.planned_at for each in own) + step)
    # A clock that went back must not put it off.
    is_later = now < due <= now + STRAGGLES * length or (due > now and live)
    return Starts(wake_at=due) if is_later else Starts(1, 1)


def in_place(evidence: ShortEvidence, lacking: int, free_workers: int) -> Starts:
    """One bad spell must not strike them all unseen. In a small pool they begin apart, to need one sentry."""
    fewest, failures = evidence.terms.in_place, len(evidence.failures)
    if lacking <= 0:
        return Starts()
    if fewest > THOROUGH_IN_PLACE:
        # The first short runs of a test that flakes will mostly clear it.
        return Starts(lacking * (failures > 1))
    if fewest == THOROUGH_IN_PLACE:
        # With a spare, the slowest need not be waited for.
        return Starts(lacking + 1, SENTRIES_IN_PLACE)
    has_room = free_workers >= 2 * (lacking + 1)
    is_due = sum(not each.subject for each in evidence.in_place) < len(evidence.with_it) - 1 + has_room
    count = lacking if evidence.ladder.cited else int(is_due)
    return Starts(count, int(count > bool(evidence.in_place)))


def fails_within(evidence: ShortEvidence) -> float:
    """A sentry in place that has run so long is past the test."""
    shown = [each.sign_of(evidence.test)[0] for each in evidence.in_place if each.told_of(evidence.test)]
    return (1 + MARGIN) * max(shown, default=math.inf)


def too_slow_at(evidence: ShortEvidence, run: float) -> float:
    """When to give up if no sentry has passed, as under a job that ignores the request."""
    began = [each.started_at or 0 for each in evidence.sentries if each.state == "running"]
    patience = max(LONGEST_SHARE * run, LEAST_PATIENCE_SECONDS)
    return max(began) + patience if run and began and not evidence.passes else math.inf
