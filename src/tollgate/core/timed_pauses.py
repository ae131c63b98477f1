"""Begins and ends the admins' pauses that have times. The record of that, and no clock, is what holds."""

from msgspec.structs import replace

from tollgate.core import records as r
from tollgate.core.ledger import Ledger
from tollgate.core.state import State


def follow_clock(ledger: Ledger, time_of_day: float) -> float | None:
    """Returns when the next one begins or ends, by the ledger's clock."""
    state, now = ledger.state, ledger.now
    for due in [each for each in state.planned_pauses if (each.start or 0) <= time_of_day]:
        begun = r.Paused(now, due.detail, by=due.by, replaces=False, first_id=due.id, first_at=due.since)
        ledger.write(replace(begun, start=due.start, until=due.until, key=due.key))
    if over := [each for each in state.pauses if each.until and each.until <= time_of_day]:
        ledger.write(replace(r.Resumed.of(now, over), expired=True))
    return (moment := next_moment(state)) and moment + (now - time_of_day)


def next_moment(state: State) -> float | None:
    """The time of day at which the next one begins or ends."""
    times = [*(each.start for each in state.planned_pauses), *(each.until for each in state.pauses)]
    return min(filter(None, times), default=None)
