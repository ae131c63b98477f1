"""Puts the state into the API's words: where a change stands, and what it waits for."""

from tollgate.config import Config
from tollgate.coordinator.archive import BuildRow
from tollgate.core.gate import Gate
from tollgate.core.model import Build, Change
from tollgate.core.state import State
from tollgate.reasons import failure_cause
from tollgate.views import BuildView, ChangeView, MainFailure, Phase, ShardView

# A build is overdue once it has run this many times as long as recent passes.
OVERDUE = 1.25


def describe_change(config: Config, gate: Gate, change: Change, now: float) -> ChangeView:
    view = ChangeView(
        id=change.id,
        seq=change.id,
        commit=change.commit,
        key=change.key,
        author=change.author,
        title=change.title,
        ref=change.ref,
        after=change.after,
        covers=change.covers,
        state=change.state,
        urgent=change.urgent,
        approved_at=change.approved_at,
        ended_at=change.ended_at,
        build=change.build,
        reason=change.reason,
        merged_as=change.merged_as,
        note=change.note,
        pull=change.pull,
        approved_by=change.by,
        promoted_by=change.promoted_by,
        withdrawn_by=change.withdrawn_by,
    )
    if change.state != "queued":
        view.because_of, view.evidence = because_of(change), change.evidence
        view.verdict = _verdict(change)
        return view
    ahead, run = gate.state.position(change), gate.state.trend.run_seconds
    build = current_build(gate, change, ahead)
    view.position, view.current_build = ahead + 1, build.id if build else None
    # While main is red, a failure says nothing about a change.
    view.evidence = tuple(gate.policy.suspicion(change)) if gate.state.health != "red" else ()
    view.suspect = bool(view.evidence)
    if not (change.urgent and gate.brakes.may_decide(urgent=True)):
        view.paused = pause_reason(config, gate)
    view.phase, view.waiting_for = _standing(gate, view, change, build)
    if build and build.live and build.started_at is not None:
        view.building_since = build.started_at
        view.overdue = run is not None and now - build.started_at > OVERDUE * run
    view.expected_at = _expected_at(gate, build, ahead, now)
    return view


def because_of(change: Change) -> tuple[int, ...]:
    """A change that failed for its parent under format 1 has no explanation, but its needs tell."""
    return change.because_of or (change.needs if change.reason == "parent" else ())


def _verdict(change: Change) -> str:
    name, note = f"Change {change.id}", change.note
    if change.merged_as:
        return f"{name} merged as {change.merged_as[:12]}" + (f": {note}" if note else "")
    if change.reason:
        cause = note or failure_cause(change.reason, because_of(change))
        return f"{name} failed in build {change.build}: {cause}"
    ending = f"{name} was {note}" if note.startswith("withdrawn") else f"{name} was withdrawn: {note}"
    return ending + (f", by {change.withdrawn_by}" if change.withdrawn_by else "")


def pause_reason(config: Config, gate: Gate) -> str | None:
    reason, failure = gate.brakes.reason, main_failure(config, gate.state)
    return f"{reason}. {failure.summary}" if reason and failure and gate.state.paused is None else reason


def main_failure(config: Config, state: State) -> MainFailure | None:
    """While main is red, the first failure since its last pass that is still at hand."""
    if state.health != "red":
        return None
    failed = [each for each in state.builds_of(state.root) if each.kind == "main" and each.state == "failed"]
    for build in failed[-state.main_failures :]:
        if result := build.failure:
            job = _job_names(config, build)[result.shard]
            what = "ran out of time" if result.outcome == "timeout" else "failed"
            test = f", at {result.test}" if result.test else ""
            summary = f"Build {build.id} of main alone {what} in job {job}, shard {result.shard}{test}"
            return MainFailure(build=build.id, job=job, shard=result.shard, test=result.test, summary=summary)
        if build.aborted_on:
            summary = f"Build {build.id} of main alone could not be run: {build.note}"
            return MainFailure(build=build.id, job="", shard=0, test=None, summary=summary)
    return None


def current_build(gate: Gate, change: Change, ahead: int) -> Build | None:
    return _own_build(gate, change) or _carrier(gate, change, ahead)


def _own_build(gate: Gate, change: Change) -> Build | None:
    state = gate.state
    counting = [
        build
        for build in state.builds_of(change)
        if build.kind == "chain" and build.state not in ("cancelled", "lost")
        if not state.candidates[build.candidate].void
    ]
    # A build that is under way or has passed outranks a failure on the same prefix.
    return max(counting, key=lambda build: (build.candidate, build.state != "failed", build.id), default=None)


