"""The last day's verdicts and worker time, in a few hundred periods. A young gate has shorter ones."""

from msgspec import Struct, field

from tollgate.core.model import Build, Change

MOST_PERIODS = 200
LONGEST_PERIOD_SECONDS = 512
RUN_TIME_WEIGHT = 0.1


class Period(Struct, gc=False):
    start: int
    merged: int = 0
    failed: int = 0
    # From approval to verdict.
    wait_seconds_sum: float = 0.0
    wait_seconds_max: float = 0.0
    worker_seconds: float = 0.0
    # The part that went to builds that were cancelled or lost.
    wasted_seconds: float = 0.0


class Trend(Struct):
    period_seconds: int = 1
    periods: list[Period] = field(default_factory=list)
    run_seconds: float | None = None

    def add_verdict(self, change: Change, at: float) -> None:
        wait, merged = max(0.0, at - change.approved_at), change.state == "merged"
        self._add(Period(int(at), int(merged), int(not merged), wait, wait))

    def add_build(self, build: Build, at: float) -> None:
        if build.started_at is None:
            return
        seconds = max(0.0, at - build.started_at)
        held = seconds * len(build.seats)
        wasted = held if build.state in ("cancelled", "lost") else 0.0
        self._add(Period(int(at), worker_seconds=held, wasted_seconds=wasted))
        if build.state == "passed" and not build.only:
            usual = self.run_seconds or seconds
            self.run_seconds = usual + RUN_TIME_WEIGHT * (seconds - usual)

    def _add(self, part: Period) -> None:
        self._fold(part)
        while len(self.periods) > MOST_PERIODS and self.period_seconds < LONGEST_PERIOD_SECONDS:
            parts, self.periods = self.periods, []
            self.period_seconds *= 2
            for each in parts:
                self._fold(each)
        del self.periods[:-MOST_PERIODS]

    def _fold(self, part: Period) -> None:
        start = part.start - part.start % self.period_seconds
        if not self.periods or self.periods[-1].start != start:
            self.periods.append(Period(start))
        last = self.periods[-1]
        last.merged += part.merged
        last.failed += part.failed
        last.wait_seconds_sum += part.wait_seconds_sum
        last.wait_seconds_max = max(last.wait_seconds_max, part.wait_seconds_max)
        last.worker_seconds += part.worker_seconds
        last.wasted_seconds += part.wasted_seconds
