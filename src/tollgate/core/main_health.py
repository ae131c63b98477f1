"""Tells a broken change from a broken main, and looks for the fix while main is red."""

from tollgate.core import rules
from tollgate.core.model import Build, Candidate, Change
from tollgate.core.pauses import Pauses
from tollgate.core.planner import Planner
from tollgate.core.state import RED_AFTER_FAILURES, State

FIRST = -(10**9)
MAX_RETEST_SECONDS = 60.0
# How far down the queue to look for a build that will clear main.
NEXT_IN_LINE = 16
SEARCH = "looks for a change that repairs main"


def watch_main(state: State, planner: Planner, pauses: Pauses) -> float | None:
    """Keeps a build of bare main going exactly while a verdict may depend on it. Returns when to retest."""
    builds = [build for build in state.builds_of(state.root) if build.kind == "main"]
    live = next((build for build in builds if build.live), None)
    why = _doubt(state, planner, pauses)
    if live and not why and live.priority == FIRST:
        planner.cancel(live, "main is no longer in doubt")
    if live or not why:
        return None
    if state.health == "red" and builds:
        wait = min(state.main_failures - RED_AFTER_FAILURES, MAX_RETEST_SECONDS)
        # A clock that went back must not put the retest off.
        if planner.now < (due := (builds[-1].ended_at or 0) + wait) <= planner.now + wait:
            return due
    planner.start(state.root, "main", FIRST, why)
    return None


def _doubt(state: State, planner: Planner, pauses: Pauses) -> str | None:
    if state.main_failures:
        return "main failed its last test"
    if not state.queue:
        return None
    head = state.child(state.root, state.queue[0])
    if head and (failures := planner.failures(head)) and not state.passed(head):
        if not (rules.main_is_cleared(state, head, pauses.machines) or _answer_is_coming(state, failures[0])):
            return f"tells whether change {head.change} fails, or main does"
    # In a short pool the head's own build comes first: if it passes, main is settled too.
    elif not state.main_passed and planner.capacity > 2:
        return "main has not been tested"
    return None


def _answer_is_coming(state: State, failed: Build) -> bool:
    """A build that began during the failed one would clear main sooner than a new one, and is free."""
    return state.main_passed and any(
        failed.started_index < build.started_index < failed.ended_index and not build.failure
        for id in state.queue[1:NEXT_IN_LINE]
        for build in state.builds_of(state.changes[id])
        if build.live and not build.only
    )


def _alone(state: State, change: Change) -> Candidate | None:
    """The candidate with only this change and its parents, if there is one."""
    candidate: Candidate | None = state.root
    for member in state.with_parents(change):
        candidate = candidate and state.child(candidate, member.id)
    return candidate


def likely_fix(state: State) -> Change | None:
    """While main is red, the first queued change that passes on it."""
    if state.health == "red":
        for change in map(state.changes.__getitem__, state.queue):
            if change.builds and (alone := _alone(state, change)) and state.passed(alone):
                return change
    return None


def search_fix(state: State, planner: Planner) -> None:
    """Takes the policy's place while main is red: tries each change alone, and lands a head that passes."""
    for build in state.live():
        if build.state == "waiting" and build.kind != "main" and build.why != SEARCH:
            planner.cancel(build, "main is red")
    front, candidate = [], state.root
    for id in state.queue[: planner.max_carry]:
        if not (child := state.child(candidate, id)):
            break
        candidate = child
        front.append(child)
    if passed := next(filter(None, map(state.passed, front)), None):
        planner.land([passed])
    main_fails = {build.failure.test for build in state.builds_of(state.root) if build.failure} - {None}
    # The head may have been promoted as the fix. After it the newest are the likeliest.
    for id in (*state.queue[:1], *reversed(state.queue)):
        if planner.spent or planner.room + (id == state.queue[0]) <= 0:
            break
        _try_alone(state, planner, state.changes[id], main_fails)


def _try_alone(state: State, planner: Planner, change: Change, main_fails: set[str | None]) -> None:
    candidate = state.root
    for member in state.with_parents(change):
        if (candidate := planner.extend(candidate, member)).broken:
            return
    tries: list[Build] = [b for b in state.chain_builds(candidate) if b.state not in ("cancelled", "lost")]
    # A failure that is not plainly main's own may be a flake of the fix, so it gets one more try.
    settled = any(build.failure is None or build.failure.test in main_fails for build in tries)
    if not settled and len(tries) < 2:
        planner.start(candidate, "chain", FIRST + 1 if change is state.head else -change.id, SEARCH)


def end_search(state: State, planner: Planner) -> None:
    for build in state.live():
        if build.why == SEARCH and build.change not in state.queue[:1]:
            planner.cancel(build, "main passes again")
