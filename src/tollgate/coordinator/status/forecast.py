"""When a queued change's verdict is due, as a range that holds about nine verdicts in ten.

A plain guess comes from its build and its place. Ten times a run, the guesses for some changes are noted.
Their verdicts show by what factor such guesses have lately been off, and those factors make the range.
So it needs no model of the policy.
"""

import math
from collections import defaultdict, deque
from typing import NamedTuple

from tollgate.coordinator.status.progress import current_build
from tollgate.core.gate import Gate
from tollgate.core.model import Build, Change

# These are in run times.
LEAST_GUESS, QUICK_RUN, SAMPLE_EVERY, BACKLOG_WAIT, PACE_WINDOW = 0.1, 0.9, 0.1, 3.5, 12
LEAST_SAMPLE_SECONDS = 0.5
SAMPLE_SIZE, KEPT_FACTORS, MOST_OPEN = 32, 1500, 20_000
# Misses come in bunches that the past did not show, so the tails are cut at less than a tenth in all.
EARLY_SHARE, LATE_SHARE = 0.02, 0.04
# A slow spell shows in the first change's wait before it shows in any verdict.
FIRST_WAIT_FACTOR = 1.75
# With few factors, the range is never narrower than the default one.
FEW_FACTORS, ENOUGH_FACTORS = 20, 120


class Range(NamedTuple):
    early: float
    likely: float
    late: float


DEFAULT_FACTORS = Range(0.4, 1.0, 3.0)


class Kind(NamedTuple):
    """Guesses of one kind are off by like factors."""

    basis: str
    # The position, in powers of four.
    depth: int


class Sample(NamedTuple):
    change: Change
    at: float
    kind: Kind
    guess: float


class Forecast:
    """Lasts for one term, and starts from the default factors."""

    def __init__(self, gate: Gate) -> None:
        self._gate, self._state = gate, gate.state
        self._open: deque[Sample] = deque(maxlen=MOST_OPEN)
        self._factors = defaultdict[Kind, deque[float]](lambda: deque(maxlen=KEPT_FACTORS))
        self._ranges: dict[Kind, Range] = {}
        self._sampled_at = self._paused_at = -math.inf
        self._rounds = 0
        # While the queue outgrows the builds: the recent time from one verdict to the next.
        self._pace: float | None = None

    def expect(self, ahead: int, build: Build | None, now: float) -> Range | None:
        """As times. There is none during a pause, or before any build has passed."""
        if not (run := self._state.trend.run_seconds) or self._gate.pauses.current:
            return None
        kind, guess = self._guess(ahead, build, run, now)
        early, likely, late = self._ranges.get(kind) or _default(kind, guess, run)
        first, own = (self._state.changes[self._state.queue[place]].approved_at for place in (0, ahead))
        longer = max(0.0, own - max(first, self._paused_at))
        # A backlog may clear at once.
        soonest = min(early * guess, self._plain_guess(ahead, build, run, now)[1])
        return Range(now + soonest, now + likely * guess, now + max(late * guess, FIRST_WAIT_FACTOR * longer))

    def observe(self, now: float) -> None:
        """Call it after each step. It returns at once unless a sample is due."""
        state, run = self._state, self._state.trend.run_seconds
        if self._gate.pauses.current:
            # A pause can't be foreseen, and says nothing about the waits that follow it.
            self._open.clear()
            self._paused_at, self._pace = now, None
        elif run and state.head and now - self._sampled_at >= max(SAMPLE_EVERY * run, LEAST_SAMPLE_SECONDS):
            self._sampled_at, self._rounds = now, self._rounds + 1
            backlog = now - max(state.head.approved_at, self._paused_at) > BACKLOG_WAIT * run
            self._pace = self._recent_pace(run, now) if backlog else None
            self._learn()
            step = len(state.queue) // SAMPLE_SIZE + 1
            for ahead in range(self._rounds % step, len(state.queue), step):
                change = state.changes[state.queue[ahead]]
                build = current_build(self._gate, change, ahead)
                self._open.append(Sample(change, now, *self._guess(ahead, build, run, now)))

    def _guess(self, ahead: int, build: Build | None, run: float, now: float) -> tuple[Kind, float]:
        basis, guess = self._plain_guess(ahead, build, run, now)
        if self._pace is not None:
            basis, guess = "pace", max(guess, (ahead + 1) * self._pace)
        return Kind(basis, int(math.log(ahead + 1, 4))), guess

    def _plain_guess(self, ahead: int, build: Build | None, run: float, now: float) -> tuple[str, float]:
        """If nothing fails."""
        if build and not build.live:
            return "build", LEAST_GUESS * run
        if build and build.started_at is not None:
            # An overdue build is given as long again as it is overdue.
            return "build", max(abs(build.started_at + run - now), LEAST_GUESS * run)
        at_once = max(1, min(self._gate.policy.window, self._gate.planner.capacity))
        return "place", run * (1 + ahead // at_once)

    def _recent_pace(self, run: float, now: float) -> float:
        periods = self._state.trend.periods
        since = max(now - PACE_WINDOW * run, self._paused_at, periods[0].start)
        return (now - since) / (1 + sum(each.merged + each.failed for each in periods if each.start >= since))

    def _learn(self) -> None:
        samples, self._open = self._open, deque(maxlen=MOST_OPEN)
        for sample in samples:
            change, at, kind, guess = sample
            if change.ended_at is None:
                self._open.append(sample)
            elif change.state != "withdrawn":
                self._factors[kind].append(max(0.0, change.ended_at - at) / guess)
        self._ranges = {
            kind: _quantiles(sorted(known))
            for kind, known in self._factors.items()
            if len(known) >= FEW_FACTORS
        }


def _default(kind: Kind, guess: float, run: float) -> Range:
    """A build that has not begun takes about a run. And a failure ahead costs any change another."""
    early, likely, late = DEFAULT_FACTORS
    return Range(
        max(early, QUICK_RUN * run / guess if kind.basis == "place" else 0),
        likely,
        max(late, 1 + run / guess),
    )


def _quantiles(factors: list[float]) -> Range:
    early, likely, late = (factors[int(share * len(factors))] for share in (EARLY_SHARE, 0.5, 1 - LATE_SHARE))
    if len(factors) < ENOUGH_FACTORS:
        return Range(min(early, DEFAULT_FACTORS.early), likely, max(late, DEFAULT_FACTORS.late))
    return Range(early, likely, late)
