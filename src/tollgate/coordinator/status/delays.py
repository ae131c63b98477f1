"""Why the queue is slow now: where the time of the changes in it has gone, ranked by cause."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from tollgate.api.schemas import Delay
from tollgate.coordinator.status.hold_ups import HoldUps
from tollgate.coordinator.status.progress import current_build, overdue_at
from tollgate.core.gate_view import GateView
from tollgate.core.model import Build, Change
from tollgate.core.trend import has_hung

# Of a longer queue, an even sample is looked at.
MOST_CHANGES = 2000
# A cause with a smaller share of the waiting explains nothing.
LEAST_SHARE = 0.01

CAUSES = {
    "paused": "Merging is paused: {paused}",
    "tests": "Their builds are running",
    "overdue": "Their builds are overdue: they run longer than recent passes did",
    "workers": "Their builds waited to start, as they do with too few workers. The pool has {workers:,}",
    "window": "Only the first {window:,} changes are built at once",
    "turn": "They were not built until more was known of the changes ahead",
    "scouting": "They wait for early results, to learn who will fail",
    "order": "They have passed, and wait for those ahead. Change {head} is first",
    "suspects": "A suspect was first in the queue, and its verdict had to be proved{suspect}",
    "rebuilds": "Builds were started again because what was ahead of them changed",
    "failures": "Builds failed, and had to be checked or to wait for their turn",
    "hangs": "Builds hung",
    "losses": "Builds were lost with their workers",
}
# What held the whole queue up, if it was noted during a wait of one of these kinds, is that wait's cause.
NOTED_DURING = {
    "order": ("suspects",),
    **dict.fromkeys(["turn", "scouting"], ("suspects", "workers", "window")),
}


def slow_now(gate: GateView, hold_ups: HoldUps, paused: str | None, now: float) -> list[Delay]:
    """A pause comes first, since nothing else matters until it ends."""
    state = gate.state
    sample = range(0, len(state.queue), len(state.queue) // MOST_CHANGES + 1)
    seconds, changes = defaultdict[str, float](float), Counter[str]()
    for ahead in sample:
        spent = defaultdict[str, float](float)
        for cause, length in _spans(gate, hold_ups, state.changes[state.queue[ahead]], ahead, now):
            spent[cause] += length
        for cause in filter(spent.__getitem__, spent):
            seconds[cause] += spent[cause] * sample.step
            changes[cause] += sample.step
    if paused:
        changes["paused"] = len(state.queue)
    facts = {"paused": paused, "workers": gate.pauses.workers, "window": gate.policy.window}
    facts["head"] = state.queue[0] if state.queue else None
    facts["suspect"] = f". Change {first.suspect.id} is next" if (first := hold_ups.first) else ""
    total = sum(seconds.values()) or 1.0
    return [
        Delay(
            cause=cause,
            summary=CAUSES[cause].format_map(facts),
            changes=min(changes[cause], len(state.queue)),
            wait_seconds=seconds[cause],
            share=seconds[cause] / total,
        )
        for cause in sorted(changes, key=lambda cause: (cause != "paused", -seconds[cause]))
        if cause == "paused" or seconds[cause] >= LEAST_SHARE * total
    ]


def _spans(
    gate: GateView, hold_ups: HoldUps, change: Change, ahead: int, now: float
) -> Iterator[tuple[str, float]]:
    """Cuts a change's wait so far into stretches, from now backwards, each with its cause."""
    state, current = gate.state, current_build(gate, change, ahead)
    marks: list[tuple[float | None, str]] = []
    if current and current.live and current.started_at is not None:
        marks = [(overdue_at(gate, current.started_at), "overdue"), (current.started_at, "tests")]
    elif current and not current.live:
        result = "order" if current.state == "passed" else _why_repeated(current)
        marks = [(current.ended_at, result), (current.started_at, "tests")]
    is_paused = gate.pauses.current and state.announced_pause
    if is_paused and not (current and current.live):
        # A build goes on during a pause, so only the time after it is the pause's.
        marks.insert(0, (max(state.paused_at, (current and current.ended_at) or 0), "paused"))
    earlier = [each for each in state.builds_of(change) if each.kind == "chain" and each is not current]
    if current:
        marks.append((current.planned_at, "workers"))
    for each in reversed(earlier):
        if each.state == "passed" and each.ended_at is not None:
            # Only its run was wasted. After that, the change waited as any that has passed does.
            if is_paused:
                marks.append((max(state.paused_at, each.ended_at), "paused"))
            marks.append((each.ended_at, "order"))
        if not each.live:
            marks.append((each.started_at, _why_repeated(each)))
    marks.append((change.approved_at, _why_unbuilt(gate, change)))
    for start, cause in marks:
        if start is not None and (start := max(start, change.approved_at)) < now:
            noted = hold_ups.between(start, now) if cause in NOTED_DURING else {}
            parts = {each: noted.get(each, 0) for each in NOTED_DURING.get(cause, ())}
            yield from parts.items()
            yield cause, now - start - sum(parts.values())
            now = start


def _why_repeated(build: Build) -> str:
    if has_hung(build):
        return "hangs"
    return {"lost": "losses", "failed": "failures"}.get(build.state, "rebuilds")


def _why_unbuilt(gate: GateView, change: Change) -> str:
    """For the time in which nothing held the whole queue up."""
    was_scouted = any(each.kind == "scout" and each.started_at for each in gate.state.builds_of(change))
    return "turn" if change.builds and not was_scouted else "scouting"
