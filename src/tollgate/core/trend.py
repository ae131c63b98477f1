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
    # The part that went to cancelled, lost and hung builds, and the part that other scouts took.
    wasted_seconds: float = 0.0
    scout_seconds: float = 0.0


def worker_seconds(build: Build) -> float:
    """Of a build that has run and ended. A shard that finished early gave its worker back."""
    seconds = max(0.0, (build.ended_at or 0.0) - (build.started_at or 0.0))
    return seconds * build.unfinished + sum(min(result.seconds, seconds) for result in build.results)


def has_hung(build: Build) -> bool:
    """It ran out of time, or was stopped after it had gone silent."""
    silent = any(symptom.test is None for symptom in build.symptoms)
    return build.reason == "timeout" or (silent and build.state == "cancelled")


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
        held = worker_seconds(build)
        wasted = held if build.state in ("cancelled", "lost") or has_hung(build) else 0.0
        scouted = held - wasted if build.kind == "scout" else 0.0
        self._add(Period(int(at), worker_seconds=held, wasted_seconds=wasted, scout_seconds=scouted))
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
        last.scout_seconds += part.scout_seconds
