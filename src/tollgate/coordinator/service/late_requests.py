"""Turns a request away if it may be older than an order that it could undo. A sender who waits repeats it."""

import math
import time
from collections.abc import Iterable

from tollgate.api.headers import SEEN_HEADER, UNDATED
from tollgate.base.errors import TollgateError, Unavailable
from tollgate.core import records as r

# By the end of a request's path, the records that it could undo. A withdrawal undoes only what it names.
_COULD_UNDO: dict[str, tuple[type[r.Fact], ...]] = {
    "changes": (r.Withdrawn,),
    "retries": (r.Withdrawn,),
    "promote": (r.Promoted, r.Paused),
    "pause": (r.Resumed, r.PauseCancelled),
    "resume": (r.Paused,),
    "drain": (r.Drained,),
    # A gate that has been replaced begins a new term, which outdates it too.
    "take-over": (r.Restored,),
}
# Likewise, the record that an order writes, unless things are already as it asks.
_ORDERS: dict[str, type[r.Fact]] = {
    "{id}": r.Withdrawn,
    "promote": r.Promoted,
    "pause": r.Paused,
    "resume": r.Resumed,
    "drain": r.Drained,
}


class Undated(TollgateError):
    status = UNDATED


class LateRequests:
    def __init__(self, index: int) -> None:
        # By kind of record, an event and a time that are no earlier than the last. Any may precede the term.
        self._last: dict[type[r.Fact], tuple[float, float]] = {
            kind: (index, time.monotonic()) for kinds in _COULD_UNDO.values() for kind in kinds
        }
        self._index: float = index

    def observe(self, records: Iterable[r.Record], index: int) -> None:
        self._index = max(self._index, index)
        for kind in self._last.keys() & set(map(type, records)):
            self._last[kind] = self._index, time.monotonic()

    def note_request(self, path: str) -> None:
        """An order may write no record, so it is dated between the last event and the next."""
        if kind := _ORDERS.get(path.rpartition("/")[2]):
            self._index = math.nextafter(self._index, math.inf)
            self._last[kind] = self._index, time.monotonic()

    def require_timely(self, path: str, possible_age: float, seen: float | None) -> None:
        """`seen` is an event that the sender knew of."""
        if not (kinds := _COULD_UNDO.get(path.rpartition("/")[2])):
            return
        index, at = max(map(self._last.__getitem__, kinds))
        if seen is not None and seen < index:
            refusal = Undated(
                f"this request may be older than an order: repeat it with `{SEEN_HEADER}: {index}`"
            )
            refusal.facts = {"index": index}
            raise refusal
        if seen is None and possible_age > time.monotonic() - at:
            raise Unavailable(
                "this request was held up, and may be older than an order that it would undo: send it again"
            )
