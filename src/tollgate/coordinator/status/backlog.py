"""Whether the queue is growing or shrinking, and when it should clear."""

import math

from tollgate.api.schemas import Backlog, Direction
from tollgate.base.wording import duration
from tollgate.coordinator.status.forecast import Forecast
from tollgate.coordinator.status.progress import current_build
from tollgate.core.gate_view import GateView

HOUR = 3600
# Verdicts come in bunches about a run apart, so the rates are taken over more than one.
WINDOW_RUNS, LEAST_WINDOW_SECONDS = 2, 30
# The gate is behind once a new approval would wait this many run times.
BEHIND_RUNS = 3


def backlog(gate: GateView, forecast: Forecast, now: float) -> Backlog | None:
    state, trend = gate.state, gate.state.trend
    if not state.queue:
        return None
    window = max(WINDOW_RUNS * trend.long_run_seconds, LEAST_WINDOW_SECONDS, trend.period_seconds)
    recent, latest = trend.since(now - window), trend.since(now - window / 2)
    seconds, ended = now - recent.start, recent.merged + recent.failed + recent.withdrawn
    direction = _direction(recent.approved, ended)
    # A burst of approvals that has ended says nothing about those to come.
    arrivals = min(recent.approved / seconds, latest.approved / (now - latest.start))
    clears_at, outlook = _outlook(gate, forecast, arrivals, now)
    facts = f"{recent.approved:,} approved and {ended:,} ended in the last {duration(seconds)}"
    return Backlog(
        direction=direction,
        approved_per_hour=HOUR * recent.approved / seconds,
        ended_per_hour=HOUR * ended / seconds,
        clears_at=clears_at,
        summary=f"{facts}. {outlook}",
    )


def _direction(approved: int, ended: int) -> Direction:
    """A difference that chance would explain is none."""
    if abs(approved - ended) <= math.sqrt(approved + ended):
        return "steady"
    return "growing" if approved > ended else "shrinking"


def _outlook(gate: GateView, forecast: Forecast, arrivals: float, now: float) -> tuple[float | None, str]:
    """`arrivals` is in changes a second."""
    state, queued = gate.state, len(gate.state.queue)
    last = forecast.expect(queued - 1, current_build(gate, state.changes[state.queue[-1]], queued - 1), now)
    if not (last and (run := state.trend.long_run_seconds)):
        event = "the pause ends" if gate.pauses.current else "a build passes"
        return None, f"There is no estimate until {event}."
    wait = max(last.likely - now, 1)
    if wait > BEHIND_RUNS * run:
        if (gain := queued / wait - arrivals) <= 0:
            return None, f"At these rates it will not clear. What is queued now needs about {duration(wait)}."
        # Even a gate that keeps up holds the approvals of one run time.
        wait = max(wait, (queued - arrivals * run) / gain)
        return now + wait, f"The backlog should clear in about {duration(wait)}."
    latest = duration(max(last.late - now, wait))
    return now + wait, f"What is queued now should clear in about {duration(wait)}, and within {latest}."
