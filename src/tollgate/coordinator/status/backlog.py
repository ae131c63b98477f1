"""Whether the queue is growing or shrinking, and when it should clear."""

import math
from typing import NamedTuple

from tollgate.api.schemas import Backlog, Direction
from tollgate.base.wording import duration
from tollgate.coordinator.status.forecast import FIRST_CHANGES_A_BUILD, Forecast
from tollgate.coordinator.status.progress import current_build
from tollgate.core.views import GateView

HOUR = 3600
# Verdicts come in bunches about a run apart, so the rates are taken over more than one.
WINDOW_RUNS, LEAST_WINDOW_SECONDS = 2, 30
# A backlog's pace is taken over at most so many run times, and a first guess counts for so many more.
PACE_RUNS, GUESSED_RUNS = 30, 2
# A suspect holds the queue up for as long as so many good changes take.
SUSPECT_CHANGES = 20
# Their share is taken as if so many more good changes had ended, since a few endings say little.
ASSUMED_GOOD = 100
# The gate is behind once a new approval would wait this many run times.
BEHIND_RUNS = 3
# Approvals at this share of the endings keep a backlog level, unless the counts are large enough to tell.
LEVEL_SHARE = 0.8


class Flow(NamedTuple):
    """Counts over `seconds`."""

    seconds: float
    coming: float
    ended: int
    was_busy: bool


def backlog(gate: GateView, forecast: Forecast, now: float, stalled: bool = False) -> Backlog | None:
    state, trend = gate.state, gate.state.trend
    if not state.queue:
        return None
    window = max(WINDOW_RUNS * trend.long_run_seconds, LEAST_WINDOW_SECONDS, trend.period_seconds)
    recent, latest = trend.since(now - window), trend.since(now - window / 2)
    # An ending is not shown until the origin has it.
    seconds, ended = now - recent.start, max(0, recent.ended - len(state.unsaved))
    direction = _direction(recent.approved, ended)
    facts = _counts(recent.approved, ended, seconds)
    # What would be approved in as long again. A burst that has ended says nothing about that.
    coming, lately = float(recent.approved), latest.approved * seconds / (now - latest.start)
    if coming and (not lately or _direction(lately, coming) == "shrinking"):
        coming = lately
        facts += f", with {latest.approved:,} approved in the last {duration(now - latest.start)}"
    # Those endings may belong to a backlog that has cleared, or has turned since.
    later = trend.since(max(trend.emptied_at, recent.start))
    has_turned = _direction(latest.approved, latest.ended) == "growing"
    if direction == "shrinking" and (has_turned or later.start > recent.start):
        later = latest if has_turned else later
        direction = _direction(later.approved, shown := max(0, later.ended - len(state.unsaved)))
        facts = _counts(later.approved, shown, max(1, now - later.start))
    # Endings show the gate's pace only if it had a line to work off all that time.
    was_busy = len(state.queue) > max(recent.approved, forecast.at_once)
    clears_at, outlook = None, "There is no estimate while the queue is stalled."
    if gate.pauses.current or not stalled:
        clears_at, outlook = _outlook(gate, forecast, Flow(seconds, coming, ended, was_busy), now)
    return Backlog(
        direction=direction,
        approved_per_hour=HOUR * recent.approved / seconds,
        ended_per_hour=HOUR * ended / seconds,
        clears_at=clears_at,
        summary=f"{facts}. {outlook}",
    )


def _counts(approved: int, ended: int, seconds: float) -> str:
    return f"{approved:,} approved and {ended:,} ended in the last {duration(seconds)}"


def _direction(approved: float, ended: float) -> Direction:
    """A difference that chance would explain is none."""
    if abs(approved - ended) <= math.sqrt(approved + ended):
        return "steady"
    return "growing" if approved > ended else "shrinking"


def _outlook(gate: GateView, forecast: Forecast, flow: Flow, now: float) -> tuple[float | None, str]:
    state, queued = gate.state, len(gate.state.queue)
    build = current_build(gate, state.changes[state.queue[-1]], queued - 1)
    last = forecast.expect(queued - 1, build, now)
    if gate.pauses.current or not (run := state.trend.long_run_seconds):
        event = "the pause ends" if gate.pauses.current else "a build passes"
        return None, f"There is no estimate until {event}."
    if not last or any((each.start or now) <= last.likely for each in state.planned_pauses):
        return None, "It may not clear before the planned pause."
    wait = max(last.likely - now, 1)
    if flow.was_busy and (not build or forecast.hold_ups.first):
        wait = max(wait if build else run, _seconds_at_its_pace(gate, forecast, flow, now))
    if wait > BEHIND_RUNS * run:
        arrivals = flow.coming / flow.seconds
        gains = flow.coming <= LEVEL_SHARE * flow.ended or _direction(flow.coming, flow.ended) == "shrinking"
        if (gain := queued / wait - arrivals) <= 0 or not gains:
            need = f"What is queued now needs about {duration(wait)}."
            return None, f"{need} If approvals go on at this rate, the backlog will not clear."
        # Even a gate that keeps up holds the approvals of one run time.
        wait = max(wait, (queued - arrivals * run) / gain)
        return now + wait, f"The backlog should clear in about {duration(wait)}."
    latest = duration(max(last.late - now, wait))
    return now + wait, f"What is queued now should clear in about {duration(wait)}, and within {latest}."


def _seconds_at_its_pace(gate: GateView, forecast: Forecast, flow: Flow, now: float) -> float:
    """A suspect stops all endings for some runs, so the pace is taken over the first change's whole wait."""
    state, run = gate.state, gate.state.trend.long_run_seconds
    began = min(state.changes[state.queue[0]].approved_at, now - flow.seconds)
    past = state.trend.since(began := max(began, now - PACE_RUNS * run))
    # One that is being decided counts as half done.
    deciding = 1 if forecast.hold_ups.first else 0
    done = past.ended + SUSPECT_CHANGES * (past.failed + deciding / 2)
    left = len(state.queue) * (1 + SUSPECT_CHANGES * (past.failed + deciding) / (past.ended + ASSUMED_GOOD))
    guessed = GUESSED_RUNS * FIRST_CHANGES_A_BUILD * forecast.at_once
    return left * (now - began + GUESSED_RUNS * run) / (done + guessed)
