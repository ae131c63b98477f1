"""The last day's queue, verdicts and worker time, in a few hundred periods. A young gate has shorter ones."""

import bisect
import copy
import itertools
from collections.abc import Iterable
from functools import cached_property

from msgspec import Struct, field

from tollgate.core.model import Build, Change
from tollgate.core.thresholds import Thresholds

MOST_PERIODS = 200
LONGEST_PERIOD_SECONDS = 512
# Of the recent passes, these shares are quicker than a short run, and than a long one.
SHORT_RUN_SHARE, LONG_RUN_SHARE = 0.05, 0.98


class Period(Struct, gc=False):
    start: int
    merged: int = 0
    failed: int = 0
    # A wait lasts from the approval to the verdict.
    wait_seconds_sum: float = 0.0
    wait_seconds_max: float = 0.0
    worker_seconds: float = 0.0
    # This part went to cancelled, lost and hung builds, and the next to other scouts.
    wasted_seconds: float = 0.0
    scout_seconds: float = 0.0
    approved: int = 0
    withdrawn: int = 0
    # The queue was so long at the end. It is None if that did not change, or is not known.
    queued: int | None = None

    @property
    def ended(self) -> int:
        return self.merged + self.failed + self.withdrawn

    def add(self, later: "Period") -> None:
        self.approved += later.approved
        self.merged += later.merged
        self.failed += later.failed
        self.withdrawn += later.withdrawn
        if later.queued is not None:
            self.queued = later.queued
        elif self.queued is not None:
            # A restore brings back only the counts.
            self.queued = max(0, self.queued + later.approved - later.ended)
        self.wait_seconds_sum += later.wait_seconds_sum
        self.wait_seconds_max = max(self.wait_seconds_max, later.wait_seconds_max)
        self.worker_seconds += later.worker_seconds
        self.wasted_seconds += later.wasted_seconds
        self.scout_seconds += later.scout_seconds

    def remove_ending(self, part: "Period") -> None:
        self.merged -= part.merged
        self.failed -= part.failed
        self.withdrawn -= part.withdrawn
        has_verdicts = self.merged or self.failed
        self.wait_seconds_sum = self.wait_seconds_sum - part.wait_seconds_sum if has_verdicts else 0.0
        self.wait_seconds_max = min(self.wait_seconds_max, self.wait_seconds_sum)


def _ending(change: Change, at: float, queued: int | None = None) -> Period:
    if change.state == "withdrawn":
        return Period(int(at), withdrawn=1, queued=queued)
    wait = max(0.0, at - change.approved_at)
    merged, failed = (1, 0) if change.state == "merged" else (0, 1)
    return Period(int(at), merged, failed, wait, wait, queued=queued)


def worker_seconds(build: Build) -> float:
    """The worker time of a build that has ended. A shard that finished early gave its worker back."""
    if build.first_started_at is None:
        return 0.0
    seconds = max(0.0, (build.ended_at or 0.0) - build.first_started_at)
    lost = {each.shard: max(0.0, each.lost_at - each.started_at) for each in build.lost_shards}
    finished = (min(lost.get(result.shard, 0) + result.seconds, seconds) for result in build.results)
    return seconds * build.unfinished + sum(finished)


def has_hung(build: Build) -> bool:
    """Whether it ran out of time, or was stopped after it had gone silent."""
    silent = any(symptom.test is None for symptom in build.symptoms)
    return build.reason == "timeout" or (silent and build.state == "cancelled")


