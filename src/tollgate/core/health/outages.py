"""Recognises an outage of the test system. See journal/outages.md.

One that fails builds early is certain as soon as main fails with them, since main has passed before. Those
builds then count as if they had never run. `outage_watch` sends that build of main, and holds the others.

Any other may be over before main can be found red. It looks like a break at first: a build fails, and so do
all that start after it. But then one of those trees passes. Left standing, each of the other failures would
make a suspect, and then be learnt as a flake.
"""

import math
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from tollgate.core.health.model import Outage
from tollgate.core.model import Build
from tollgate.core.state import State

# So many of a suspect's failures must show outside an outage, since a flake may have made it a suspect.
FEWEST_OUTSIDE = 3


def fails_early(state: State, build: Build) -> bool:
    """Whether it failed early in its run. A team's own CI says too little about when a job failed."""
    limits, failure = state.thresholds, build.failure
    if not (limits.early_failures and failure and build.reason == "tests"):
        return False
    if build.ci or build.is_spare:
        return False
    return failure.seconds < limits.early_within * state.trend.median_run_seconds


def seconds_to_get_past(state: State, failed: Build) -> float:
    """How long a build must run to show that it did not meet what failed this one."""
    assert failed.failure
    limits, run = state.thresholds, state.trend.median_run_seconds
    return limits.outage_further_factor * failed.failure.seconds + limits.outage_margin * run


def has_run_for(build: Build, seconds: float, now: float) -> bool:
    began, ended = build.began_at, now if build.ended_at is None else build.ended_at
    failed_sooner = build.failure and build.failure.seconds < seconds
    return began is not None and began + seconds <= ended and not failed_sooner


def lasts_until(state: State, outage: Outage) -> float:
    """When the outage begins to count as a broken main, so that a pause tells people about it."""
    runs = state.thresholds.longest_outage if outage.earlier < state.thresholds.most_outages else 0
    return outage.since + runs * state.trend.median_run_seconds


def is_unrelated(struck: Build, tries: Iterable[Build]) -> bool:
    """Whether no failure that counts against a suspect looks like this one of an outage."""
    counted = (each for each in tries if not each.excused)
    return not any(each.failed_like(struck) or each.named_at.keys() & struck.named_at for each in counted)


def may_explain(state: State, failures: Sequence[Build]) -> bool:
    """Whether nearly all first showed during one outage. It may strike running jobs in another way."""
    signs = [min(filter(None, (each.failed_index, each.silent_index))) for each in failures]
    outside = (sum(not first <= each <= last for each in signs) for first, last in state.outage_spans)
    return any(count < FEWEST_OUTSIDE for count in outside)


def after_failure(state: State, failed: Build) -> tuple[Outage | None, list[Build]]:
    """The outage as it stands now, and the builds that it is newly seen to have struck."""
    outage, now = state.outage, failed.ended_at or 0
    if state.main_trouble.is_red or not fails_early(state, failed):
        return outage, []
    of_main = state.builds.get(outage.build) if outage else None
    if _is_of_a_good_main(state, failed):
        if outage and of_main and failed.failed_like(of_main) and _nothing_got_past(state, of_main, failed):
            outage = replace(outage, build=failed.id)
        else:
            earlier = 0
            if outage and outage.since >= state.progress_at:
                earlier = outage.earlier + 1 if outage.is_certain else outage.earlier
            outage = Outage(failed.id, now, earlier=earlier)
        struck = _struck_with_main(state, failed, now)
    elif outage and of_main and failed.started_index < of_main.ended_index and failed.failed_like(of_main):
        struck = [failed] if outage.is_certain else _struck_with_main(state, of_main, now)
    else:
        return outage, []
    is_certain = outage.is_certain or len(struck) >= state.thresholds.early_failures
    if not is_certain or now >= lasts_until(state, outage):
        return outage, []
    return replace(outage, is_certain=True), [each for each in struck if not each.in_outage]


def _is_of_a_good_main(state: State, build: Build) -> bool:
    """Whether it builds a main that has passed those tests.

    A main that was pushed from outside may be broken, and so may tests that only a suspect selects.
    """
    candidate = state.candidates[build.candidate]
    has_passed = state.main_passed if candidate is state.root else candidate.landed
    return build.kind == "main" and has_passed and not (state.selects_tests and build.subject)


def _nothing_got_past(state: State, earlier: Build, later: Build) -> bool:
    seconds = seconds_to_get_past(state, earlier)
    ids = range(earlier.id + 1, min(later.id, earlier.id + state.thresholds.outage_neighbours))
    between = filter(None, map(state.builds.get, ids))
    return not any(
        has_run_for(each, seconds, later.ended_at or 0) and not each.failed_like(earlier) for each in between
    )


def _struck_with_main(state: State, of_main: Build, now: float) -> list[Build]:
    """Those that failed like it, and began before its end and about when builds ceased to get further.

    An outage does not reach all machines at one instant, so at its start some builds fail and some get past.
    """
    seconds, newest = seconds_to_get_past(state, of_main), state.next_build - 1
    ids = range(newest, max(0, newest - state.thresholds.outage_neighbours), -1)
    builds = [
        each for each in map(state.builds.get, ids) if each and 0 < each.started_index < of_main.ended_index
    ]
    # A failure from long before may have been a change's own, though nothing has run since.
    since = (of_main.began_at or 0) - state.thresholds.early_within * state.trend.median_run_seconds
    struck, began_from = [], -math.inf
    for build in sorted(builds, key=lambda each: -each.started_index):
        if (build.started_at or 0) < began_from:
            break
        if fails_early(state, build) and build.failed_like(of_main):
            if (build.ended_at or 0) < since:
                break
            struck.append(build)
        elif build.started_index < of_main.started_index and has_run_for(build, seconds, now):
            began_from = max(began_from, (build.started_at or 0) - seconds)
    return struck


def struck_with(state: State, flake: Build) -> list[Build]:
    """The builds of the outage to which this failure of a good tree was due. None if it was a mere flake."""
    reach = state.thresholds.outage_neighbours
    before = _failed_alike(state, flake, range(flake.id - 1, max(0, flake.id - reach), -1))
    after = _failed_alike(state, flake, range(flake.id, min(state.next_build, flake.id + reach)))
    return [*before, *after] if len(before) + len(after) >= state.thresholds.outage_failures else []


def _failed_alike(state: State, flake: Build, ids: Iterable[int]) -> list[Build]:
    """Those of these builds that failed the same test, up to the first that shows a working test system."""
    assert flake.failure
    found, seconds, further = [], flake.failure.seconds, state.thresholds.outage_further_factor
    for build in filter(None, map(state.builds.get, ids)):
        if build.failure and build.failure.test == flake.failure.test:
            found.append(build)
            continue
        # A pass that was much quicker had other tests to run.
        if build.seconds > (seconds / 2 if build.state == "passed" else further * seconds):
            break
    return found
