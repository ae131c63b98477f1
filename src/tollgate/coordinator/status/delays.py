"""Why the queue is slow now: where the time of the changes in it has gone, ranked by cause."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from tollgate.api.schemas import Delay
from tollgate.coordinator.status.progress import HoldUps, current_build, overdue_at
from tollgate.core.model import Build, Change
from tollgate.core.progress.trend import has_hung
from tollgate.core.views import GateView

# Of a longer queue, an even sample is looked at.
MOST_CHANGES = 2000
# A cause with a smaller share of the waiting explains nothing.
LEAST_SHARE = 0.01

CAUSES = {
    "paused": "Merging {paused}",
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
    """A pause that is in force comes first, since nothing else matters until it ends."""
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
    facts: dict[str, object] = {"workers": gate.pauses.workers, "window": gate.policy.window}
    facts["paused"] = f"is paused: {paused}" if paused else "was paused"
    facts["head"] = state.queue[0] if state.queue else None
    facts["suspect"] = f". Change {first.suspect.id} is next" if (first := hold_ups.first) else ""
    foremost = "paused" if paused else None
    total = sum(seconds.values()) or 1.0
    return [
        Delay(
            cause=cause,
            summary=CAUSES[cause].format_map(facts),
            changes=min(changes[cause], len(state.queue)),
            wait_seconds=seconds[cause],
            share=seconds[cause] / total,
        )
        for cause in sorted(changes, key=lambda cause: (cause != foremost, -seconds[cause]))
        if cause == foremost or seconds[cause] >= LEAST_SHARE * total
    ]


class _Mark(NamedTuple):
    """The start of a stretch of a change's wait."""

    at: float | None
    cause: str
    # A build goes on during a pause, so only the time without one is the pause's.
    has_build: bool = False


def _spans(
    gate: GateView, hold_ups: HoldUps, change: Change, ahead: int, now: float
) -> Iterator[tuple[str, float]]:
    """Cuts a change's wait so far into stretches, from now backwards, each with its cause."""
    state = gate.state
    pauses = [each for each in state.past_pauses if each[1] > change.approved_at]
    if gate.pauses.current and state.announced_pause:
        pauses.append((state.paused_at, now))
    for start, cause, has_build in _marks(gate, change, ahead):
        if start is not None and (start := max(start, change.approved_at)) < now:
            unpaused = [(start, now)] if has_build else _without(pauses, start, now)
            yield "paused", now - start - sum(end - began for began, end in unpaused)
            for began, end in unpaused:
                noted = hold_ups.between(began, end) if cause in NOTED_DURING else {}
                parts = {each: noted.get(each, 0) for each in NOTED_DURING.get(cause, ())}
                yield from parts.items()
                yield cause, end - began - sum(parts.values())
            now = start


def _marks(gate: GateView, change: Change, ahead: int) -> Iterator[_Mark]:
    """The latest first."""
    if current := current_build(gate, change, ahead):
        if not current.live:
            yield _Mark(current.ended_at, "order" if current.state == "passed" else _why_repeated(current))
        elif current.started_at is not None:
            yield _Mark(overdue_at(gate, current.started_at), "overdue", has_build=True)
        yield _Mark(current.started_at, "tests", has_build=True)
        yield _Mark(current.planned_at, "workers", has_build=True)
    for each in reversed(gate.state.builds_of(change)):
        if each.kind != "chain" or each is current or each.live:
            continue
        if each.state == "passed":
            # Only its run was wasted. After that, the change waited as any that has passed does.
            yield _Mark(each.ended_at, "order")
        elif each.started_at is not None:
            yield _Mark(each.ended_at, _why_repeated(each))
        yield _Mark(each.started_at, _why_repeated(each), has_build=True)
    yield _Mark(change.approved_at, _why_unbuilt(gate, change))


def _without(pauses: Sequence[tuple[float, float]], start: float, end: float) -> list[tuple[float, float]]:
    """The parts of that stretch that lie in none of the pauses, which are in order."""
    parts = []
    for began, ended in pauses:
        if began < end and ended > start:
            parts.append((start, max(start, began)))
            start = min(ended, end)
    return [*parts, (start, end)]


def _why_repeated(build: Build) -> str:
    if has_hung(build):
        return "hangs"
    return {"lost": "losses", "failed": "failures"}.get(build.state, "rebuilds")


def _why_unbuilt(gate: GateView, change: Change) -> str:
    """Gives the cause for the time in which nothing held the whole queue up."""
    was_scouted = any(each.kind == "scout" and each.started_at for each in gate.state.builds_of(change))
    return "turn" if change.builds and not was_scouted else "scouting"