def _carrier(gate: Gate, change: Change, ahead: int) -> Build | None:
    """In a short pool most changes get no build of their own, and land on the pass of one just behind."""
    state, reach = gate.state, gate.planner.max_carry
    for id in state.queue[ahead + 1 : ahead + reach]:
        behind = state.changes[id]
        if behind.builds and (build := _own_build(gate, behind)) and build.state != "failed":
            top = state.candidates[build.candidate]
            held = state.lineage(top, max(state.root.depth, top.depth - reach))
            if any(each.change == change.id for each in held):
                return build
    return None


def _standing(gate: Gate, view: ChangeView, change: Change, build: Build | None) -> tuple[Phase, str]:
    state, paused, ahead = gate.state, view.paused, (view.position or 1) - 1
    if state.landing and any(change.id in step.changes for step in state.landing.steps):
        return "landing", "the push to main"
    if build and build.live:
        lost = [each for each in state.builds_of(state.candidates[build.candidate]) if each.state == "lost"]
        again = f" (build {lost[-1].id} was lost: {lost[-1].note})" if lost else ""
        other = f"build {build.id} of change {build.change}, which tests it too"
        name = f"its build {build.id}" if build.change == change.id else other
        return "building", f"{'' if build.state == 'running' else 'workers for '}{name}{again}"
    turn = f"the {ahead} changes ahead to end" if ahead > 1 else "the change ahead to end"
    if not ahead:
        turn = f"the pause to end: {paused}" if paused else ""
    if build and build.state == "passed":
        return "passed", turn or "the push to main"
    if build and view.suspect:
        return "failing", turn or f"a passing build to show that main is not why build {build.id} failed"
    if build and state.health == "red":
        return (
            "waiting",
            f"main to be repaired. Build {build.id} failed, but so does main without this change",
        )
    if build:
        return (
            "waiting",
            f"more results. Build {build.id} failed, but a flaky test or another change may be the cause",
        )
    if scouts := [each.id for each in state.builds_of(change) if each.live]:
        return "scouting", f"the early test in scout {scouts[-1]}, and for the first results of those ahead"
    if paused and (not gate.brakes.may_build or state.health == "red"):
        return "waiting", f"the pause to end: {paused}"
    if ahead >= gate.policy.window:
        return "waiting", f"its turn: only the first {gate.policy.window} changes are built at once"
    if not ahead:
        return "waiting", "its build to be planned"
    return "waiting", "free workers" if gate.planner.room <= 0 else "the first results of the changes ahead"


def _expected_at(gate: Gate, build: Build | None, ahead: int, now: float) -> float | None:
    """If nothing ahead fails. It is a guess, and none is made during a pause."""
    run = gate.state.trend.run_seconds
    if run is None or gate.brakes.reason:
        return None
    if build and build.started_at is not None:
        return max(now, build.started_at + run)
    return now + run * (1 + ahead // max(1, min(gate.policy.window, gate.planner.capacity)))


def _job_names(config: Config, build: Build) -> list[str]:
    """By shard. They are not known for a build that ran under other job definitions."""
    if build.job != config.job_digest:
        return [""] * build.shards
    return [job.name for job in config.jobs for _ in range(job.shards)]


def describe_build(config: Config, row: BuildRow) -> BuildView:
    build, names = row.build, _job_names(config, row.build)
    shards = [
        ShardView(shard=shard, job=names[shard], worker=seat.worker, machine=seat.machine)
        for shard, seat in zip(build.shard_numbers, build.seats, strict=False)
    ]
    for result in build.results:
        shard = shards[build.shard_numbers.index(result.shard)]
        shard.outcome, shard.seconds = result.outcome, result.seconds
        shard.test, shard.excerpt = result.test, result.excerpt
    return BuildView(
        id=build.id,
        kind=build.kind,
        base=build.base,
        ahead=row.ahead,
        change=build.change,
        tree=row.tree,
        state=build.state,
        job=build.job,
        attempt=build.attempt,
        why=build.why,
        note=build.note,
        reason=build.reason,
        test=build.failure.test if build.failure else None,
        conflicts=row.conflicts,
        planned_at=build.planned_at,
        started_at=build.started_at,
        ended_at=build.ended_at,
        shards=shards,
    )
