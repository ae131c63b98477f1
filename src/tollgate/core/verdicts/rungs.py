"""Says which builds an open ladder should start, and when. No promise rests on this.

Some start beside the controls. Then comes a sentry every tenth of a run, and while failures are lacking, a
*rung* with the suspect. Spread out so, they are unlikely to fall all within a flapping service's bad spells.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

from tollgate.core.model import HUNG, Build
from tollgate.core.verdicts.ladder import (
    FAILURES,
    HUNG_APART,
    MARGIN,
    MORE_PER_FAILED_CONTROL,
    Evidence,
    early_witness,
)

# From one rung to the next, as a share of a run or of the ladder's longest, whichever is longer.
STEP = 0.1
# The rule's margins are shares of one build's length, which may be above the usual.
SLACK = 1.1
LEAST_STEP_SECONDS = 0.2
# Until some build has passed, a run is taken to last so many times the ladder's longest.
BLIND_FACTOR = 4
# The builds that start beside the controls.
LEAST_AT_FIRST = 7
# Up to this share of a run, it pays to start a build of all shards again with only the one that fails.
YOUNG = 0.3
# A failure that shows after this share of a run holds the queue up.
LATE = 0.5
# A build may straggle or be lost.
SPARES = 2
# The quickest of so many serves as the second failure.
SECONDS_IF_SHUFFLED = 8
# Of one rung, once the suspect has both failed and passed.
MOST_SENTRIES = 3


class Starts(NamedTuple):
    with_it: int = 0
    sentries: int = 0
    # When to ask again, even if no build has news.
    wake_at: float = math.inf


def starts(evidence: Evidence, now: float, *, has_witnesses: bool, may_flake: bool) -> Starts:
    ladder, run = evidence.ladder, evidence.run
    if not evidence.hopeful_controls:
        return Starts()
    longest, fails_after = _longest_run(evidence, now), max(each.seconds for each in ladder.setup.firsts)
    share = SLACK * HUNG_APART if (is_hang := HUNG in ladder.causes) else STEP
    is_blind = not (run or evidence.passed_controls)
    step = max(
        share * max(run, BLIND_FACTOR * longest if is_blind else longest, fails_after), LEAST_STEP_SECONDS
    )
    at_first = _at_first(fails_after, run) if has_witnesses and not is_hang else LEAST_AT_FIRST
    # Once there is doubt, haste would only crowd more failures into an outage.
    may_hurry = not (evidence.doubt or ladder.setbacks)
    is_late, is_shuffled = fails_after > LATE * run > 0, may_hurry and _is_shuffled(evidence)
    # A control that flakes alike calls for more failures, and late ones would take another run.
    reserve = MORE_PER_FAILED_CONTROL * (may_flake and is_late)
    if not evidence.with_it:
        # With witnesses, twelve failures must not all come from one moment. The rungs then bring the reserve.
        return Starts(at_first + reserve * (not has_witnesses), 0, now + step)

    sentry_at = _next(evidence.sentries or evidence.with_it[:1], step, now)
    rung_at, (second_from, seconds) = _next(evidence.with_it, step, now), _seconds(evidence, now)
    stuck = evidence.stuck(evidence.with_it, now)
    lacking = _lacking(evidence, at_first, reserve, stuck, is_shuffled=is_shuffled)
    count = max(lacking, not _may_hang_twice(evidence))
    if second_from <= now and not any(map(ladder.told_by, seconds)):
        racing = 1 + SPARES * (is_late and may_hurry)
        running = sum(each.live and each.id not in stuck for each in seconds)
        wanted = SECONDS_IF_SHUFFLED if is_shuffled else racing
        count = max(count, wanted - running, is_shuffled or running <= SPARES)
        rung_at = now if not seconds and rung_at < math.inf else rung_at
    rung_at = rung_at if count else math.inf
    wake_at = min(at for at in (now + step, rung_at, sentry_at, second_from) if at > now)
    sentries = max(1, min(evidence.lacking_without(hoping=True), MOST_SENTRIES))
    return Starts(count * (rung_at <= now), sentries * (sentry_at <= now), wake_at)


def _lacking(evidence: Evidence, at_first: int, reserve: int, stuck: set[int], *, is_shuffled: bool) -> int:
    """How many builds the next rung takes, to have enough failures in time."""
    needed, failures = evidence.failures_needed, len(evidence.failures)
    others = [each for each in evidence.with_it if not evidence.ladder.told_by(each)]
    hopeful = failures + sum(each.live for each in others) - len(stuck)
    if failures >= needed or (hopeful >= needed + SPARES + reserve and not is_shuffled):
        return 0
    # Those that were lost, or that an outage took, are replaced.
    so_far = min(needed, max(at_first, 1 + hopeful + sum(each.state == "lost" for each in others)))
    wanted = needed + SPARES + 1 if is_shuffled else needed if evidence.passed_controls else so_far
    # A second defect may stop as many of the new ones.
    stopped = sum(bool(each.named_at) and not each.live for each in others)
    return max(1, wanted - hopeful + min(stopped, FAILURES) * (stopped > 1))


def done(evidence: Evidence) -> list[Build]:
    """Only a timeout shows that a silence was a hang, and a chain build may yet pass."""
    kept, scouts = awaited(evidence), (each for each in evidence.failures if each.kind == "scout")
    return [
        each for each in scouts if each.live and each.id not in kept and HUNG not in evidence.ladder.causes
    ]


def awaited(evidence: Evidence) -> list[int]:
    """The single shards that go on after the failed test, to show that the job does not tolerate it."""
    if any(each.state == "failed" for each in evidence.failures):
        return []
    return [each.id for each in evidence.failures if len(each.shard_numbers) == 1 and each.live][:SPARES]


def too_wide(evidence: Evidence, now: float) -> list[Build]:
    """Once the shard that fails is known."""
    if evidence.ladder.causes & {HUNG, ""}:
        return []
    wide = (each for each in evidence.with_it if each.live and each.kind == "scout" and not each.only)
    return [each for each in wide if now - each.planned_at < YOUNG * evidence.run]


def _next(builds: Sequence[Build], step: float, now: float) -> float:
    if (last := builds[-1]).state == "waiting":
        # Rungs that wait for workers would all begin together.
        return math.inf
    # A clock that went back must not put it off.
    return began + step if (began := last.started_at or last.planned_at) <= now else now


def _longest_run(evidence: Evidence, now: float) -> float:
    """Not the ladder's age, which may be days if there were no workers."""
    builds = (*evidence.with_it, *evidence.controls)
    return max(now - (each.started_at or now) if each.live else each.seconds for each in builds)


