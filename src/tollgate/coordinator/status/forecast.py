"""When a queued change's verdict is due, as a range that holds about nine verdicts in ten.

If nothing fails, a change waits for the rest of its build, and in a backlog for its place in line. Recent
passes say how short and how long a build may be, and recent verdicts how fast the line moves. Each end of the
range adds a margin to that. Ten times a run, the ranges of some changes are noted: one that misses widens its
margin, and one that holds narrows it a little. So it needs no model of the policy.
"""

import math
from bisect import bisect
from collections import Counter, deque
from collections.abc import Iterable
from typing import Literal, NamedTuple

from tollgate.coordinator.status.progress import HoldUps, current_build
from tollgate.core.model import Build, Change, Pause
from tollgate.core.pausing.pauses import STOPS
from tollgate.core.views import GateView

# A change's build has ended, is running, is about to start, or has to wait its turn.
Stage = Literal["built", "building", "next", "in_line"]


class Range(NamedTuple):
    early: float
    likely: float
    late: float


# The share of verdicts that should come before each. Misses come in bunches, so it aims at over 90%.
TARGETS = Range(0.03, 0.5, 0.97)
# The likely and the late margin are multiples of what a rebuild would cost the change.
FIRST_MARGINS: dict[Stage, Range] = {
    "built": Range(0.0, 0.05, 1.6),
    "building": Range(-0.05, 0.0, 1.0),
    "next": Range(-0.05, 0.2, 2.0),
    "in_line": Range(-0.3, 0.0, 0.6),
}
LEAST_MARGINS, MOST_MARGIN = Range(-1.0, -1.0, 0.1), 4.0
# How far a margin moves in a run time during which every range misses.
LEARNING_RATES = Range(0.1, 0.3, 0.5)
SAMPLE_EVERY_RUNS, LEAST_SAMPLE_SECONDS, MOST_WEIGHT = 0.1, 0.2, 0.3
NOTE_EVERY_RUNS = 0.001
SAMPLE_SIZE, MOST_SAMPLES = 32, 20_000
# The pace of a backlog is taken over this many run times. At first, each build is taken to end 1.5 changes.
PACE_RUNS, FIRST_CHANGES_A_BUILD = 12, 1.5
# Each change ahead may fail. And a build that is overdue may be so for twice as long again.
LINE_RISK, OVERDUE_RISK = 2, 2
# Once a long run has grown by this factor, the misses so far were due to that, and the margins start again.
OUTDATED_AT = 1.5
_UNTIMED = [kind for kind in STOPS if kind != "admin"]


class Kind(NamedTuple):
    """Changes of one kind share their margins."""

    stage: Stage
    # The others include those whose troubles are already over.
    is_new: bool


class Sample(NamedTuple):
    """One end of a range that was given, or its likeliest time."""

    change: Change
    kind: Kind
    # An index into a `Range`.
    end: int
    due_at: float
    weight: float


class Mark(NamedTuple):
    at: float
    # Running totals, over the time in which changes had to wait their turn.
    seconds: float
    endings: int


