"""Tells a bad machine from a bad change or a bad day. These functions change nothing.

A machine is *failing* if its latest builds all went wrong alike, and *slow* if they are all overdue. That
streak must be too long for chance, at the rate of builds elsewhere. A build counts in full if one that holds
all its changes did well elsewhere, a little if its changes are its own, and else not at all.

A failing machine must also stand out against each rival explanation: an outage or a red main that began
with its streak, and every single change that its builds hold.
"""

import math
from bisect import bisect_left
from collections import Counter, deque
from collections.abc import Callable, Iterable, Sequence, Set
from dataclasses import dataclass, field
from functools import cache
from itertools import islice
from statistics import fmean
from typing import Literal

RUNS_KEPT = 32

# How a build went wrong: in a named test, or by the fault that its worker reported. A job that fails and
# names no test looks like a fault of the machine, and so does a worker that dies.
FailureKind = Literal["test", "tree", "server", "machine"]

# A surprise of s has the chance e**-s. A machine like the others has such a streak once in 160,000 builds.
THRESHOLD = 12.0
# A rival explanation is ruled out at odds of 1 in 3,000. That takes at least two builds that did well.
RIVAL_THRESHOLD = 8.0
LEAST_NORMAL_RATE = 0.02
# This is the least rate for builds whose changes have not been seen to do well anywhere.
LEAST_UNTRIED_RATE = 0.1
RECENT_BUILDS = 100
# A sudden rise shows in these before it moves the mean of all the recent ones.
LATEST_BUILDS = 10
# So many builds that did well are searched for the changes of one that did not.
SEARCHED_BUILDS = 30
# A build has outlived a failure once it has run this many times as long, and a second more.
OUTLIVED_FACTOR = 2


@dataclass(slots=True, eq=False)
class MachineRun:
    """The part of one build that ran on one machine."""

    build: int
    machine: str
    started: float
    shards: int
    unfinished: int
    # Its build has every shard of the jobs, so doing well says something of its changes.
    whole: bool
    ended: float | None = None
    # Every shard of its build passed.
    passed: bool = False
    # This is set only on the first part of a build to go wrong.
    failure: FailureKind | None = None
    overdue: bool = False
    # All of several shards were overdue. Shards straggle one by one, so that counts as two builds.
    all_overdue: bool = False

    def end(self, now: float) -> None:
        if self.ended is None:
            self.ended = now

    def age(self, now: float) -> float:
        return (now if self.ended is None else self.ended) - self.started


@dataclass(slots=True)
class Sickness:
    """A machine that has one is avoided, or out of service, until a trial build does well there."""

    why: str
    # The build that showed it to be failing. None if it is only slow.
    failure: MachineRun | None
    # How long it rests before its next trial.
    rest_seconds: float = 0.0
    # When that rest ends. None once it has.
    rests_until: float | None = None
    trial: MachineRun | None = None
    # Nothing but the machine explains its failures, so it rests out of service if the pool can spare it.
    proven: bool = False
    out_of_service: bool = False

    @property
    def awaits_trial(self) -> bool:
        return self.rests_until is None and self.trial is None


@dataclass(slots=True)
class MachineStatus:
    """All that is known of one machine's health.

    It is kept on the roster's machine, and goes when that does.
    """

    # The oldest run comes first.
    runs: deque[MachineRun] = field(default_factory=lambda: deque(maxlen=RUNS_KEPT))
    failures_in_a_row: int = 0
    # Set it through the roster, which counts the workers in service.
    sickness: Sickness | None = None


# Whether a run went wrong in the way that is being judged. None: it has not shown either way.
Reading = Callable[[MachineRun], bool | None]
ChangesIn = Callable[[int], Set[int] | None]


@dataclass(frozen=True, slots=True)
class Finding:
    """So many builds in a row went wrong on one machine, which is too many for chance."""

    builds: int
    # Builds that passed elsewhere rule every other cause out.
    proven: bool = False


def failing_like(first: MachineRun, now: float) -> Reading:
    horizon = OUTLIVED_FACTOR * first.age(now) + 1

    def reading(run: MachineRun) -> bool | None:
        if run.passed or run.age(now) > horizon:
            return False
        return True if run.failure == first.failure else None

    return reading


def being_slow(run: MachineRun) -> bool | None:
    if run.overdue:
        return True
    return False if run.passed else None


