"""An admin's standing orders, from the state to the fence and back."""

import itertools
from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from tollgate.core import records as r
from tollgate.core.model import Change, Pause
from tollgate.core.quarantine import orders as quarantine_orders
from tollgate.core.state import State
from tollgate.git.origin.fence import AdminCommands, Freeze, Promotion
from tollgate.migrate import term


def orders_of(state: State) -> AdminCommands:
    promoted = itertools.takewhile(is_promoted, map(state.changes.__getitem__, state.queue))
    runs = itertools.groupby(promoted, lambda change: (change.urgent, change.promoted_by))
    freezes = list(_freezes(state))
    oldest = freezes.pop(0) if state.pause_of("admin") else None
    return AdminCommands(
        state.orders_index,
        oldest,
        tuple(sorted(state.drained)),
        tuple(_promotion(list(run)) for _, run in runs),
        tuple(sorted(state.untraced)),
        state.forced_off,
        state.main,
        tuple(freezes),
        tuple(state.quarantine.tests.values()),
    )


def _promotion(alike: Sequence[Change]) -> Promotion:
    taken_along = tuple(each.id for each in alike if each.taken_along)
    return Promotion(tuple(each.id for each in alike), alike[0].urgent, alike[0].promoted_by, taken_along)


def _freezes(state: State) -> dict[Freeze, Pause]:
    admins = (each for each in (*state.pauses, *state.planned_pauses) if each.kind == "admin")
    return {
        Freeze(each.detail, each.by, each.id, each.since, each.start, each.until, each.key): each
        for each in admins
    }


def lack_something(saved: AdminCommands, state: State) -> bool:
    """A landing need not be in them, since the fence names that anyway."""
    is_pushed = state.outside_push is not None and state.outside_push[0] == state.main
    return state.orders_index > saved.index or (is_pushed and state.main != saved.main)


def is_promoted(change: Change) -> bool:
    return change.place != change.id or change.urgent or bool(change.promoted_by)


def with_last_seen(state: State, told: AdminCommands | None, seen: AdminCommands) -> AdminCommands:
    """The origin's orders, and what holds changes back in those that a coordinator last saw.

    Its folder may be from a record that an earlier restore has replaced, so it ends and undoes nothing.
    """
    told = told or AdminCommands(0)
    newest = max(orders_of(state), told, key=lambda each: each.index)
    if seen.index > newest.index:
        more = (each for each in seen.freezes if each not in newest.freezes)
        told = replace(newest, index=seen.index, more_freezes=(*newest.more_freezes, *more))
    return told


def catching_up(state: State, told: AdminCommands, now: float, time_of_day: float) -> Iterator[r.Record]:
    """The records that give the state these orders, unless its own are newer."""
    if told.index <= (own := orders_of(state)).index:
        return
    yield from _catching_up_pauses(state, told.freezes, now, time_of_day)
    yield from quarantine_orders.catching_up(state, told.quarantined, now, time_of_day)
    for machine in sorted({*told.drained} ^ {*own.drained}):
        yield r.Drained(now, machine, machine not in own.drained)
    if told.forced_off != own.forced_off:
        yield r.ForcedOff(now, told.forced_off)
    queued = set(state.queue)
    for promotion in reversed(told.promoted) if told.promoted != own.promoted else ():
        if changes := tuple(filter(queued.__contains__, promotion.changes)):
            taken_along = promotion.taken_along
            if taken_along is None:
                taken_along = term.taken_along(state, changes) if promotion.urgent else ()
            yield r.Promoted(now, changes, promotion.urgent, promotion.by, taken_along)


def _catching_up_pauses(
    state: State, told: Sequence[Freeze], now: float, time_of_day: float
) -> Iterator[r.Record]:
    own = _freezes(state)
    used = {each.id for each in (*state.pauses, *state.planned_pauses)}
    # Another gate's admins have not ended a pause that was given to this one.
    ended = [] if state.took_over else [pause for freeze, pause in own.items() if freeze not in told]
    yield from (r.PauseCancelled(now, each.id) for each in ended if each in state.planned_pauses)
    if begun := [each for each in ended if each in state.pauses]:
        yield r.Resumed.of(now, begun)
    for freeze in itertools.filterfalse(own.__contains__, told):
        # Another gate's id may be in use here.
        id = 0 if state.took_over and freeze.id in used else freeze.id
        if freeze.until and freeze.until <= time_of_day:
            continue
        if freeze.start:
            # If its time has come, the next step begins it before anything is decided.
            yield r.PausePlanned(now, freeze.reason, freeze.by, freeze.start, freeze.until, id, freeze.key)
        else:
            yield r.Paused(
                now,
                freeze.reason,
                by=freeze.by,
                came_back=True,
                replaces=False,
                first_id=id,
                first_at=freeze.since,
                until=freeze.until,
                key=freeze.key,
            )
