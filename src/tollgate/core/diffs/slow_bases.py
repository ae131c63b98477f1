"""Gets the queue off the bases from before a slow change, once that has landed.

A job that tests what changed runs the slow change's tests for as long as its diff holds it. A build that is
on such a base for no good reason starts again on main. A failure is a good reason.
"""

import math

from tollgate.core.diffs import bases
from tollgate.core.ledger import Ledger
from tollgate.core.model import Base, Candidate, SlowLanding
from tollgate.core.planner import Planner
from tollgate.core.state import State
from tollgate.core.verdicts import controls

# A slow build starts again if it has more than so many usual runs to go.
WORTH_RESTARTING_RUNS = 2


def leave_slow_bases(ledger: Ledger, planner: Planner) -> None:
    state = ledger.state
    if (slow := state.slow_landing) and (candidates := _on_slow_bases(state)):
        _cancel_needless(ledger, planner, slow, candidates)


def _on_slow_bases(state: State) -> list[Candidate]:
    """Parents first."""
    found = [state.root]
    for candidate in found:
        children = (state.candidates[id] for id in candidate.children.values())
        found += (each for each in children if not each.void and state.is_slow(each.oldest_base))
    return found[1:]


def _cancel_needless(
    ledger: Ledger, planner: Planner, slow: SlowLanding, candidates: list[Candidate]
) -> None:
    state = ledger.state
    nearly_done = ledger.now - slow.seconds + WORTH_RESTARTING_RUNS * state.trend.median_run_seconds
    # From the top, since a build holds all those below it to its base.
    for candidate in reversed(candidates):
        builds = (*state.chain_builds(candidate), *controls.of(state, candidate))
        live = [each for each in builds if each.live and state.is_slow(Base.of(each))]
        if not live or any(each.symptoms or (each.started_at or math.inf) < nearly_done for each in live):
            continue
        if not state.is_slow(bases.required(state, candidate, planner.max_carry)):
            for build in live:
                ledger.cancel(build, "it still ran the tests of a slow change that has landed")
