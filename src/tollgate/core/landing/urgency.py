"""Which changes may pass an admin's pause: those that were named, and the parents that they still need."""

from collections.abc import Container

from tollgate.core.model import Candidate, Change, Step
from tollgate.core.state import State


def was_named(change: Change) -> bool:
    return change.urgent and not change.taken_along


def may_land_in_a_pause(state: State, step: Step, held: Container[int]) -> bool:
    """Whether a step of urgent changes may land.

    A parent that was taken along waits for the pass of a named change that needs it and is not `held`.
    """
    if not (parents := {id for id in step.changes if state.changes[id].taken_along}):
        return True
    top = state.candidates[state.builds[step.build].candidate]
    named = (each for each in filter(was_named, _urgent(state)) if each.id not in held)
    passed = (each for each in named if each.id in step.changes or _has_passed_on(state, each, top))
    return parents.issubset(member.id for member in state.with_parents(*passed))


def _has_passed_on(state: State, change: Change, below: Candidate) -> bool:
    """Whether the change has passed on top of `below`, by a build of its own or by one that can carry it."""
    for candidate in filter(None, map(state.candidates.get, change.candidates)):
        is_on_top = not candidate.void and any(
            each.parent == below.id for each in state.lineage(candidate, below.depth)
        )
        if is_on_top and (state.passed(candidate) or state.passes_on_top(candidate, 1)):
            return True
    return False


def may_strand_parents(state: State, ended: Change) -> bool:
    """Whether its ending can leave a parent urgent for nothing. One that lands after its parents can't."""
    return ended.urgent and (ended.state != "merged" or any(map(state.is_queued, ended.needs)))


def drop_needless(state: State) -> bool:
    """Ends the urgency of parents whose named change can no longer land. Returns whether there were any."""
    taken_along = [each for each in _urgent(state) if each.taken_along]
    needed = _needed(state) if taken_along else ()
    needless = [each for each in taken_along if each.id not in needed]
    for change in needless:
        change.urgent = change.taken_along = False
    return bool(needless)


def held_back(state: State) -> tuple[int, ...]:
    """The urgent changes that can land, in order, if a change that is no longer urgent is ahead of one."""
    needed = _needed(state)
    changes = tuple(each.id for each in _urgent(state) if each.id in needed)
    return () if changes == tuple(state.queue[: len(changes)]) else changes


def front(state: State) -> list[int]:
    """The queue up to its last urgent change. A doomed one may be behind a parent that is urgent no more."""
    urgent = _urgent(state)
    return state.queue[: state.queue.index(urgent[-1].id) + 1] if urgent else []


def _urgent(state: State) -> list[Change]:
    return [change for change in map(state.changes.__getitem__, state.queue) if change.urgent]


def _needed(state: State) -> set[int]:
    """The named changes that can still land, and their parents."""
    stacks = state.with_parents(*filter(was_named, _urgent(state)))
    parents = map(state.changes.get, set[int]().union(*(member.needs for member in stacks)))
    can_land = {each.id for each in parents if each and each.state == "merged"}
    for member in stacks:
        if can_land.issuperset(member.needs):
            can_land.add(member.id)
    named = (each for each in stacks if was_named(each) and each.id in can_land)
    return {member.id for member in state.with_parents(*named)}
