"""Says when a suspect's failures are beyond chance, once they have come in the `order`.

That takes so many failed whole builds, and so many passed whole controls. Together with the order they make
the *full proof*. It has a bound, so it ends whatever the job prints. See journal/small-pools.md.
"""

import math
from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

from tollgate.core.model import HUNG, Build
from tollgate.core.state import State
from tollgate.core.verdicts.order import Order, begins_after
from tollgate.core.verdicts.tally import common_signs

# A failure mostly ends sooner than a pass, and a timeout far later.
FAILURES, TIMEOUTS, PASSES = 8, 6, 6
# So many failures must begin after a control has passed. One outage may have caused all the earlier ones.
LATE_FAILURES = 3
# So many timeouts are enough if a control has passed between each two. See journal/three-hangs.md.
TIMEOUTS_IN_TURN = 3
# For each result that speaks for the suspect. It also takes one more pass.
MORE_FAILURES = 4
# Of each side, for a test that is known to fail half of all runs, or if all failures were on one machine.
UNSTEADY = 12
MOST_FAILURES = MOST_PASSES = 2 * UNSTEADY
# A service that has just begun to come and go shows only in the very last runs of good trees.
RECENT_RUNS = 12
# The share of those that failed counts so many passes more.
ASSUMED_PASSES = 16
# A test that has flaked must fail so often that chance alone would do it this seldom.
BY_CHANCE = 1e-5
SHARE_OF_A_FLAKE = 0.1


class Proof(NamedTuple):
    first: Build
    control: Build
    deciding: Build
    last_control: Build


def find(order: Order, failed: Sequence[Build]) -> Proof | None:
    """`failed` are the suspect's failures that count, with the best to cite first."""
    found = in_order(order, failed)
    return None if not found or any(lacking(order)) or lacking_late(order) else found


def in_order(order: Order, failed: Sequence[Build]) -> Proof | None:
    """The four steps alone."""
    steps = ((repeat, order.last_control(repeat.deciding)) for repeat in order.repeats(failed))
    return next((Proof(*repeat, last) for repeat, last in steps if last), None)


def mostly_hangs(order: Order) -> bool:
    return 2 * sum(each.reason == "timeout" for each in order.failures) > len(order.failures)


def lacking(order: Order) -> tuple[int, int]:
    """How many more failures of a suspect that has failed, and passes without it, the full proof takes."""
    failures, least = order.failures, _least(order)
    hangs, doubted = mostly_hangs(order), doubts(order)
    to_fail = min(max(least, TIMEOUTS if hangs else FAILURES) + MORE_FAILURES * doubted, MOST_FAILURES)
    if hangs_in_turn(order):
        to_fail = TIMEOUTS_IN_TURN
    to_pass = min(max(least, PASSES) + doubted, MOST_PASSES)
    # An outage that a canary has met begins the counts anew, as a red main does. It may be one spell of many.
    since = max((last for _, last in order.state.outage_spans), default=0)
    failed, passed = (
        [b for b in builds if b.started_index > since] for builds in (failures, order.passed_controls)
    )
    return max(0, to_fail - times_begun(failed)), max(0, to_pass - times_begun(passed))


def lacking_late(order: Order, hoped_for: Sequence[Build] = ()) -> int:
    """How many more failures must begin after a control's pass, if the builds that are `hoped_for` fail."""
    return 0 if hangs_in_turn(order) else max(0, LATE_FAILURES - late_failures(order, hoped_for))


def late_failures(order: Order, hoped_for: Sequence[Build]) -> int:
    passed, count = order.passed_controls, 0
    for build in order.tries:
        if build in order.failures or build in hoped_for:
            count += any(begins_after(build, control) for control in passed)
        elif _may_soon_pass(build, passed):
            # Failures end sooner than passes, so those that began after it would be no fair sample.
            break
    return count


def _may_soon_pass(build: Build, controls: Sequence[Build]) -> bool:
    is_overtaken = any(each.started_index > build.started_index for each in controls)
    return build.state == "running" and not (build.excused or build.symptoms or is_overtaken)


def hangs_in_turn(order: Order) -> bool:
    """Whether it alone has hung, each time after a control's pass, so that each would take its own outage."""
    state, failures = order.state, order.failures
    if any(each.reason != "timeout" for each in failures) or HUNG in state.good_runs:
        return False
    if doubts(order) or untried_machine(order):
        return False
    tries = [*failures, *(each for each in order.tries if each.state == "running")]
    return all(
        any(begins_after(later, control) for control in order.passed_after(earlier))
        for earlier, later in pairwise(tries[:TIMEOUTS_IN_TURN])
    )


def times_begun(builds: Sequence[Build]) -> int:
    """Copies that run side by side meet the same spell of a flapping service, so they count once."""
    together = (
        one.planned_at == other.planned_at and not (one.ended_index and begins_after(other, one))
        for one, other in pairwise(builds)
        if other.state != "waiting"
    )
    return len(builds) - sum(together)


def _least(order: Order) -> int:
    """How many of each side the past calls for."""
    # Trouble that has struck this tree once may be back, and after the verdict nobody waits for more runs.
    was_struck = order.follows_verdict and any(each.is_explained for each in order.own)
    if was_struck or (order.passed_controls and untried_machine(order)):
        return UNSTEADY
    share = share_of_flakes(order)
    return min(math.ceil(math.log(BY_CHANCE, share)), UNSTEADY) if share else 0


def share_of_flakes(order: Order) -> float:
    """How often good trees fail as this one has. Of the tests that most builds name, the steadiest counts."""
    causes = [each.failure.cause for each in order.failures if each.failure]
    named = common_signs(order.failures) - {HUNG}
    return min(_share_of_flakes(order.state, each) for each in named or [max(causes, key=causes.count)])


def _share_of_flakes(state: State, cause: str) -> float:
    """The highest estimate of how often good trees fail so."""
    lately = (
        (runs.count(cause) if cause else len(runs) - runs.count(None)) / (len(runs) + ASSUMED_PASSES)
        for runs in (state.good_runs, state.good_runs[-RECENT_RUNS:])
    )
    # Most of those runs may not have selected the test, so each of its known flakes counts by itself too.
    return max(*lately, min(SHARE_OF_A_FLAKE * state.flaky_tests.get(cause, 0), 0.5))


def doubts(order: Order) -> int:
    """The suspect's passes, and the controls that failed as it did."""
    return len(order.passes) + len(order.failed_alike(order.controls)) * bool(order.passed_controls)


def untried_machine(order: Order) -> str | None:
    """The one on which all of several failures were, unless a control has passed there."""
    failed_on = {each.seat(each.failure.shard).machine for each in order.failures if each.failure}
    passed_on = {seat.machine for each in order.passed_controls for seat in each.seats}
    return min(failed_on - passed_on, default=None) if len(failed_on) == 1 < len(order.failures) else None