class Forecast:
    """Lasts for one term, and starts from the first margins."""

    def __init__(self, gate: GateView) -> None:
        self._gate, self._state = gate, gate.state
        self.hold_ups, self._noted_at = HoldUps(gate), -math.inf
        self._margins, self._long_run_seconds = _first_margins(), 0.0
        self._samples: deque[Sample] = deque(maxlen=MOST_SAMPLES)
        self._marks = deque([Mark(-math.inf, 0.0, 0)])
        self._rounds, self._ended, self._had_line = 0, 0, False

    def expect(self, ahead: int, build: Build | None, now: float) -> Range | None:
        """There is no range before any build has passed, or in a pause that has no end time."""
        state = self._state
        if not state.trend.long_run_seconds or self._gate.pauses.find(*_UNTIMED):
            return None
        own = self._range(ahead, build, now)[1]
        if (first := self.hold_ups.first) and first.ahead < ahead:
            its = self._range(first.ahead, current_build(self._gate, first.suspect, first.ahead), now)[1]
            own = Range(*map(max, own, its))
        is_urgent = state.changes[state.queue[ahead]].urgent
        return own if is_urgent else _past_freezes(own, (*state.pauses, *state.planned_pauses), now)

    def observe(self, now: float) -> None:
        """Call it after each step. It returns at once unless a sample is due."""
        trend = self._state.trend
        if abs(now - self._noted_at) >= max(NOTE_EVERY_RUNS * trend.long_run_seconds, LEAST_SAMPLE_SECONDS):
            self._noted_at = now
            self.hold_ups.note(now)
        if self._gate.pauses.current:
            # A pause can't be foreseen, and says nothing about the waits that follow it.
            self._samples.clear()
            self._had_line = False
        elif trend.long_run_seconds and (elapsed := abs(now - self._marks[-1].at)) >= self._sample_seconds:
            if trend.long_run_seconds > OUTDATED_AT * self._long_run_seconds:
                self._margins = _first_margins()
                self._samples.clear()
            self._long_run_seconds = trend.long_run_seconds
            self._mark(now)
            self._learn(now)
            self._sample(now, min(elapsed / trend.long_run_seconds, MOST_WEIGHT))

    @property
    def _sample_seconds(self) -> float:
        return max(SAMPLE_EVERY_RUNS * self._state.trend.long_run_seconds, LEAST_SAMPLE_SECONDS)

    @property
    def at_once(self) -> int:
        return max(1, min(self._gate.policy.window, self._gate.planner.capacity))

    @property
    def _pace(self) -> float:
        """Seconds from one verdict to the next in a backlog. The first guess weighs as much as one run."""
        first, last = self._marks[0], self._marks[-1]
        seconds = last.seconds - first.seconds + self._state.trend.long_run_seconds
        return seconds / (last.endings - first.endings + FIRST_CHANGES_A_BUILD * self.at_once)

    def _range(self, ahead: int, build: Build | None, now: float) -> tuple[Kind, Range]:
        trend, line = self._state.trend, ahead * self._pace
        stage, plain = self._if_nothing_fails(ahead, build, now)
        if (first := self.hold_ups.first) and first.ahead == ahead:
            # Its own build may have ended, while its controls run on.
            last = max(first.builds, key=lambda each: each.started_at or math.inf)
            plain = Range(*map(max, plain, self._if_nothing_fails(0, last, now)[1]))
        waited = now - self._state.changes[self._state.queue[ahead]].approved_at
        kind = Kind(stage, is_new=waited < trend.long_run_seconds / 2)
        own = trend.seconds_of_narrow(build) if build else None
        rebuild = (own or trend.long_run_seconds) + LINE_RISK * line
        units = Range(max(plain.early, own or trend.short_run_seconds), rebuild, rebuild)
        plain = plain._replace(late=max(plain.late, OVERDUE_RISK * self._overdue_seconds(build, now)))
        waits = (
            max(0.0, wait + margin * unit)
            for wait, margin, unit in zip(plain, self._margins[kind], units, strict=True)
        )
        return kind, Range(*sorted(now + wait for wait in waits))

    def _if_nothing_fails(self, ahead: int, build: Build | None, now: float) -> tuple[Stage, Range]:
        trend = self._state.trend
        if build and not build.live:
            return "built", Range(0, 0, 0)
        runs, ran = trend.sorted_runs, _running_seconds(build, now)
        if build and (own := trend.seconds_of_narrow(build)):
            left = max(0, own - ran)
            return "building" if build.started_at is not None else "next", Range(left, left, left)
        longer = runs[bisect(runs, ran) :] or [ran]
        totals = Range(trend.short_run_seconds, longer[len(longer) // 2], trend.long_run_seconds)
        if build and build.started_at is not None:
            return "building", Range(*(max(0, total - ran) for total in totals))
        if ahead < self.at_once:
            return "next", Range(*totals)
        # Whatever its pace so far, a line may move at once as fast as passes can carry it.
        fewest_runs = max(1, ahead / (self.at_once * self._gate.planner.max_carry))
        line = ahead * self._pace
        return "in_line", Range(fewest_runs * totals.early, totals.likely + line, totals.late + line)

    def _overdue_seconds(self, build: Build | None, now: float) -> float:
        """Of its own build, or of the first change's, which everyone waits for."""
        first = current_build(self._gate, self._state.changes[self._state.queue[0]], 0)
        ran = max(_running_seconds(each, now) for each in (build, first))
        return ran - self._state.trend.long_run_seconds

    def _mark(self, now: float) -> None:
        state, marks = self._state, self._marks
        (at, seconds, endings), ended = marks[-1], state.next_change - len(state.queue)
        if self._had_line:
            seconds, endings = seconds + max(0.0, now - at), endings + ended - self._ended
        marks.append(Mark(now, seconds, endings))
        self._ended, self._had_line = ended, len(state.queue) > self.at_once
        while marks[0].at < now - PACE_RUNS * state.trend.long_run_seconds:
            marks.popleft()

    def _sample(self, now: float, runs: float) -> None:
        """The samples of each kind stand for that many run times, however many changes are of that kind."""
        state, found = self._state, []
        self._rounds += 1
        step = len(state.queue) // SAMPLE_SIZE + 1
        for ahead in range(self._rounds % step, len(state.queue), step):
            change = state.changes[state.queue[ahead]]
            found.append((change, *self._range(ahead, current_build(self._gate, change, ahead), now)))
        counts = Counter(kind for _, kind, _ in found)
        for change, kind, times in found:
            weight = runs / counts[kind]
            self._samples += (Sample(change, kind, end, due_at, weight) for end, due_at in enumerate(times))

    def _learn(self, now: float) -> None:
        """A time that has passed is known to be too soon, so a slow spell shows before its verdicts do."""
        samples, self._samples = self._samples, deque(maxlen=MOST_SAMPLES)
        for sample in samples:
            change, kind, end, due_at, weight = sample
            if change.ended_at is None and now <= due_at:
                self._samples.append(sample)
            elif change.state != "withdrawn":
                came_before = change.ended_at is not None and change.ended_at < due_at
                margin = self._margins[kind][end]
                # A wide margin moves in proportion, so that one bad day is soon forgotten.
                margin += LEARNING_RATES[end] * weight * (TARGETS[end] - came_before) * max(1.0, margin)
                self._margins[kind][end] = min(max(margin, LEAST_MARGINS[end]), MOST_MARGIN)


def _past_freezes(times: Range, freezes: Iterable[Pause], now: float) -> Range | None:
    """Builds go on meanwhile, so the verdict may come as a freeze ends. At worst, its wait stood still."""
    left = times.late - now
    for freeze in sorted(freezes, key=lambda each: each.start or 0):
        if (start := max(freeze.start or now, now)) > times.late:
            break
        if not (until := freeze.until):
            return None
        left = min(left, times.late - start)
        early, likely, late = (max(at, until) if at >= start else at for at in times)
        times = Range(early, likely, max(late, until + left))
    return times


def _first_margins() -> dict[Kind, list[float]]:
    return {Kind(stage, new): list(each) for stage, each in FIRST_MARGINS.items() for new in (True, False)}


def _running_seconds(build: Build | None, now: float) -> float:
    return now - build.started_at if build and build.live and build.started_at is not None else 0.0
