"""Where a queued change stands: its build, what it waits for, and which suspect holds it up."""

import math
from bisect import bisect
from typing import NamedTuple

import structlog

from tollgate.api.schemas import ChangeView, Phase
from tollgate.core.model import Build, Change
from tollgate.core.views import GateView

log = structlog.get_logger()

# Only so many changes at the front are looked at.
MOST_CHANGES = 200
MOST_STRETCHES = 10_000

# A build is overdue once it has run this many times as long as the longer of recent passes.
OVERDUE_RUNS = 1.25


def overdue_at(gate: GateView, started_at: float) -> float:
    return started_at + OVERDUE_RUNS * (gate.state.trend.long_run_seconds or math.inf)


def current_build(gate: GateView, change: Change, ahead: int) -> Build | None:
    """The latest chain build that could still decide it."""
    return _own_build(gate, change) or _carrier(gate, change, ahead)


def _own_build(gate: GateView, change: Change) -> Build | None:
    state = gate.state
    counting = [
        build
        for build in state.builds_of(change)
        if build.kind == "chain" and build.state not in ("cancelled", "lost")
        if not state.candidates[build.candidate].void
    ]
    # A build that is under way or has passed outranks a failure on the same prefix.
    return max(counting, key=lambda build: (build.candidate, build.state != "failed", build.id), default=None)


def _carrier(gate: GateView, change: Change, ahead: int) -> Build | None:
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


def standing(gate: GateView, view: ChangeView, change: Change, build: Build | None) -> tuple[Phase, str]:
    state, paused, ahead = gate.state, view.paused, (view.position or 1) - 1
    branch = gate.pauses.branch
    if state.landing and any(change.id in step.changes for step in state.landing.all_steps):
        return "landing", f"the push to {branch}"
    if build and build.live and not build.unfinished:
        return "building", f"the other jobs of its edit, since build {build.id} has passed the first set"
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
        return "passed", turn or f"the push to {branch}"
    if build and build.reason == "refused":
        return "failing", turn
    if build and build.reason in ("conflict", "parent", "jobs_file"):
        return "failing", turn or f"a last look at {branch}"
    if build and view.suspect:
        return "failing", turn or f"a passing build to show that {branch} is not why build {build.id} failed"
    if build and state.health == "red":
        return (
            "waiting",
            f"{branch} to be repaired. Build {build.id} failed, but so does {branch} without this change",
        )
    if build:
        return (
            "waiting",
            f"more results. Build {build.id} failed, but a flaky test or another change may be the cause",
        )
    if scouts := [each.id for each in state.builds_of(change) if each.live]:
        return "scouting", f"the early test in scout {scouts[-1]}, and for the first results of those ahead"
    if paused and (not gate.pauses.may_build or state.health == "red"):
        return "waiting", f"the pause to end: {paused}"
    if ahead >= gate.policy.window:
        return "waiting", f"its turn: only the first {gate.policy.window} changes are built at once"
    if not ahead:
        return "waiting", "its build to be planned"
    return "waiting", "free workers" if gate.planner.room <= 0 else "the first results of the changes ahead"


class HoldUp(NamedTuple):
    suspect: Change
    ahead: int
    # The live builds that decide it: its own, and then its controls.
    builds: list[Build]


class _Stretch(NamedTuple):
    began: float
    cause: str
    # The seconds of each cause until it began.
    before: dict[str, float]


def suspicion(gate: GateView, change: Change) -> tuple[str, ...]:
    # To a policy, such a tree is only one that can't be built on.
    latest = gate.state.candidates.get(change.candidates[-1]) if change.candidates else None
    if latest and latest.broken == "refused" and not latest.void:
        return ("The git host refuses its tree.",)
    # While main is red, a failure says nothing about a change.
    if gate.state.health == "red":
        return ()
    try:
        return tuple(gate.policy.suspicion(change))
    except Exception:
        # A policy may raise. That must not cost the caller the facts, or the rest of a page of changes.
        log.exception("the policy raised while it explained a change", change=change.id)
        return ()


class HoldUps:
    """Lasts for one term."""

    def __init__(self, gate: GateView) -> None:
        self._gate = gate
        self._first: tuple[int, HoldUp | None] = -1, None
        self._stretches: list[_Stretch] = []

    @property
    def first(self) -> HoldUp | None:
        if self._first[0] != self._gate.state.index:
            self._first = self._gate.state.index, self._find_first()
        return self._first[1]

    def _find_first(self) -> HoldUp | None:
        state = self._gate.state
        in_turn = [each for each in state.live() if each.subject]
        for ahead, id in enumerate(state.queue[:MOST_CHANGES]):
            change = state.changes[id]
            own = [each for each in state.builds_of(change) if each.live and each.kind == "chain"]
            controls = [each for each in in_turn if each.subject == id]
            if (own or controls) and change.builds and suspicion(self._gate, change):
                return HoldUp(change, ahead, own + controls)
        return None

    def note(self, now: float) -> None:
        gate, stretches, cause = self._gate, self._stretches, ""
        if self.first and not self.first.ahead:
            cause = "suspects"
        elif gate.planner.room <= 0:
            cause = "workers"
        elif len(gate.state.queue) > gate.policy.window:
            cause = "window"
        if not stretches or (cause != stretches[-1].cause and now >= stretches[-1].began):
            stretches.append(_Stretch(now, cause, self._until(now)))
            del stretches[:-MOST_STRETCHES]

    def between(self, start: float, end: float) -> dict[str, float]:
        """Seconds by cause. They leave out the time in which none was noted."""
        before = self._until(start)
        return {cause: total - before.get(cause, 0) for cause, total in self._until(end).items() if cause}

    def _until(self, at: float) -> dict[str, float]:
        if not (count := bisect(self._stretches, at, key=lambda stretch: stretch.began)):
            return {}
        began, cause, before = self._stretches[count - 1]
        return before | {cause: before.get(cause, 0) + at - began}
