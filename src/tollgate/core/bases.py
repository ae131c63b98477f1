"""Chooses the commit of main that a chain build's job compares its tree with.

A job may test only what differs from that base, so a newer base can mean fewer tests. Say that B breaks a
test of A's. The build of main+A+B fails. Once A has landed, the same tree on the new main would skip that
test, and B would land as a flake. So a retry or a carrier gets the base of the build that failed.
"""

from collections.abc import Iterator

from tollgate.core.model import Base, Build, Candidate
from tollgate.core.state import State

# A shared base adds landed changes to the diff, and so tests to the run. That is worth it only with some
# changes ahead, and only up to so many landed changes for each of them.
SHARED_FROM_AHEAD, MOST_LANDED_PER_AHEAD = 4, 4


def of_main(state: State) -> Base:
    return Base(state.root.depth, state.main)


def of_chain_build(state: State, candidate: Candidate, max_carry: int) -> Base:
    """Main, unless a build that this one may have to stand in for has an older base.

    That includes the nearest one that is still running. Main moves every few seconds in a busy queue, so
    otherwise the next build could hardly ever carry a flake. Nor is its base newer than that of a build on
    top of it: that one might fail a test which this one skips, and the wrong change would be blamed.
    """
    main = of_main(state)
    carried = list(_carried(state, candidate, max_carry))
    builds = [build for each in carried for build in state.chain_builds(each)]
    matched = [build for build in builds if build.failure]
    nearest = next((build for build in builds if build.live), None)
    ahead = candidate.depth - main.depth - 1
    if (
        nearest
        and ahead >= SHARED_FROM_AHEAD
        and main.depth - nearest.base_depth <= MOST_LANDED_PER_AHEAD * ahead
    ):
        matched.append(nearest)
    before_promotion = (state.failed_bases.get(each.change or 0, main) for each in carried)
    own = candidate.oldest_base or main
    return min(own, *before_promotion, *(Base(build.base_depth, build.base) for build in matched))


def stranded(state: State, failed: Candidate, max_carry: int) -> Candidate | None:
    """This one or one just ahead, if all the builds that would carry its failure began on too new a base."""
    carried = _carried(state, failed, max_carry)
    have_failed = (each for each in carried if any(build.failure for build in state.chain_builds(each)))
    return next((each for each in have_failed if _is_stranded(state, each, max_carry)), None)


def _is_stranded(state: State, candidate: Candidate, max_carry: int) -> bool:
    hopeful, behind = list[Build](), candidate
    position = state.position(state.changes[candidate.change or 0])
    for id in state.queue[position + 1 : position + max_carry]:
        hopeful += state.chain_builds(behind)
        if not (child := state.child(behind, id)):
            break
        behind = child
    hopeful = [
        build for build in (*hopeful, *state.chain_builds(behind)) if build.live or build.state == "passed"
    ]
    return bool(hopeful) and not any(state.can_land(build, candidate) for build in hopeful)


def _carried(state: State, candidate: Candidate, max_carry: int) -> Iterator[Candidate]:
    """The candidate, and those just ahead that could land on its pass."""
    yield candidate
    position = state.position(state.changes[candidate.change or 0])
    for id in reversed(state.queue[max(0, position + 1 - max_carry) : position]):
        candidate = state.candidates[candidate.parent or 0]
        if candidate.change != id or state.passed(candidate):
            return
        yield candidate
