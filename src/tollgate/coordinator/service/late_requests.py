"""Turns a request away if it may be older than an order that it could undo. A sender who waits repeats it.

A request is dated by its `Tollgate-Seen`. Nothing else tells its age, since a proxy may have held it back.
So one without that header may undo only an order that it names.
"""

import contextlib
import math
from collections.abc import Callable, Iterable, Iterator, Mapping

import msgspec

from tollgate.api.client import SEEN_HEADER
from tollgate.base.errors import TollgateError, Undated
from tollgate.core import records as r
from tollgate.runtime.tokens import Caller

# By the end of a request's path, the records that it could undo. A withdrawal undoes only what it names.
_COULD_UNDO: dict[str, tuple[type[r.Fact], ...]] = {
    "changes": (r.Withdrawn, r.CalledOff),
    "retries": (r.Withdrawn, r.CalledOff),
    "promote": (r.Promoted, r.Paused),
    "pause": (r.Resumed, r.PauseCancelled),
    "resume": (r.Paused,),
    "drain": (r.Drained,),
    "quarantine": (r.Quarantined, r.Unquarantined),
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
    "quarantine": r.Quarantined,
}
# A date that is given out before the store is known to be current has at least this fraction.
_PROVISIONAL = 0.5


def require_date(by: Caller, undoing: str) -> None:
    """Call it when a request is about to undo an order that it does not name."""
    if by.is_undated:
        raise Undated(undoing)


def seen_in(headers: Mapping[str, str], name: str = SEEN_HEADER) -> float | None:
    try:
        seen = msgspec.convert(headers[name], float, strict=False) if name in headers else None
    except msgspec.ValidationError:
        seen = math.nan
    if seen is not None and not math.isfinite(seen):
        raise TollgateError(f"the header {name} must be a number")
    return seen


class LateRequests:
    """A restore loses orders and their dates. So a date from before it counts as older than every order."""

    def __init__(self, index: int, is_store_current: Callable[[], bool]) -> None:
        self._is_store_current = is_store_current
        # By kind of record, an event that is no earlier than the last. Any may precede the term.
        self._last: dict[type[r.Fact], float] = {
            kind: index for kinds in _COULD_UNDO.values() for kind in kinds
        }
        self._index: float = index

    def observe(self, records: Iterable[r.Record], index: int) -> None:
        self._index = max(self._index, index)
        kinds = set(map(type, records))
        for kind in self._last.keys() if r.Restored in kinds else self._last.keys() & kinds:
            self._last[kind] = self._index

    @contextlib.contextmanager
    def serving(self, path: str, seen: float | None) -> Iterator[None]:
        """`seen` is an event that the sender knew of."""
        action = path.rpartition("/")[2]
        if seen is not None and action in _COULD_UNDO and not self._is_recent(seen, action):
            raise self._refusal("it could undo one")
        if kind := _ORDERS.get(action):
            # An order may write no record, so it is dated between the last event and the next.
            self._last[kind] = self._index = math.nextafter(self._index, math.inf)
        try:
            yield
        except Undated as undoing:
            raise self._refusal(str(undoing)) from None

    def _is_recent(self, seen: float, action: str) -> bool:
        # While the store may be a backup, a later date than it knows may come from the lost records.
        is_own = self._is_store_current() or seen % 1 >= _PROVISIONAL
        return is_own and seen >= self._last_undone_by(action)

    def _last_undone_by(self, action: str) -> float:
        return max(self._last[kind] for kind in _COULD_UNDO[action])

    def _refusal(self, undoing: str) -> Undated:
        if not self._is_store_current():
            self._index = max(self._index, math.floor(self._index) + _PROVISIONAL)
        # It is the latest date, so that `Repeats` has little to read.
        index = self._index
        refusal = Undated(
            f"this request may be older than an order, and {undoing}: if you still mean it, send it again"
            f" with the header `{SEEN_HEADER}: {index}`"
        )
        refusal.facts = {"index": index}
        return refusal
