"""The transitions of what the state knows about bases. Only `apply` calls these, and `bases` reads them."""

from collections.abc import Iterable
from itertools import takewhile

from tollgate.core.model import Base, Build, Candidate, SlowLanding
from tollgate.core.state import State

# A straggler or a slow machine takes up to about three times as long as usual.
SLOW_FACTOR = 4


def note_base(state: State, build: Build) -> None:
    """Brings `oldest_base` up to date for a build that was planned, or has ended."""
    for each in state.lineage(state.candidates[build.candidate], state.root.depth):
        binding = (build for build in state.chain_builds(each) if build.live or build.binds)
        oldest = min([*map(Base.of, binding), *state.bases_on_top(each)], default=None)
        if oldest == each.oldest_base:
            return
        each.oldest_base = oldest


def build_ended(state: State, build: Build) -> None:
    """Once a tree fails without the slow landing too, the failures on slow bases stop binding other builds.

    That holds for the trees on top as well. Such a failure binds again if its own tree then passes.
    """
    note_base(state, build)
    candidate = state.candidates[build.candidate]
    if build.kind != "chain" or not state.slow_landing or state.is_slow(Base.of(build)):
        return
    if build.state == "passed":
        _mark(state, [candidate], repeated=False)
    elif build.reason == "tests" and not build.excused and state.is_slow(candidate.oldest_base):
        _mark(state, state.subtree(candidate), repeated=True)


def _mark(state: State, candidates: Iterable[Candidate], *, repeated: bool) -> None:
    for build in (build for each in candidates for build in state.chain_builds(each)):
        if build.failure and state.is_slow(Base.of(build)):
            build.repeated = repeated
            note_base(state, build)


def keep_failed(state: State, tops: Iterable[int]) -> None:
    """Keeps the bases of failed builds. Call it before these candidates, and those on top, become void.

    The first failure on a branch may explain the rest. Any change in it may have caused it, back to the last
    that has passed. Only their later builds take its base, so no pass is thrown away.
    """
    kept, stack = state.failed_bases, [state.candidates[top] for top in tops if top in state.candidates]
    while stack:
        if (candidate := stack.pop()).void:
            continue
        failed = [Base.of(each) for each in state.chain_builds(candidate) if each.binds and not each.excused]
        if not failed or candidate is state.root or state.passed(candidate):
            stack += (state.candidates[child] for child in candidate.children.values())
            continue
        lineage = state.lineage(candidate, state.root.depth)
        for each in takewhile(lambda each: not state.passed(each), lineage):
            if each.change and state.changes[each.change].state == "queued":
                kept[each.change] = min(*failed, kept.get(each.change, failed[0]))


def main_replaced(state: State) -> None:
    """Call it while the root is still the old one. Depths are about to start again from 0."""
    keep_failed(state, [state.root_id])
    oldest = min(state.failed_bases.values(), default=None)
    if oldest is None:
        state.base_before_push = ""
    elif oldest.depth or not state.base_before_push:
        state.base_before_push = oldest.commit
    state.failed_bases = dict.fromkeys(state.failed_bases, Base(0, state.main))
    state.slow_landing = None


def landed(state: State, passed: Build) -> None:
    """Notes a slow landing.

    It is none if the last pass was slow too, since the suite has then grown. Nor is it one if a pass on top
    was quick, since this build then only straggled.
    """
    usual = max(state.trend.median_run_seconds, state.landed_seconds)
    state.landed_seconds = seconds = passed.seconds
    if seconds > SLOW_FACTOR * usual:
        on_top = (build for each in state.subtree(state.root) for build in state.chain_builds(each))
        if not any(build.state == "passed" and build.seconds < seconds / 2 for build in on_top):
            state.slow_landing = SlowLanding(Base(state.root.depth, state.main), seconds)
