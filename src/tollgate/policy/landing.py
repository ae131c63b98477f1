"""The front of the queue, for policies in which a later pass may carry a change."""

import math

from tollgate.core.model import Build, Candidate
from tollgate.core.planner import MAX_STEPS_PER_PUSH, Planner

# As shares of a pass's length: how much later a build may have started, and how long it may have
# run, and still be waited for rather than carried.
NEARLY_AS_OLD, OVERDUE = 0.1, 1.5


def land_front(planner: Planner, straggling: float = math.inf) -> None:
    """Lands every pass that nothing is ahead of, and with it the changes that have no pass of their own."""
    state = planner.state
    if state.landing:
        return
    passes: list[Build] = []
    carried: list[Candidate] = []
    tip = state.root
    for id in state.queue:
        candidate = state.child(tip, id)
        if candidate is None or len(carried) >= planner.max_carry or len(passes) >= MAX_STEPS_PER_PUSH:
            break
        passed = state.passed(tip := candidate)
        if passed and all(state.can_land(passed, each) for each in carried):
            own = (build for each in carried for build in state.chain_builds(each))
            if any(_about_to_end(build, passed, planner.now, straggling) for build in own):
                break
            passes.append(passed)
            carried = []
        else:
            carried.append(candidate)
    if passes:
        planner.land(passes)


def _about_to_end(build: Build, passed: Build, now: float, straggling: float) -> bool:
    """A change normally gets its own commit, so builds that merely finish out of order are not carried."""
    if not build.live or build.started_at is None or passed.started_at is None or passed.ended_at is None:
        return False
    length = passed.ended_at - passed.started_at
    as_old = build.started_at <= passed.started_at + NEARLY_AS_OLD * length
    return as_old and not build.symptoms and now - build.started_at <= min(straggling, OVERDUE * length)


def cancel_other_futures(planner: Planner, wanted: set[int], why: str) -> int:
    """Cancels the chain builds on all candidates but these. Returns how many there were."""
    builds = planner.state.builds
    others = [
        build
        for build in map(builds.__getitem__, planner.state.live_builds)
        if build.kind == "chain" and build.candidate not in wanted
    ]
    for build in sorted(others, key=lambda build: build.id):
        planner.cancel(build, why)
    return len(others)
