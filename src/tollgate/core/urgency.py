"""Which changes may pass an admin's pause: those that were named, and the parents that they still need."""

from tollgate.core.model import Change
from tollgate.core.state import State


def was_named(change: Change) -> bool:
    return change.urgent and not change.taken_along


def drop_needless(state: State) -> None:
    """Ends the urgency of the parents whose named change has left the queue, or can no longer land."""
    needed = _needed(state)
    for change in _urgent(state):
        if change.taken_along and change.id not in needed:
            change.urgent = change.taken_along = False


def held_back(state: State) -> tuple[int, ...]:
    """The urgent changes that can land, in order, if a change that is no longer urgent is ahead of one."""
    needed = _needed(state)
    changes = tuple(each.id for each in _urgent(state) if each.id in needed)
    return () if changes == tuple(state.queue[: len(changes)]) else changes


def _urgent(state: State) -> list[Change]:
    return [change for change in map(state.changes.__getitem__, state.queue) if change.urgent]


def _needed(state: State) -> set[int]:
    needed: set[int] = set()
    for change in filter(was_named, _urgent(state)):
        stack = state.with_parents(change)
        parents = (state.changes.get(id) for member in stack for id in member.needs)
        if all(each and each.state in ("queued", "merged") for each in parents):
            needed.update(member.id for member in stack)
    return needed
