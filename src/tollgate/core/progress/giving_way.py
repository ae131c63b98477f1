"""Which builds give their workers up when another gate needs its share, or the first change needs them."""

import math
from functools import partial

from tollgate.core.losses.loss_rate import seconds_run
from tollgate.core.model import FIRST, Build
from tollgate.core.planner import Planner
from tollgate.core.proof import controls
from tollgate.core.state import State

WHY = "another gate needs its share of the workers"
# A build for the first change waits so many runs for workers, since most builds end sooner by themselves.
# Others are then cancelled, this far apart.
FRONT_WAITS, BETWEEN_CANCELLATIONS = 1.5, 0.1
HALF_DONE = 0.5


def _distance(state: State, build: Build) -> tuple[float, bool, int]:
    change = state.changes.get(build.subject or build.change or 0)
    position = state.position(change) if change and change.state == "queued" else 0
    return math.inf if build.is_spare or build.is_kept else position, build.kind != "chain", build.id


def most_speculative(state: State, workers: int, among: set[int] | None = None) -> list[Build]:
    """Builds from the back of the queue that free so many workers. The foremost is never among them."""
    running = sorted(
        (build for build in state.live() if build.state == "running"), key=partial(_distance, state)
    )
    behind = running if running and running[0].is_spare else running[1:]
    spare = [build for build in behind if among is None or build.id in among]
    chosen = []
    while workers > 0 and spare:
        chosen.append(spare.pop())
        workers -= chosen[-1].unfinished
    return chosen


def to_cancel(state: State, now: float, workers: int, among: set[int] | None) -> list[Build]:
    """With `among`, the gates only change places: the cancelled builds have idle workers to go to."""
    chosen = most_speculative(state, workers, among)
    running = [build for build in state.live() if build.state == "running" and not build.is_spare]
    if among is not None and running and sum(build.unfinished for build in chosen) < workers:
        foremost = min(running, key=partial(_distance, state))
        if foremost.id in among and _may_move(state, now, foremost):
            chosen.append(foremost)
    return chosen


def _may_move(state: State, now: float, foremost: Build) -> bool:
    """Whether the foremost build may move to other workers. It does not if it will probably end soon.

    A tree moves only once, or another gate's retries could keep it from ever ending.
    """
    runs = seconds_run(foremost, now) / state.usual_run_seconds
    has_moved = any(each.note == WHY for each in state.builds_of(state.candidates[foremost.candidate]))
    return not has_moved and not HALF_DONE <= runs < FRONT_WAITS


class RightOfWay:
    """Under any policy, no slow or hung build behind the first change keeps workers from it for long."""

    def __init__(self, state: State, planner: Planner) -> None:
        self._state, self._planner, self._cancelled_at = state, planner, -math.inf

    def enforce(self) -> float | None:
        """Returns when to call it again."""
        state, now, front = self._state, self._planner.now, self._state.front
        # On a red main, a build behind it may be that of the fix.
        if not front or state.health == "red":
            return None
        needed = (*state.chain_builds(front), *controls.of(state, front))
        if not (waiting := [each for each in needed if each.state == "waiting" and each.attempt]):
            return None
        oldest, run = min(waiting, key=lambda each: each.id), state.usual_run_seconds
        rest = BETWEEN_CANCELLATIONS * run
        if now < (due := max(oldest.planned_at + FRONT_WAITS * run, min(self._cancelled_at, now) + rest)):
            return due
        for build in waiting:
            self._planner.prioritize(build, FIRST)
        place = state.position(state.changes[front.change or 0])
        started = (each for each in state.live() if each.started_at is not None)
        behind = [each for each in started if _distance(state, each)[0] > place]
        overdue = [each for each in behind if now - (each.started_at or 0) >= FRONT_WAITS * run]
        if last := max(overdue, key=partial(_distance, state), default=None):
            self._planner.cancel(last, "the first change needs its workers")
            self._cancelled_at = now
        return now + rest if behind else None