class Diagnosis:
    """Compares one machine's runs with those of the whole pool, at one moment. Both come oldest first."""

    def __init__(
        self, own: Sequence[MachineRun], everywhere: Sequence[MachineRun], changes_in: ChangesIn, now: float
    ) -> None:
        self._own, self._everywhere, self._now = own, everywhere, now
        self._changes_in = cache(changes_in)

    def slow(self, overdue_seconds: float) -> Finding | None:
        streak = self._streak(being_slow)
        if not _is_long(streak, being_slow):
            return None
        elsewhere = self._elsewhere(being_slow, overdue_seconds)
        return Finding(len(streak)) if self._is_surprising(streak, elsewhere, being_slow) else None

    def failing(self, last: MachineRun, usual_seconds: float) -> Finding | None:
        reading, age = failing_like(last, self._now), last.age(self._now)
        # One that went wrong much sooner did so in another way.
        streak = [run for run in self._streak(reading) if run.age(self._now) >= (age - 1) / OUTLIVED_FACTOR]
        if not _is_long(streak, reading):
            return None
        elsewhere = self._elsewhere(reading, min(OUTLIVED_FACTOR * age, usual_seconds))
        if _outage_explains(streak, elsewhere, reading):
            return None
        if not self._is_surprising(streak, elsewhere, reading):
            return None
        # A change may fail later on other machines than here, so a like failure counts at any age.
        bad = [run for run in elsewhere[:RECENT_BUILDS] if run.failure == last.failure]
        good = [run for run in elsewhere[:RECENT_BUILDS] if run.whole and run.failure != last.failure]
        rate = max(_rate_around(run, elsewhere, reading) for run in streak)
        if self._one_change_explains(streak, rate, bad, good):
            return None
        passed = islice((run for run in elsewhere if run.whole and run.passed), RECENT_BUILDS)
        # A server's outage may hit only the machines whose caches are cold.
        proven = last.failure != "server" and not self._one_change_explains(streak, rate, bad, passed)
        return Finding(len(streak), proven)

    def _streak(self, reading: Reading) -> list[MachineRun]:
        """The machine's runs that went wrong since the last that did well, newest first."""
        streak = []
        for run in reversed(self._own):
            if (went_wrong := reading(run)) is False:
                break
            if went_wrong:
                streak.append(run)
        return streak

    def _elsewhere(self, reading: Reading, maturity: float) -> list[MachineRun]:
        """Returns the runs on other machines, newest first.

        A run younger than `maturity` has had time to go wrong, and none to do well.
        """
        machine = self._own[-1].machine
        mature = (
            run for run in reversed(self._everywhere) if run.passed or self._now - run.started >= maturity
        )
        return [run for run in mature if run.machine != machine and reading(run) is not None]

    def _is_surprising(self, streak: list[MachineRun], elsewhere: list[MachineRun], reading: Reading) -> bool:
        good = [run for run in elsewhere[:RECENT_BUILDS] if run.whole and not reading(run)]
        # Unless a build that started no earlier has done well, the trouble may be everywhere by now.
        if not good or good[0].started < streak[-1].started:
            return False
        rates = {run: _rate_around(run, elsewhere, reading) for run in streak}
        # This bound is cheap, since it looks no changes up.
        if sum(-_weight(run, reading) * math.log(rate) for run, rate in rates.items()) < THRESHOLD:
            return False
        return self._surprise(rates, reading, good[:SEARCHED_BUILDS]) >= THRESHOLD

    def _surprise(self, rates: dict[MachineRun, float], reading: Reading, good: list[MachineRun]) -> float:
        """How unlikely it is that these builds all went wrong by chance, or through their own changes."""
        sound = [changes for run in good if (changes := self._changes_in(run.build)) is not None]
        cleared, counted, surprise = set[int]().union(*sound), set[int](), 0.0
        # Many changes break a build, and few slow it down.
        least_untried = LEAST_NORMAL_RATE if reading is being_slow else LEAST_UNTRIED_RATE
        for run, rate in rates.items():
            if (changes := self._changes_in(run.build)) is None:
                continue
            if any(changes <= other for other in sound):
                surprise -= _weight(run, reading) * math.log(rate)
            elif counted.isdisjoint(untried := changes - cleared or changes):
                counted |= untried
                surprise -= _weight(run, reading) * math.log(max(rate, least_untried))
        return surprise

    def _one_change_explains(
        self, streak: list[MachineRun], rate: float, bad: Iterable[MachineRun], good: Iterable[MachineRun]
    ) -> bool:
        """Whether it is no surprise, if some change's builds may fail anywhere, and others at `rate`."""
        failed_here, failed_elsewhere, did_well = map(self._builds_by_change, (streak, bad, good))
        return any(
            _surprise_among_equals(count, failed_elsewhere[change], did_well[change])
            - (len(streak) - count) * math.log(rate)
            < RIVAL_THRESHOLD
            for change, count in failed_here.items()
        )

    def _builds_by_change(self, runs: Iterable[MachineRun]) -> Counter[int]:
        builds = {run.build for run in runs}
        return Counter(change for build in builds for change in self._changes_in(build) or ())


def _outage_explains(streak: list[MachineRun], elsewhere: list[MachineRun], reading: Reading) -> bool:
    """A job that selects its tests passes some builds even in an outage, so one pass does not rule it out."""
    meanwhile = Counter(reading(run) for run in elsewhere if run.started >= streak[-1].started)
    return _surprise_among_equals(len(streak), meanwhile[True], meanwhile[False]) < RIVAL_THRESHOLD


def _surprise_among_equals(failed_here: int, failed_elsewhere: int, did_well: int) -> float:
    """The surprise of so many failures in a row, if machines are alike and fail at the rate of the others."""
    # Laplace's rule of succession, applied to one failure after another.
    failures = range(failed_elsewhere, failed_elsewhere + failed_here)
    return -sum(math.log((failed + 1) / (failed + did_well + 2)) for failed in failures)


def _weight(run: MachineRun, reading: Reading) -> int:
    return 2 if reading is being_slow and run.all_overdue else 1


def _is_long(streak: list[MachineRun], reading: Reading) -> bool:
    return sum(_weight(run, reading) for run in streak) * -math.log(LEAST_NORMAL_RATE) >= THRESHOLD


def _rate_around(run: MachineRun, elsewhere: Sequence[MachineRun], reading: Reading) -> float:
    """The share that went wrong, of builds that started at about its time. `elsewhere` is newest first."""
    place = bisect_left(elsewhere, -run.started, key=lambda each: -each.started)
    rates = [LEAST_NORMAL_RATE]
    for count in (RECENT_BUILDS, LATEST_BUILDS):
        first = max(0, min(place - count // 2, len(elsewhere) - count))
        rates.append(fmean(bool(reading(each)) for each in elsewhere[first : first + count]))
    return max(rates)
