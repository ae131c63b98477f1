"""Chooses the commit of main that a chain build's job compares its tree with.

A job may test only what differs from that base, so a newer base can mean fewer tests. Say that B breaks a
test of A's. The build of main+A+B fails. Once A has landed, the same tree on the new main would skip that
test, and B would land as a flake. So a retry or a carrier gets the base of the build that failed.

What an older base can't show is left to `debts`.

An old base also keeps a slow change's tests in the run after it has landed. So it is kept only where a
failure, or a build that may yet fail, calls for it.

None of this applies if every job declares `runs_all_tests`. A chain build's base is then main.
"""

from collections.abc import Iterator

from tollgate.core.model import Base, Build, Candidate, shows
from tollgate.core.state import State

# A shared base adds landed changes to the diff, and so tests to the run. That is worth it only with some
# other changes in the chain, and only up to so many landed changes for each of them.
SHARED_FROM_OTHERS, MOST_LANDED_PER_OTHER = 4, 4
# Below this, one more build of a suspect costs as much as leaving a slow landing out saves.
LEAST_SLOW_SECONDS = 10


def of_main(state: State) -> Base:
    return Base(state.root.depth, state.main)


def oldest_in_use(state: State) -> Base | None:
    """By a failure of a queued change, or by a chain build that may yet fail."""
    if state.runs_all_tests:
        return None
    live = (
        each for each in state.live() if each.kind == "chain" and not state.candidates[each.candidate].void
    )
    return min([*state.failed_bases.values(), *map(Base.of, live)], default=None)


def of_chain_build(state: State, candidate: Candidate, max_carry: int) -> Base:
    """Main, unless a build that this one may have to stand in for has an older base.

    That includes the nearest one that is still running. Main moves every few seconds in a busy queue, so
    otherwise the next build could hardly ever carry a flake.
    """
    if state.runs_all_tests:
        return of_main(state)
    carried = _carried(state, candidate, max_carry)
    may_bind = (each for each in {*_that_may_bind(state, candidate, max_carry)} if not state.is_slow(each))
    base = min(filter(None, [required(state, candidate, max_carry), candidate.oldest_base, *may_bind]))
    nearest = next((build for each in carried for build in state.chain_builds(each) if build.live), None)
    # Near the front of a long chain, a flake that nothing can carry holds up all the rest.
    others = max(candidate.depth - state.root.depth, min(len(state.queue), len(state.live_builds))) - 1
    if (
        nearest
        and others >= SHARED_FROM_OTHERS
        and state.root.depth - nearest.base_depth <= MOST_LANDED_PER_OTHER * others
        and not state.is_slow(Base.of(nearest))
    ):
        return min(base, Base.of(nearest))
    return base


def of_trial(state: State, suspect: Candidate, max_carry: int) -> Base:
    """Leaves a slow landing out, unless the suspect passes without it. Only a landing must repay a debt."""
    base, slow = of_chain_build(state, suspect, max_carry), state.slow_landing
    passes = (each for each in state.chain_builds(suspect) if each.state == "passed")
    is_worth_it = state.is_slow(base) and not any(passes)
    return slow.base if slow and slow.seconds >= LEAST_SLOW_SECONDS and is_worth_it else base


def _that_may_bind(state: State, candidate: Candidate, max_carry: int) -> Iterator[Base]:
    """The bases of builds, in any future, whose failure would bar a pass on a newer one."""
    for carried in _carried(state, candidate, max_carry):
        for each in filter(None, map(state.candidates.get, state.changes[carried.change or 0].candidates)):
            if each.oldest_base and not each.void and each is not carried:
                yield each.oldest_base
    # Those behind it will be built on top of it.
    place = state.changes[candidate.change or 0].place
    yield from (base for base, places in state.indexes.failed_places.items() if places[-1] > place)


def required(state: State, candidate: Candidate, max_carry: int) -> Base:
    """The newest base on which its pass can land it, and those that it carries.

    Nor is it newer than that of a build on top: that one might fail a test which this one skips, and the
    wrong change would be blamed.
    """
    carried = (each.change or 0 for each in _carried(state, candidate, max_carry))
    failed = (
        state.failed_bases.get(id) for id in carried if not would_slow(state, id, candidate.change or 0)
    )
    return min([of_main(state), *filter(None, failed), *state.bases_on_top(candidate)])


def would_slow(state: State, carried: int, carrier: int) -> bool:
    """Whether only the `carried` change owes a slow landing's tests. It then needs a pass of its own.

    A carrier that failed would owe them too, and hand them on. But a red main may need both changes at once.
    """
    owes_them = state.is_slow(state.failed_bases.get(carried))
    return owes_them and not state.is_slow(state.failed_bases.get(carrier)) and state.health != "red"


def selects_all_of(state: State, build: Build, other: Build) -> bool:
    """Whether its diff shows all that the other's does, apart from their changes."""
    return state.runs_all_tests or (build.base_depth <= other.base_depth and shows(build.also, other.also))


def stranded(state: State, failed: Candidate, max_carry: int) -> Candidate | None:
    """This one or one just ahead, if all the builds that would carry its failure showed too little."""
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
    has_carriers = any(build.candidate != candidate.id for build in hopeful)
    return has_carriers and not any(state.can_land(build, candidate) for build in hopeful)


def _carried(state: State, candidate: Candidate, max_carry: int) -> Iterator[Candidate]:
    """The candidate, and those just ahead that could land on its pass."""
    yield candidate
    position = state.position(state.changes[candidate.change or 0])
    if state.health == "red":
        max_carry = max(max_carry, candidate.depth - state.root.depth)
    for id in reversed(state.queue[max(0, position + 1 - max_carry) : position]):
        candidate = state.candidates[candidate.parent or 0]
        if candidate.change != id or state.passed(candidate):
            return
        yield candidate
