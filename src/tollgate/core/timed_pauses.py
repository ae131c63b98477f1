"""Begins and ends the admins' pauses that have times. The record of that, and no clock, is what holds."""

from msgspec.structs import replace

from tollgate.core import records as r
from tollgate.core.ledger import Ledger


def follow_clock(ledger: Ledger) -> float | None:
    """Returns when the next one begins or ends."""
    state, now = ledger.state, ledger.now
    for due in [each for each in state.planned_pauses if (each.start or 0) <= now]:
        begun = r.Paused(now, due.detail, by=due.by, replaces=False, first_id=due.id, first_at=due.since)
        ledger.write(replace(begun, start=due.start, until=due.until))
    if over := [each for each in state.pauses if each.until and each.until <= now]:
        ledger.write(replace(r.Resumed.of(now, over), expired=True))
    times = [*(each.start for each in state.planned_pauses), *(each.until for each in state.pauses)]
    return min(filter(None, times), default=None)
