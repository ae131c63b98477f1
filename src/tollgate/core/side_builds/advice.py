"""What a change keeps of its jobs that do not vote. Each job is one side build."""

from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from tollgate.base.config import Job
from tollgate.core import records as r
from tollgate.core.model import MAX_NAMED_TESTS, Advice, Change
from tollgate.core.side_builds.model import NEEDS_NO_JOB, SideBuild
from tollgate.core.state import State


def apply_advice(state: State, record: r.SideRecord) -> None:
    """Copies a side build's outcome to its change, which is remembered for far longer."""
    side = state.side_builds.get(record.side) if isinstance(record, (r.SideAsked, r.SideEnded)) else None
    if side and side.purpose == "advice" and (change := state.changes.get(side.change or 0)):
        own = _advice_of(side)
        change.advice = tuple(({each.job: each for each in change.advice} | {own.job: own}).values())


def advice_on(state: State, change: Change, jobs: Sequence[Job] = ()) -> Iterator[Advice]:
    """Its results as they stand, without the jobs that its diff did not call for. `jobs` are main's."""
    for kept in change.advice:
        if kept.state != "waiting":
            if kept.note != NEEDS_NO_JOB:
                yield kept
        elif side := state.side_builds.live.get(kept.side):
            job = next((each for each in jobs if each.name == kept.job), None)
            yield replace(kept, note=_waits_for(job)) if job and side.state == "waiting" else _advice_of(side)
        else:
            yield replace(kept, state="lost", note="the gate was restored before it had a result")


def _waits_for(job: Job) -> str:
    labels = f" with the label(s) {', '.join(job.labels)}" if job.labels else ""
    return f"it needs {job.shards} spare worker(s){labels} at once"


def is_advised(state: State, change: Change) -> bool:
    """Whether some result is still to come."""
    return any(each.side in state.side_builds.live for each in change.advice)


def _advice_of(side: SideBuild) -> Advice:
    advice, run = Advice(side.jobs[0], side.id, side.state, note=side.note), side.run
    if side.reason == "conflict":
        return replace(advice, state="cancelled", note="the change does not merge into main by itself")
    if not (run and run.seats):
        return advice
    failed = [each for each in run.results if each.outcome != "passed"]
    shards = {each.shard for each in failed}
    named = [each.test for each in failed] + [each.test for each in run.symptoms if each.shard in shards]
    return replace(
        advice,
        build=run.id,
        shard=min(shards, default=0),
        tests=tuple(dict.fromkeys(filter(None, named)))[:MAX_NAMED_TESTS],
        note="it ran out of time" if side.reason == "timeout" else side.note,
    )
