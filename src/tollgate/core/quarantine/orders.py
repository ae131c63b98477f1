"""Writes the edits of the list: an admin's, and those that its clock makes. None of them voids a build."""

from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from tollgate.base.errors import Conflict
from tollgate.base.wording import moment
from tollgate.core import records as r
from tollgate.core.ledger import Ledger
from tollgate.core.model import MOST_QUARANTINED
from tollgate.core.quarantine.model import QuarantinedTest
from tollgate.core.state import State

DAY_SECONDS = 86_400
USUAL_DAYS = 14


def usual_expiry(time_of_day: float) -> float:
    """A midnight in UTC. Each edit of the list begins the proofs anew, so one day's orders end together."""
    return (time_of_day // DAY_SECONDS + 1 + USUAL_DAYS) * DAY_SECONDS


def addition(state: State, now: float, order: QuarantinedTest) -> r.Quarantined | None:
    """None for a repeat. Any other order for a test on the list takes the place of the last."""
    tests = state.quarantine.tests
    if order.until <= order.since:
        raise Conflict(
            f"that quarantine would already be over: by the gate's clock it is {moment(order.since)}"
        )
    if not (earlier := tests.get(order.test)) and len(tests) >= MOST_QUARANTINED:
        raise Conflict(f"{len(tests)} tests are quarantined, which is the most: remove one, then add this")
    return None if earlier and replace(order, since=earlier.since) == earlier else r.Quarantined(now, order)


def follow_clock(ledger: Ledger, time_of_day: float) -> float | None:
    """Returns when the next one expires, by the ledger's clock."""
    quarantine = ledger.state.quarantine
    if quarantine.next_expiry and quarantine.next_expiry <= time_of_day:
        for order in [each for each in quarantine.tests.values() if each.until <= time_of_day]:
            ledger.write(r.Unquarantined(ledger.now, order, expired=True))
    return quarantine.next_expiry and quarantine.next_expiry + (ledger.now - time_of_day)


def catching_up(
    state: State, told: Sequence[QuarantinedTest], now: float, time_of_day: float
) -> Iterator[r.Record]:
    """The records that give a restored state the list that the origin has."""
    own = dict(state.quarantine.tests)
    wanted = {each.test: each for each in told if each.until > time_of_day}
    # Another gate's admins have not ended a quarantine that was given to this one.
    for test in () if state.took_over else sorted(own.keys() - wanted.keys()):
        yield r.Unquarantined(now, own[test])
    yield from (r.Quarantined(now, each) for test, each in wanted.items() if own.get(test) != each)
