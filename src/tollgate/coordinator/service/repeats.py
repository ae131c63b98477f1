"""Keeps an order that has no key from being carried out again, over a later order.

A sender who gets 428 can't tell whether an earlier copy was carried out, or what has outdated its date: that
copy, a failover, or another admin. So it gives its first date with the new one, and the record tells.
"""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import msgspec
from msgspec.structs import replace

from tollgate.base.errors import Conflict
from tollgate.coordinator.storage.archive import Archive
from tollgate.coordinator.storage.engine import Engine
from tollgate.core.quarantine.model import QuarantinedTest
from tollgate.runtime.tokens import Caller

EVENTS_AT_ONCE = 2000

Event = dict[str, Any]


@dataclass
class Repeats:
    """Give the order as soon as one of these returns, with no wait in between."""

    _engine: Engine
    _archive: Archive

    async def vet_drain(self, by: Caller, machine: str, *, drained: bool) -> None:
        orders = await self._since(by, lambda each: each["type"] == "drained" and each["machine"] == machine)
        if orders and orders[-1]["drained"] != drained:
            raise _overruled(f"has {'ended the drain of' if drained else 'drained'} {machine!r}")

    async def vet_quarantine(self, by: Caller, test: str, wanted: QuarantinedTest | None) -> None:
        def is_about(event: Event) -> bool:
            is_order = event["type"] in ("quarantined", "unquarantined") and not event.get("expired")
            return is_order and event["order"]["test"] == test

        if orders := await self._since(by, is_about):
            is_set = orders[-1]["type"] == "quarantined"
            last = msgspec.convert(orders[-1]["order"], QuarantinedTest) if is_set else None
            if last != (wanted and replace(wanted, since=last.since if last else 0)):
                raise _overruled(f"has {'set' if last else 'ended'} the quarantine of {test}")

    async def vet_promotion(self, by: Caller, id: int) -> None:
        """Admins who promote different changes at once do not stop each other's first promotion."""
        promoted = [each["changes"][-1] for each in await self._since(by, lambda e: e["type"] == "promoted")]
        if id in promoted and promoted[-1] != id:
            raise _overruled(f"has promoted change {promoted[-1]}")

    def has_taken_over(self, by: Caller) -> bool:
        state = self._engine.state
        restores = (state.event_index(first) for first, _ in state.skipped_events)
        return by.first_seen is not None and max(restores, default=0) > by.first_seen

    async def _since(self, by: Caller, matters: Callable[[Event], bool]) -> list[Event]:
        if by.first_seen is None:
            return []
        state, read_to = self._engine.state, max(0, int(by.first_seen))
        found: list[Event] = []
        while read_to < state.orders_index:
            await self._engine.stored()
            events = await self._archive.events(read_to, EVENTS_AT_ONCE)
            if not events or events[0]["index"] != state.event_index(state.last_record_through(read_to) + 1):
                raise _overruled("may have come, and the record no longer tells")
            found += filter(matters, events)
            read_to = events[-1]["index"]
        return found


def _overruled(later_order: str) -> Conflict:
    return Conflict(
        f"this order may have been carried out already, and a later one {later_order}."
        " So it was not repeated: give it again if you still mean it"
    )
