"""Puts the state into the API's words: where a change stands, and what it waits for."""

from typing import Literal

from tollgate.config import Config
from tollgate.coordinator.archive import BuildRow
from tollgate.core.gate import Gate
from tollgate.core.model import Build, Change
from tollgate.views import BuildView, ChangeView, ShardView

Phase = Literal["waiting", "scouting", "building", "passed", "failing", "landing"]


def describe_change(gate: Gate, change: Change, now: float) -> ChangeView:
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
    )
    if change.state == "queued":
        ahead = gate.state.position(change)
        build = _own_build(gate, change) or _carrier(gate, change, ahead)
        view.position, view.current_build = ahead + 1, build.id if build else None
        view.phase, view.waiting_for = _standing(gate, change, build, ahead)
        view.suspect = bool(evidence(gate, change))
        view.expected_at = _expected_at(gate, build, ahead, now)
    return view


def evidence(gate: Gate, change: Change) -> list[str]:
    """While main is red, a failure says nothing about a change."""
    return gate.policy.suspicion(change) if change.state == "queued" and gate.state.health != "red" else []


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


def _standing(gate: Gate, change: Change, build: Build | None, ahead: int) -> tuple[Phase, str]:
    state = gate.state
    paused = None if change.urgent and gate.brakes.may_decide(urgent=True) else gate.brakes.reason
    if state.landing and any(change.id in step.changes for step in state.landing.steps):
        return "landing", "the push to main"
    if build and build.live:
        lost = [each for each in state.builds_of(state.candidates[build.candidate]) if each.state == "lost"]
        again = f" (build {lost[-1].id} was lost: {lost[-1].note})" if lost else ""
        other = f"build {build.id} of change {build.change}, which holds it"
        name = f"its build {build.id}" if build.change == change.id else other
        return "building", f"{'' if build.state == 'running' else 'workers for '}{name}{again}"
    turn = f"the {ahead} changes ahead to end" if ahead > 1 else "the change ahead to end"
    if not ahead:
        turn = f"the pause to end: {paused}" if paused else ""
    if build and build.state == "passed":
        return "passed", turn or "the push to main"
    if build:
        return "failing", turn or f"a passing build to show that main is not why build {build.id} failed"
    if scouts := [each.id for each in state.builds_of(change) if each.live]:
        return "scouting", f"scout {scouts[-1]}, and for the changes ahead to be likely to land"
    if paused and (not gate.brakes.may_build or state.health == "red"):
        return "waiting", f"the pause to end: {paused}"
    if ahead >= gate.policy.window:
        return "waiting", f"room in the window of {gate.policy.window} changes"
    if not ahead:
        return "waiting", "its build to be planned"
    return "waiting", "the changes ahead to be likely to land, or free workers"


def _expected_at(gate: Gate, build: Build | None, ahead: int, now: float) -> float | None:
    """If nothing ahead fails. It is a guess, and none is made during a pause."""
    run = gate.state.trend.run_seconds
    if run is None or gate.brakes.reason:
        return None
    if build and build.started_at is not None:
        return max(now, build.started_at + run)
    return now + run * (1 + ahead // max(1, min(gate.policy.window, gate.planner.capacity)))


def describe_build(config: Config, row: BuildRow) -> BuildView:
    build = row.build
    names = [job.name for job in config.jobs for _ in range(job.shards)]
    if build.job != config.job_digest:
        names = [""] * build.shards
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
