"""Chooses the commit of main that a chain build's job compares its tree with.

A job may test only what differs from that base, so a newer base can mean fewer tests. Say that B breaks a
test of A's. The build of main+A+B fails. Once A has landed, the same tree on the new main would skip that
test, and B would land as a flake. So a retry or a carrier gets the base of the build that failed.
"""

from collections.abc import Iterator
from typing import NamedTuple

from tollgate.core.model import Candidate
from tollgate.core.state import State

# A shared base adds landed changes to the diff: at most this many for each queued change in it.
MOST_LANDED_SHARE = 0.5


class Base(NamedTuple):
    depth: int
    commit: str


def of_main(state: State) -> Base:
    return Base(state.root.depth, state.main)


def of_chain_build(state: State, candidate: Candidate, max_carry: int) -> Base:
    """Main, unless a build that this one may have to stand in for has an older base.

    That includes builds which are still running. Main moves every few seconds in a busy queue, so otherwise
    the next build could hardly ever carry a flake.
    """
    base = of_main(state)
    oldest_shared = base.depth - MOST_LANDED_SHARE * (candidate.depth - base.depth - 1)
    for carried in _carried(state, candidate, max_carry):
        for build in state.chain_builds(carried):
            if build.failure or (build.live and build.base_depth >= oldest_shared):
                base = min(base, Base(build.base_depth, build.base))
    return base


def _carried(state: State, candidate: Candidate, max_carry: int) -> Iterator[Candidate]:
    """The candidate, and those just ahead that could land on its pass."""
    yield candidate
    position = state.position(state.changes[candidate.change or 0])
    for id in reversed(state.queue[max(0, position + 1 - max_carry) : position]):
        candidate = state.candidates[candidate.parent or 0]
        if candidate.change != id or state.passed(candidate):
            return
        yield candidate
