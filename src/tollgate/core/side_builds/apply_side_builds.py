"""The transitions of `State.side_builds`. They touch nothing else, but for the next build's id."""

from typing import assert_never

from msgspec.structs import asdict, replace

from tollgate.core import records as r
from tollgate.core.model import Build
from tollgate.core.side_builds.model import KEPT_EXCERPTS, KEPT_SHARDS, KEPT_SIDES, SideBuild, SideBuildTable
from tollgate.core.state import State


def apply_side(state: State, record: r.SideRecord) -> None:
    table = state.side_builds
    if isinstance(record, r.SideAsked):
        table.live[record.side] = SideBuild(**asdict(record.request), id=record.side, asked_at=record.at)
        state.next_build = record.side + 1
        return
    side = table.live[record.side]
    match record:
        case r.SidePlanned():
            _plan(side, record)
            table.of_run[record.run], state.next_build = side.id, record.run + 1
        case r.SideInterrupted():
            _run(side).state = "cancelled"
            del table.of_run[_run(side).id]
            side.run, side.tree, side.shard_jobs = None, "", ()
            side.state, side.note = "waiting", record.note
            if record.was_lost:
                side.losses += 1
        case r.SideEnded():
            _end(table, side, record)
        case r.SideStarted():
            run = _run(side)
            run.seats, run.ci, run.started_at = record.seats, record.ci, record.at
            side.state = run.state = "running"
            side.note = ""
        case r.SideCheckReported():
            run = _run(side)
            run.ci = run.ci and run.ci.after(record.check)
        case r.SideSymptomSeen():
            _run(side).symptoms.append(record.symptom)
            _run(side).named_at.setdefault(record.symptom.test or "", state.index)
        case r.SideShardEnded():
            results = _run(side).results
            has_room = sum(bool(each.excerpt) for each in results) < KEPT_EXCERPTS
            results.append(record.result if has_room else replace(record.result, excerpt=""))
        case _:
            assert_never(record)


def _run(side: SideBuild) -> Build:
    assert side.run is not None
    return side.run


def _plan(side: SideBuild, record: r.SidePlanned) -> None:
    side.runs, side.tree, side.shard_jobs = side.runs + 1, record.tree, record.shard_jobs
    side.edited_jobs = record.edited_jobs
    side.run = Build(
        id=record.run,
        kind="scout",
        purpose=side.purpose,
        candidate=0,
        change=None,
        base=record.base,
        base_depth=0,
        job=record.job,
        shards=len(record.shard_jobs),
        fail_fast=False,
        priority=record.priority,
        planned_at=record.at,
        attempt=side.losses + 1,
    )


def _end(table: SideBuildTable, side: SideBuild, record: r.SideEnded) -> None:
    side.state, side.reason, side.note = record.state, record.reason, record.note
    side.ended_at, side.conflicts = record.at, record.conflicts
    if run := side.run:
        run.state, run.reason, run.ended_at = record.state, record.reason, record.at
        del table.of_run[run.id]
    table.ended[side.id] = table.live.pop(side.id)
    alike = [each for each in table.ended.values() if each.purpose == side.purpose]
    count, shards = len(alike), sum(len(each.shard_jobs) for each in alike)
    for oldest in alike[:-1]:
        if count <= KEPT_SIDES and shards <= KEPT_SHARDS:
            break
        count, shards = count - 1, shards - len(table.ended.pop(oldest.id).shard_jobs)
