"""Says when the front of the queue has not moved for a few run times, and why."""

import math

from tollgate.base.wording import duration, naming
from tollgate.core import rules
from tollgate.core.ci_runs import REFUSED
from tollgate.core.model import Build
from tollgate.core.pausing.pauses import Pauses
from tollgate.core.proof import controls
from tollgate.core.state import State

STALLED_AFTER_RUNS = 3
LEAST_STALL_SECONDS = 30.0
# Results that keep coming are progress only for so long. A proof beside flaky controls has taken 39 builds.
LONGEST_PROOF_RUNS = 50
# So many lost builds in a row are a stall, however little time they took.
STALLED_AFTER_LOSSES = 5
STEP_SECONDS = 15


def seconds_without_progress(state: State, now: float) -> float:
    """For how long the first change has been first, without the pauses that have ended."""
    if state.head is None:
        return 0.0
    return max(0.0, now - max(state.progress_at or state.head.approved_at, state.stall_from))


def stall(state: State, pauses: Pauses, now: float, trouble: str | None = None) -> str | None:
    """Why the first change has waited too long, or None if it has not.

    `trouble` is what keeps builds from being planned or prepared, if the caller knows of anything.
    """
    if state.head is None:
        return None
    head = state.front
    builds = _awaited_builds(state)
    run = state.trend.run_seconds or state.thresholds.assumed_run_seconds
    seconds = seconds_without_progress(state, now)
    lost = _lost_in_a_row(builds)
    limit = max(STALLED_AFTER_RUNS * run, LEAST_STALL_SECONDS)
    may_be_proving = not pauses.reason and seconds < LONGEST_PROOF_RUNS * state.usual_run_seconds
    is_moving = seconds < limit or (may_be_proving and now - _last_result_of_proof(state) < limit)
    if is_moving and not _keeps_losing(lost, builds, now):
        return None
    why = f"merging is paused: {pauses.reason}" if pauses.reason else trouble
    why = why or _cause(state, builds, lost, now, pauses.branch)
    if why is None and head and rules.failures(state, head, pauses.machines):
        why = naming(
            pauses.branch,
            "it has failed, and its verdict waits for a control that shows that main is not at fault",
        )
    why = why or "it has no build"
    return f"change {state.head.id} has been first in the queue for {_roughly(seconds)}: {why}"


def front_is_losing_builds(state: State) -> bool:
    return bool(_lost_in_a_row(_awaited_builds(state)))


def refusal_at_front(state: State) -> str | None:
    """The host's words, if it refused the last push to the CI that the first change waited for."""
    tried = [each for each in _awaited_builds(state) if each.ci and each.ci.has_begun]
    last = tried[-1] if tried and not any(each.live for each in tried) else None
    is_refused = last and last.ci and last.ci.checks[0].said == REFUSED
    return f"the origin refused its branch: {last.note}" if last and is_refused else None


def _awaited_builds(state: State) -> list[Build]:
    """The builds that the first change waits for."""
    head = state.front
    builds = state.chain_builds(head) if head else []
    if any(build.state == "failed" for build in builds) and not any(build.live for build in builds):
        # Its verdict waits for these.
        return controls.of_main(state)
    return list(builds)


def _last_result_of_proof(state: State) -> float:
    """Once the first change has failed, each result of its builds and controls is progress."""
    own = state.chain_builds(state.front) if state.front else []
    if not any(build.state == "failed" for build in own):
        return -math.inf
    builds = (*own, *controls.of_main(state))
    return max(each.ended_at or -math.inf for each in builds if each.state in ("passed", "failed"))


def _roughly(seconds: float) -> str:
    """A coarse duration, so that a client that prints each new sentence does not print one a second."""
    return duration(seconds - seconds % STEP_SECONDS) if seconds >= STEP_SECONDS else "some seconds"


def _lost_in_a_row(builds: list[Build]) -> list[Build]:
    lost: list[Build] = []
    for build in builds:
        if build.state == "lost":
            lost.append(build)
        elif build.state in ("passed", "failed"):
            lost.clear()
    return lost


def _keeps_losing(lost: list[Build], builds: list[Build], now: float) -> bool:
    """Whether its builds keep being lost. They don't once a retry has lasted well beyond the lost tries."""
    if len(lost) < STALLED_AFTER_LOSSES:
        return False
    longest = max((each.ended_at or 0) - (each.started_at or each.ended_at or 0) for each in lost)
    ages = (now - each.started_at for each in builds if each.live and each.started_at is not None)
    return all(age < 2 * longest + LEAST_STALL_SECONDS for age in ages)


def _cause(state: State, builds: list[Build], lost: list[Build], now: float, branch: str) -> str | None:
    if state.landing:
        return f"the push to {branch} has not ended"
    whose = f"builds of {branch} alone" if builds and builds[0].kind == "main" else "of its builds"
    losses = (
        f"{len(lost)} {whose} in a row were lost. The last, build {lost[-1].id}: {lost[-1].note}"
        if lost
        else None
    )
    if _keeps_losing(lost, builds, now):
        return losses
    if build := next((each for each in builds if each.live), None):
        if not build.unfinished:
            # It edits the jobs, and waits for its companion.
            own = state.builds_of(state.candidates[build.candidate])
            if not (build := next((each for each in own if each.live and each.beside), None)):
                return "main's jobs or its own have yet to pass"
        return ". ".join(filter(None, [_describe_live(build, now, branch), losses]))
    if any(each.kind == "chain" and each.state == "passed" for each in builds):
        return "it has passed, and has not been pushed"
    return losses


def _describe_live(build: Build, now: float, branch: str) -> str:
    name = f"build {build.id}" + (f", of {branch} alone," if build.kind == "main" else "")
    if build.started_at is None:
        return f"{name} waits for {'free workers' if build.attempt else 'its merge'}"
    if build.ci:
        waiting = ", ".join(check.name for check in build.ci.having("expected", "running"))
        return f"{name} has been on the CI for {_roughly(now - build.started_at)}, and waits for {waiting}"
    ended = {result.shard for result in build.results}
    silent = {symptom.shard for symptom in build.symptoms if symptom.test is None} - ended
    shard = min(silent or set(build.shard_numbers) - ended)
    state = "has gone silent" if silent else "has not ended"
    running = _roughly(now - build.started_at)
    if build.began.get(shard, 0) is None:
        return (
            f"{name} has had its workers for {running}, but its shard {shard} on {build.seat(shard).machine}"
            " has not begun. It waits for its checkout, or for its turn on that host, where a job of any"
            " gate that is not sealed runs alone"
        )
    return f"{name} has run for {running}, and its shard {shard} on {build.seat(shard).machine} {state}"