class Trend(Struct, dict=True):
    period_seconds: int = 1
    periods: list[Period] = field(default_factory=list)
    run_seconds: float | None = None
    # The latest passes of changes took so long. They differ widely if the job tests only what changed.
    recent_runs: list[float] = field(default_factory=list)
    # If jobs have `paths`, each shard's last pass took so long. A build that skips some counts as if it ran
    # them.
    shard_seconds: dict[int, float] = field(default_factory=dict)
    # This record began the term. A build that started earlier did so by another leader's clock.
    elected_index: int = 0

    @cached_property
    def _sorted_runs(self) -> list[float]:
        return sorted(self.recent_runs)

    @property
    def sorted_runs(self) -> list[float]:
        return self._sorted_runs or [self.run_seconds or 0.0]

    def usual_run_seconds(self, thresholds: Thresholds) -> float:
        usual = thresholds.assumed_run_seconds if self.run_seconds is None else self.run_seconds
        return max(usual, thresholds.least_run_seconds)

    @property
    def short_run_seconds(self) -> float:
        return (runs := self.sorted_runs)[int(SHORT_RUN_SHARE * len(runs))]

    @property
    def median_run_seconds(self) -> float:
        return (runs := self.sorted_runs)[len(runs) // 2]

    @property
    def long_run_seconds(self) -> float:
        return (runs := self.sorted_runs)[int(LONG_RUN_SHARE * len(runs))]

    def seconds_of_narrow(self, build: Build) -> float | None:
        """How long its own shards last took, if it skips some and all the others have passed before."""
        is_known = build.skipped and self.shard_seconds.keys() >= {*build.shard_numbers}
        return max(map(self.shard_seconds.__getitem__, build.shard_numbers)) if is_known else None

    def since(self, at: float) -> Period:
        """The sum of the period that holds `at`, and all later ones."""
        total = Period(int(at // self.period_seconds) * self.period_seconds)
        for period in self.periods:
            if period.start >= total.start:
                total.add(period)
        return total

    @property
    def emptied_at(self) -> float:
        """The end of the last period that left the queue empty, or 0."""
        return max((each.start + self.period_seconds for each in self.periods if each.queued == 0), default=0)

    def caught_up(self, at: float, queued: int) -> None:
        """Works the queue's earlier lengths back from this one, where a restore brought only the counts."""
        self._add(Period(int(at), queued=queued))
        # An older release's periods count no approvals.
        first = next(each.start for each in self.periods if each.approved or each.queued is not None)
        for period in reversed(self.periods):
            if period.queued is not None:
                queued = period.queued
            elif period.start >= first and (period.approved or period.ended):
                period.queued = queued
            queued = max(0, queued - period.approved + period.ended)

    def add_approval(self, at: float, queued: int | None) -> None:
        self._add(Period(int(at), approved=1, queued=queued))

    def add_ending(self, change: Change, at: float, queued: int | None) -> None:
        self._add(_ending(change, at, queued))

    def periods_without(self, ended: Iterable[Change]) -> list[Period]:
        """A copy in which those are still queued. A period's longest wait may still be one of theirs."""
        periods = list(map(copy.copy, self.periods))
        places = {period.start: place for place, period in enumerate(periods)}
        left = [0] * len(periods)
        for part in (_ending(change, change.ended_at or 0.0) for change in ended):
            place = places.get(part.start - part.start % self.period_seconds)
            left[place or 0] += 1
            if place is not None:
                periods[place].remove_ending(part)
        for period, still_queued in zip(periods, itertools.accumulate(left), strict=True):
            period.queued = None if period.queued is None else period.queued + still_queued
        return periods

    def add_build(self, build: Build, at: float, thresholds: Thresholds) -> None:
        if build.started_at is None:
            return
        seconds, held = max(0.0, at - build.started_at), worker_seconds(build)
        if build.started_index < self.elected_index:
            seconds = build.seconds
            longest = max(seconds, self.long_run_seconds)
            held = min(held, longest * len(build.shard_numbers))
        wasted = held if build.state in ("cancelled", "lost") or has_hung(build) else 0.0
        scouted = held - wasted if build.kind == "scout" else 0.0
        self._add(Period(int(at), worker_seconds=held, wasted_seconds=wasted, scout_seconds=scouted))
        if build.state == "passed" and not (build.only or build.is_uncached):
            if build.is_scoped:
                seconds = max([seconds, *(self.shard_seconds.get(each, 0) for each in build.skipped)])
                self.shard_seconds |= {each.shard: each.seconds for each in build.results}
            usual = self.run_seconds or seconds
            self.run_seconds = usual + thresholds.run_time_weight * (seconds - usual)
            if build.kind != "main":
                self.recent_runs = [*self.recent_runs, seconds][-thresholds.recent_runs :]
                self._sorted_runs = sorted(self.recent_runs)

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
        # A restore brings back the past, and a new leader's clock may be behind.
        place = bisect.bisect_left(self.periods, start, key=lambda period: period.start)
        if place == len(self.periods) or self.periods[place].start != start:
            self.periods.insert(place, Period(start))
        self.periods[place].add(part)
