"""The front of the queue, for policies in which a later pass may carry a change."""

import math
from collections.abc import Callable, Iterator
from itertools import islice

from tollgate.core.model import MAX_PARTS_PER_PUSH, Build, Candidate
from tollgate.core.planner import Planner

# As shares of a pass's length: how much later a build may have started, and how long it may have
# run, and still be waited for rather than carried.
NEARLY_AS_OLD, OVERDUE = 0.1, 1.5
# A change that has waited so many runs lands on the first pass that can carry it.
IMPATIENT_FROM = 2.0

# Gets a candidate that the core would let fail. Gives the failed build to cite, or None to wait for more.
ToBlame = Callable[[Candidate], Build | None]


def end_front(planner: Planner, to_blame: ToBlame, straggling: float = math.inf) -> None:
    """Ends all that can end now, in one push: passes, the changes that they carry, and failures in between.

    Call it in every `plan`. A push that has waited for its turn is proposed anew in a single step.
    """
    while planner.may_land:
        front = _front(planner, to_blame, straggling)
        first = next(front, None)
        if first and (first.state == "passed" or first.reason == "refused"):
            planner.land([first, *islice(front, MAX_PARTS_PER_PUSH - 1)])
            return
        if not (first and planner.reject(first)) or planner.spent:
            return


def _front(planner: Planner, to_blame: ToBlame, straggling: float) -> Iterator[Build]:
    """The builds that decide the first changes, in the queue's order."""
    state = planner.state
    tip, ended = state.root, 0
    while ended < len(state.queue) and (candidate := state.child(tip, state.queue[ended])):
        if passed := _next_pass(planner, tip, ended, straggling):
            yield passed
            landed = state.candidates[passed.candidate]
            tip, ended = landed, ended + landed.depth - tip.depth
        elif planner.failures(candidate) and planner.is_proven(candidate) and (failed := to_blame(candidate)):
            yield failed
            ended += 1
        else:
            return


def landing_pass(planner: Planner, tip: Candidate, position: int) -> tuple[Build | None, list[Candidate]]:
    """The pass that can land the change at that position on `tip`, and the candidates that it would carry."""
    state, carried = planner.state, list[Candidate]()
    for id in state.queue[position : position + planner.max_carry]:
        if (candidate := state.child(tip, id)) is None:
            break
        if carried and not planner.may_carry(state.changes[id], state.changes[state.queue[position]]):
            break
        tip, passed = candidate, state.passed(candidate) if candidate.builds else None
        if passed and all(state.can_land(passed, each) for each in carried):
            return passed, carried
        carried.append(candidate)
    return None, []


def _next_pass(planner: Planner, tip: Candidate, position: int, straggling: float) -> Build | None:
    """The one that lands the change at that position now: its own, or that of a later change."""
    state, (passed, carried) = planner.state, landing_pass(planner, tip, position)
    own = (build for each in carried for build in state.chain_builds(each))
    is_early = passed and any(_about_to_end(each, passed, planner.now, straggling) for each in own)
    waited = planner.now - state.changes[state.queue[position]].approved_at
    is_overdue = waited > IMPATIENT_FROM * state.trend.median_run_seconds > 0
    return None if is_early and not is_overdue else passed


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
