"""Recognises an outage that was over before main could be found red.

It looks like a break at first: a build fails, and so do all that start after it. But then one of those trees
passes. Left standing, each of the other failures would make a suspect, and then be learnt as a flake.
"""

from collections.abc import Iterable

from tollgate.core.model import Build
from tollgate.core.state import State


def struck_with(state: State, flake: Build) -> list[Build]:
    """The builds of the outage to which this failure of a good tree was due. None if it was a mere flake."""
    reach = state.thresholds.outage_neighbours
    before = _failed_alike(state, flake, range(flake.id - 1, max(0, flake.id - reach), -1))
    after = _failed_alike(state, flake, range(flake.id, min(state.next_build, flake.id + reach)))
    return [*before, *after] if len(before) + len(after) >= state.thresholds.outage_failures else []


def _failed_alike(state: State, flake: Build, ids: Iterable[int]) -> list[Build]:
    """Up to the first build that shows that the test system worked."""
    assert flake.failure
    found, seconds, further = [], flake.failure.seconds, state.thresholds.outage_further_factor
    for build in filter(None, map(state.builds.get, ids)):
        if build.is_of_ladder:
            continue
        if build.failure and build.failure.test == flake.failure.test:
            found.append(build)
            continue
        # A pass that was much quicker had other tests to run.
        if build.seconds > (seconds / 2 if build.state == "passed" else further * seconds):
            break
    return found
