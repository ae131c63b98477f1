"""When a tree whose builds a team's CI keeps losing is at fault, and not the CI.

A worker says whether the tree or a server broke its run, and a retry can go to another machine. A CI says
neither, and an outage looks just like a tree that it won't run. So time stands in for machines:

    the tree        ──x        ├──x        ├──x        ├──x
    any other tree      ├─ passes  ├─ passes   ├─ passes   ├─ passes

One outage can't strike two of those losses and spare the pass between them. See journal/existing-ci.md.
"""

from tollgate.core.ci_runs import CI_MACHINE
from tollgate.core.model import Build, Candidate
from tollgate.core.state import State

# The first two losses are only retried. So a verdict takes six, as on a pool's single machine.
ROUNDS = 4


def _losses(state: State, candidate: Candidate) -> list[Build]:
    """Those that count as failures, in the order of their ends."""
    if state.passed(candidate):
        return []
    failed = (each for each in state.chain_builds(candidate) if each.reason == "unbuildable")
    return sorted((each for each in failed if not each.excused), key=lambda each: each.ended_index)


def is_confirmed(state: State, candidate: Candidate) -> bool:
    losses = _losses(state, candidate)
    if len(losses) < ROUNDS:
        return False
    passes, index = [each for each in state.builds.values() if each.state == "passed"], 0
    for builds in (losses, passes) * ROUNDS:
        if not (ends := [each.ended_index for each in builds if each.started_index > index]):
            return False
        index = min(ends)
    return True


def stands(state: State, candidate: Candidate) -> bool:
    """Its last loss stands until a later build has passed. The tree is then built again."""
    losses = _losses(state, candidate)
    awaits_a_pass = bool(losses) and state.proven_at.get(CI_MACHINE, 0) < losses[-1].ended_index
    return awaits_a_pass or is_confirmed(state, candidate)
