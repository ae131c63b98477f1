"""Brings a state up to the format of a new term.

This runs just before the term's `elected` record is applied, on the leader and in every replay. So each old
record replays on the state that it was written for.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from tollgate.core.appeals.model import RUN_REASONS
from tollgate.core.state import State


def begin_format(state: State, new_format: int) -> None:
    if state.format < 4 <= new_format:
        _begin_format_4(state)
    if state.format < 6 <= new_format:
        _begin_format_6(state)
    if state.format < 7 <= new_format:
        state.awaits_sealing_choice = True
        _restart_proofs(state)


def _begin_format_4(state: State) -> None:
    """Earlier formats showed every ending, kept no orders on the origin, and stored no ids of pauses."""
    state.unsaved.clear()
    # The election counts as an order, so that the origin is given all that are in force.
    state.orders_index = state.event_index(state.index + 1)
    state.pauses = [replace(each, id=each.id or number) for number, each in enumerate(state.pauses, 1)]


def _begin_format_6(state: State) -> None:
    for id in taken_along(state, [id for id in state.queue if state.changes[id].urgent]):
        state.changes[id].taken_along = True


def _restart_proofs(state: State) -> None:
    """Old records replay by today's rules, which may not excuse a failure that the rules of its day did.

    So no earlier failure or control counts towards a verdict. The failures still count against a landing.
    """
    state.blame_from = state.index
    for build in state.builds.values():
        if build.reason in RUN_REASONS and not build.excused:
            build.excused = build.excused_by_guess = True


def taken_along(state: State, promoted: Sequence[int]) -> tuple[int, ...]:
    """Before format 6, a promotion did not say which change was named. Its parents count as taken along."""
    needed = {id for each in promoted for id in state.changes[each].needs}
    return tuple(id for id in promoted if id in needed)
