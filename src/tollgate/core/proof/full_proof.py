"""Says when a suspect's failures are beyond chance, once its builds have the `four_steps`.

That takes so many failed whole builds, and so many passed whole controls. Together with the steps they make
the *full proof*. It has a bound, so it ends whatever the job prints. See journal/small-pools.md.
"""

import math
from collections.abc import Sequence
from itertools import pairwise

from tollgate.core.model import HUNG, Build
from tollgate.core.proof.four_steps import FourSteps, Proof, begins_after, in_order
from tollgate.core.proof.signs import common_signs
from tollgate.core.state import State

# It takes so many failures, or timeouts, and so many passed controls. A timeout costs far more than a
# failure.
FAILURES, TIMEOUTS, PASSES = 8, 6, 6
# So many failures must begin after a control has passed. One outage may have caused all the earlier ones.
LATE_FAILURES = 3
# Each result that speaks for the suspect calls for so many more failures, and for one more passed control.
MORE_FAILURES = 4
# It takes so many of both if the test fails half of all runs, or if all failures were on one machine.
UNSTEADY = 12
MOST_FAILURES = MOST_PASSES = 2 * UNSTEADY
# A service that has just begun to come and go shows only in the very last runs of good trees.
RECENT_RUNS = 12
# The share of good runs that failed is worked out as if so many more had passed.
ASSUMED_PASSES = 16
# A test that has flaked must fail so often that chance alone would do it this seldom.
BY_CHANCE = 1e-5
SHARE_OF_A_FLAKE = 0.1


def find(proof: Proof, failed: Sequence[Build]) -> FourSteps | None:
    """The four steps, if the full proof is complete. `failed` are those that may decide, the best first."""
    found = in_order(proof, failed)
    return None if not found or any(lacking(proof)) or lacking_late(proof) else found


def mostly_hangs(proof: Proof) -> bool:
    return 2 * sum(each.reason == "timeout" for each in proof.failures) > len(proof.failures)


def lacking(proof: Proof) -> tuple[int, int]:
    """How many more failures, and how many more passed controls, the proof of a failed suspect takes."""
    failures, least = proof.failures, _least(proof)
    hangs, against = mostly_hangs(proof), counterevidence(proof)
    to_fail = min(max(least, TIMEOUTS if hangs else FAILURES) + MORE_FAILURES * against, MOST_FAILURES)
    to_pass = min(max(least, PASSES) + against, MOST_PASSES)
    failed, passed = times_counted(proof, failures), times_counted(proof, proof.passed_controls)
    return max(0, to_fail - failed), max(0, to_pass - passed)


def times_counted(proof: Proof, builds: Sequence[Build]) -> int:
    """How many of these count. An outage that a canary has met begins the counts anew."""
    since = max((last for _, last in proof.state.outage_spans), default=0)
    return times_begun([each for each in builds if each.state == "waiting" or each.started_index > since])


def lacking_late(proof: Proof, hoped_for: Sequence[Build] = ()) -> int:
    """How many more failures must begin after a control's pass, if the builds that are `hoped_for` fail."""
    return max(0, LATE_FAILURES - late_failures(proof, hoped_for))


def late_failures(proof: Proof, hoped_for: Sequence[Build]) -> int:
    """How many failures began after a control's pass, if the builds that are `hoped_for` fail too."""
    passed, count = proof.passed_controls, 0
    for build in proof.tries:
        if build in proof.failures or build in hoped_for:
            if any(begins_after(build, control) for control in passed):
                count += 1
        elif _may_soon_pass(build, passed):
            # Failures end sooner than passes, so those that began after it would be no fair sample.
            break
    return count


def _may_soon_pass(build: Build, controls: Sequence[Build]) -> bool:
    is_overtaken = any(each.started_index > build.started_index for each in controls)
    return build.state == "running" and not (build.excused or build.symptoms or is_overtaken)


def times_begun(builds: Sequence[Build]) -> int:
    """How many these count as. Copies that ran side by side met the same trouble, so they count once."""
    together = (
        one.planned_at == other.planned_at and not (one.ended_index and begins_after(other, one))
        for one, other in pairwise(builds)
        if other.state != "waiting"
    )
    return len(builds) - sum(together)


def _least(proof: Proof) -> int:
    """How many failures, and passed controls, it takes at least, given how often such a test flakes."""
    # Trouble that has struck this tree once may be back, and after the verdict nobody waits for more runs.
    was_struck = proof.follows_verdict and any(each.is_explained for each in proof.own)
    if was_struck or (proof.passed_controls and untried_machine(proof)):
        return UNSTEADY
    share = share_of_flakes(proof)
    return min(math.ceil(math.log(BY_CHANCE, share)), UNSTEADY) if share else 0


def share_of_flakes(proof: Proof) -> float:
    """How often good trees fail as this one has. Of the tests that most builds name, the steadiest counts."""
    causes = [each.failure.cause for each in proof.failures if each.failure]
    named = common_signs(proof.failures) - {HUNG}
    return min(_share_of_flakes(proof.state, each) for each in named or [max(causes, key=causes.count)])


def _share_of_flakes(state: State, cause: str) -> float:
    """The highest estimate of how often good trees fail so."""
    lately = (
        (runs.count(cause) if cause else len(runs) - runs.count(None)) / (len(runs) + ASSUMED_PASSES)
        for runs in (state.good_runs, state.good_runs[-RECENT_RUNS:])
    )
    # Most of those runs may not have selected the test, so each of its known flakes counts by itself too.
    return max(*lately, min(SHARE_OF_A_FLAKE * state.flaky_tests.get(cause, 0), 0.5))


def counterevidence(proof: Proof) -> int:
    """How many results speak for the suspect: its own passes, and the controls that failed as it did."""
    failed_controls = proof.failed_alike(proof.controls) if proof.passed_controls else []
    return len(proof.passes) + len(failed_controls)


def untried_machine(proof: Proof) -> str | None:
    """The machine on which all of several failures were, unless a control has passed there."""
    failed_on = {each.seat(each.failure.shard).machine for each in proof.failures if each.failure}
    passed_on = {seat.machine for each in proof.passed_controls for seat in each.seats}
    return min(failed_on - passed_on, default=None) if len(failed_on) == 1 < len(proof.failures) else None
