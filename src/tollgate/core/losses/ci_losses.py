"""When a tree whose builds a team's CI keeps losing is at fault, and not the CI.

A worker says whether the tree or a server broke its run, and a retry can go to another machine. A CI says
neither, and an outage looks just like a tree that it won't run. So time stands in for machines:

    the tree        ──x        ├──x        ├──x        ├──x
    any other tree      ├─ passes  ├─ passes   ├─ passes   ├─ passes

One outage can't strike two of those losses and spare the pass between them. A CI may also lose builds at
random, as on one bad machine. So the more builds of good trees it has lost, the more losses it takes.
A build that the CI never took up says nothing of its tree: a filter on branches or paths may spare the
builds of main. Such losses end in a pause. See journal/existing-ci.md.
"""

import math

from tollgate.core.ci_runs import CI_MACHINE
from tollgate.core.model import Build, Candidate, Change
from tollgate.core.proof.full_proof import BY_CHANCE
from tollgate.core.records import Paused
from tollgate.core.state import State

# It takes as many losses as on a pool's single machine. The first two are only retried.
LEAST_LOSSES = 6
ROUNDS = 4
# A machine that has just gone bad shows only in the very last runs.
RECENT_RUNS = 12
# Most retries of a hang get so many times the longest recent pass, with its wait in the CI's queue.
HANG_FACTOR, LEAST_HANG_SECONDS = 2, 600.0


def note_pass(state: State, passed: Build) -> None:
    """Notes that the tree's losses since its last pass were the CI's own doing. Only `apply` calls this."""
    others = [each for each in state.builds_of(state.candidates[passed.candidate]) if each is not passed]
    since = max((each.ended_index for each in others if each.state == "passed"), default=0)
    lost = [True for each in others if each.aborted_on and each.ended_index > since]
    state.ci_lost_good = [*state.ci_lost_good, *lost, False][-state.thresholds.recent_runs :]


def _is_beyond_chance(state: State, losses: int) -> bool:
    spans = (state.ci_lost_good, state.ci_lost_good[-RECENT_RUNS:])
    return max(sum(runs) / max(1, len(runs)) for runs in spans) ** losses <= BY_CHANCE


def _tries(state: State, candidate: Candidate) -> list[Build]:
    """Its losses since the CI last ran it to a result, in the order of their ends."""
    since = max((each.ended_index for each in state.builds_of(candidate) if each.results), default=0)
    lost = (each for each in state.chain_builds(candidate) if each.aborted_on and not each.excused)
    return sorted((each for each in lost if each.ended_index > since), key=lambda each: each.ended_index)


def _losses(state: State, candidate: Candidate) -> list[Build]:
    """The tries that count as failures."""
    tries = [] if state.passed(candidate) else _tries(state, candidate)
    return [each for each in tries if each.reason == "unbuildable"]


def _is_no_outage(state: State, candidate: Candidate, tries: list[Build]) -> bool:
    is_often = len(tries) >= LEAST_LOSSES and _is_beyond_chance(state, len(tries))
    return is_often and _has_rounds(state, candidate, tries, ROUNDS)


def _has_rounds(state: State, candidate: Candidate, tries: list[Build], rounds: int) -> bool:
    """Whether so many of those losses were each followed by a pass before the next began."""
    losses = [each for each in _losses(state, candidate) if each in tries]
    passes = [each for each in state.builds.values() if each.state == "passed" and not each.is_uncached]
    index = 0
    for builds in (losses, passes) * rounds:
        if not (ends := [each.ended_index for each in builds if each.started_index > index]):
            return False
        index = min(ends)
    return True


def _was_tried(build: Build) -> bool:
    return bool(build.ci and build.ci.was_tried)


def must_repeat(state: State, build: Build) -> bool:
    """Whether it has passed only under a control's name, which a CI may run in another way than a change.

    No failure or loss counts against a change by such a pass alone.
    """
    run = build.ci
    if not (run and build.kind == "main" and build.live and run.has_passed and not run.earlier):
        return False
    is_control = bool(build.subject)
    return is_control or any(has_lost_a_run(state, state.changes[id]) for id in state.queue)


def has_lost_a_run(state: State, change: Change) -> bool:
    """Whether the CI has run one of its builds to no verdict."""
    runs = (each.ci for each in state.builds_of(change) if each.ci and each.aborted_on)
    return any(run.was_tried and run.was_pushed for run in runs)


def _runs(state: State, candidate: Candidate) -> list[Build]:
    """The tries that the CI took up."""
    return [*filter(_was_tried, _tries(state, candidate))]


def is_confirmed(state: State, candidate: Candidate) -> bool:
    return _is_no_outage(state, candidate, _runs(state, candidate))


def may_be_last_try(state: State, build: Build) -> bool:
    """Whether its loss could make up the last round against its tree."""
    candidate = state.candidates[build.candidate]
    tries = _runs(state, candidate) if build.kind == "chain" else []
    return len(tries) >= ROUNDS - 1 and _has_rounds(state, candidate, tries, ROUNDS - 1)


def pause_if_ignored(state: State, build: Build, now: float) -> Paused | None:
    """The pause that is due after that loss, if the CI keeps leaving the first change's builds out."""
    candidate = state.candidates[build.candidate]
    if candidate is not state.front:
        return None
    tries = (each for each in _tries(state, candidate) if each.ended_index > state.resumed_index)
    if not _is_no_outage(state, candidate, [each for each in tries if not _was_tried(each)]):
        return None
    reason = (
        f"the CI builds main, but does not start the builds of change {candidate.change}: {build.note}."
        " Remove any filter on branches or paths (try `tollgate check`) and resume, or withdraw the change"
    )
    if build.ci and any(check.is_unconfirmed for check in build.ci.checks):
        reason = (
            f"the gate can't confirm the CI's results on change {candidate.change}: {build.note}."
            " Mend that and resume, or withdraw the change"
        )
    return Paused(now, reason, candidate.change)


def hang_seconds(state: State, build: Build) -> float:
    """How long it may take, if that is less than the timeout.

    The first and last tries show that a tree is not merely slow. Those between only rule out an outage.
    """
    tries = _tries(state, state.candidates[build.candidate]) if build.kind == "chain" else []
    if not (0 < len(tries) < LEAST_LOSSES - 1 and all(map(_has_hung, tries))):
        return math.inf
    passes = (each.results[0].seconds for each in state.builds.values() if each.ci and each.state == "passed")
    return max(HANG_FACTOR * max(passes, default=math.inf), LEAST_HANG_SECONDS)


def _has_hung(build: Build) -> bool:
    return bool(build.ci and build.ci.has_hung)


def stands(state: State, candidate: Candidate) -> bool:
    """Whether its last loss counts as a failure. Once a later build has passed, the tree is tried again."""
    losses = _losses(state, candidate)
    awaits_a_pass = bool(losses) and state.proven_at.get(CI_MACHINE, 0) < losses[-1].ended_index
    return awaits_a_pass or is_confirmed(state, candidate)
