"""The part of `apply` for an admin's orders: the pauses that wait for one, and when the last was given."""

from msgspec.structs import replace

from tollgate.core import records as r
from tollgate.core.limits import MOST_FORCED_OFF
from tollgate.core.model import Pause
from tollgate.core.state import State


def note_order(state: State) -> None:
    state.orders_index = state.event_index(state.index)


def forced_off(state: State, record: r.ForcedOff) -> None:
    known = state.forced_off | {c: max(id, state.forced_off.get(c, 0)) for c, id in record.commits.items()}
    state.forced_off = dict(sorted(known.items(), key=lambda each: each[::-1])[-MOST_FORCED_OFF:])
    note_order(state)


def pause(state: State, record: r.Paused) -> None:
    kind = record.kind
    state.pauses.pop(kind, None)
    id = state.event_index(state.index)
    state.pauses[kind] = Pause(kind, record.reason, record.change, record.by, id, came_back=record.came_back)
    if kind == "admin":
        note_order(state)


def resume(state: State, record: r.Resumed) -> None:
    kinds = list(state.pauses)
    ended = record.ended or [kind for kind in kinds if kind != "restored" or kind == kinds[-1]]
    left = (state.pauses[kind] for kind in kinds if kind not in ended)
    state.pauses = {each.kind: each if record.named else replace(each, outlasted=True) for each in left}
    state.resumed_index = state.index
    if "admin" in ended or ("restored" in ended and state.untraced):
        note_order(state)
    if "restored" in ended:
        state.untraced.clear()


def begin_format_4(state: State) -> None:
    """Earlier formats showed every ending, kept no orders on the origin, and stored no ids of pauses."""
    state.unsaved.clear()
    note_order(state)
    numbered = enumerate(state.pauses.values(), 1)
    state.pauses = {each.kind: replace(each, id=each.id or number) for number, each in numbered}
