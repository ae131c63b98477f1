"""The part of `apply` for an admin's orders: the pauses that wait for one, and when the last was given."""

from tollgate.core import records as r
from tollgate.core.model import MOST_FORCED_OFF, Pause
from tollgate.core.state import State

# Brief ones, as when main is read again, must not push the others out.
MOST_PAST_PAUSES, LEAST_PAST_PAUSE_SECONDS = 50, 1.0


def note_order(state: State) -> None:
    state.orders_index = state.event_index(state.index)


def forced_off(state: State, record: r.ForcedOff) -> None:
    known = state.forced_off | {c: max(id, state.forced_off.get(c, 0)) for c, id in record.commits.items()}
    state.forced_off = dict(sorted(known.items(), key=lambda each: each[::-1])[-MOST_FORCED_OFF:])
    note_order(state)


def pause(state: State, record: r.Paused) -> None:
    kind = record.kind
    if record.replaces:
        state.pauses = [each for each in state.pauses if each.kind != kind]
    id, since = record.first_id or state.event_index(state.index), record.first_at or record.at
    state.pauses.append(
        Pause(
            kind, record.reason, record.change, record.by, id, since, record.start, record.until, record.key
        )
    )
    if record.start is not None:
        unplan_pause(state, id)
    elif kind == "admin":
        note_order(state)


def plan_pause(state: State, record: r.PausePlanned) -> None:
    id, start = record.first_id or state.event_index(state.index), record.start
    state.planned_pauses.append(
        Pause("admin", record.reason, None, record.by, id, start, start, record.until, record.key)
    )
    note_order(state)


def unplan_pause(state: State, id: int) -> None:
    state.planned_pauses = [each for each in state.planned_pauses if each.id != id]


def pause_changed(state: State, record: r.PauseChanged) -> None:
    if not state.announced_pause:
        state.paused_at = record.at
    elif not record.kind:
        waited_before = state.paused_at - max(state.progress_at, state.stall_from)
        state.stall_from = record.at - max(0.0, waited_before)
        if record.at - state.paused_at >= LEAST_PAST_PAUSE_SECONDS:
            state.past_pauses = (*state.past_pauses, (state.paused_at, record.at))[-MOST_PAST_PAUSES:]
    state.announced_pause = record.kind
    state.announced_kinds = tuple(each.kind for each in record.holding or ())


def resume(state: State, record: r.Resumed) -> None:
    kinds = [each.kind for each in state.pauses]
    ended = record.ended or [kind for kind in kinds if kind != "restored" or kind == kinds[-1]]
    if record.ids:
        state.pauses = [each for each in state.pauses if each.id not in record.ids]
    else:
        state.pauses = [each for each in state.pauses if each.kind not in ended]
    state.resumed_index = state.index
    if ("admin" in ended and not record.expired) or ("restored" in ended and state.untraced):
        note_order(state)
    if "restored" in ended:
        state.untraced.clear()


def end_pause_over(state: State, change: int) -> None:
    if (pause := state.pause_of("deadly_builds")) and pause.change == change:
        state.pauses.remove(pause)
