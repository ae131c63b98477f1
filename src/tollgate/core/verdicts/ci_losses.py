"""When a tree whose builds a team's CI keeps losing is at fault, and not the CI.

A worker says whether the tree or a server broke its run, and a retry can go to another machine. A CI says
neither, and an outage looks just like a tree that it won't run. So time stands in for machines:

    the tree        ──x        ├──x        ├──x        ├──x
    any other tree      ├─ passes  ├─ passes   ├─ passes   ├─ passes

One outage can't strike two of those losses and spare the pass between them. A CI may also lose builds at
random, as on one bad machine. So the more builds of good trees it has lost, the more losses it takes.
See journal/existing-ci.md.
"""

from tollgate.core.ci_runs import CI_MACHINE
from tollgate.core.model import Build, Candidate
from tollgate.core.state import State

# As on a pool's single machine. The first two are only retried.
LEAST_LOSSES = 6
ROUNDS = 4
# A good tree may have at most this chance of so many losses.
BY_CHANCE = 1e-5
# A machine that has just gone bad shows only in the very last runs.
RECENT_RUNS, KEPT_RUNS = 12, 100


def note_pass(state: State, passed: Build) -> None:
    """The tree's losses since its last pass were the CI's own doing. Only `apply` calls this."""
    others = [each for each in state.builds_of(state.candidates[passed.candidate]) if each is not passed]
    since = max((each.ended_index for each in others if each.state == "passed"), default=0)
    lost = [True for each in others if each.aborted_on and each.ended_index > since]
    state.ci_lost_good = [*state.ci_lost_good, *lost, False][-KEPT_RUNS:]


def _is_beyond_chance(state: State, losses: int) -> bool:
    spans = (state.ci_lost_good, state.ci_lost_good[-RECENT_RUNS:])
    return max(sum(runs) / max(1, len(runs)) for runs in spans) ** losses <= BY_CHANCE


def _tries(state: State, candidate: Candidate) -> list[Build]:
    """Its losses since the CI last ran it to a result, in the order of their ends."""
    since = max((each.ended_index for each in state.builds_of(candidate) if each.results), default=0)
    lost = (each for each in state.chain_builds(candidate) if each.aborted_on and not each.excused)
    return sorted((each for each in lost if each.ended_index > since), key=lambda each: each.ended_index)


def _losses(state: State, candidate: Candidate) -> list[Build]:
    """Those that count as failures."""
    tries = [] if state.passed(candidate) else _tries(state, candidate)
    return [each for each in tries if each.reason == "unbuildable"]


def is_confirmed(state: State, candidate: Candidate) -> bool:
    losses, tries = _losses(state, candidate), len(_tries(state, candidate))
    if tries < LEAST_LOSSES or not _is_beyond_chance(state, tries):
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