def _at_first(fails_after: float, run: float) -> int:
    """So many that, with the rungs, enough have failed when the controls pass."""
    in_time = max(1 - fails_after / run, MARGIN) if run else MARGIN
    return max(LEAST_AT_FIRST, FAILURES - int(in_time / STEP))


def _is_shuffled(evidence: Evidence) -> bool:
    """Only failures tell. A build that is past the usual moment may be about to pass."""
    shown = [*evidence.shown_after, *(each.seconds for each in evidence.ladder.setup.firsts)]
    return max(shown) > 2 * min(shown)


def _may_hang_twice(evidence: Evidence) -> bool:
    """A hung build that is lost must be replaced."""
    hung = [each.started_at or 0 for each in evidence.failures if each.live or each.reason == "timeout"]
    is_apart = max(hung, default=0) - min(hung, default=0) > 2 * MARGIN * evidence.run > 0
    return is_apart or HUNG not in evidence.ladder.causes


def _seconds(evidence: Evidence, now: float) -> tuple[float, list[Build]]:
    """From when a new build could be the second failure, and those that already could."""
    passed = min((each.ended_index for each in evidence.passed_controls), default=math.inf)
    witnessed = apart = math.inf
    if (early := early_witness(evidence.ladder)) and not evidence.passed_controls:
        began = min(each.started_at or math.inf for each in evidence.hopeful_controls)
        witnessed, apart = early.ended_index, began + MARGIN * early.seconds
    found = [
        each
        for each in evidence.with_it
        if each.started_index > passed or (each.started_index > witnessed and (each.started_at or 0) >= apart)
    ]
    return now if evidence.passed_controls else apart, found
