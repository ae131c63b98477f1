"""Tells a bad machine from a bad change or a bad day. It reads no clock.

A machine is *sour* if its latest builds all went wrong alike, and *slow* if they are all overdue. Either
run must be too long for chance, at the rate of builds elsewhere. A red main fails builds everywhere, which
makes each failure unsurprising. And a build counts only as far as its own changes can't be the cause: in
full if a build that holds them all did well elsewhere, a little if they are its own, and else not at all.
"""

import math
from bisect import bisect_left
from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator, Sequence, Set
from dataclasses import dataclass
from statistics import fmean, median

# A machine like the others has such a run less than once in e**12 builds.
THRESHOLD = 12.0
LEAST_NORMAL_RATE = 0.02
# Of builds whose changes have not been seen to do well anywhere.
LEAST_UNTRIED_RATE = 0.1
RECENT_BUILDS = 100
# A sudden rise shows in these before it moves the mean of all the recent ones.
LATEST_BUILDS = 10
# So many builds that did well are searched for the changes of one that did not.
WITNESS_BUILDS = 30
VISITS_KEPT, VISITS_KEPT_PER_MACHINE, MACHINES_KEPT = 2000, 32, 10_000
# A build has outlived a failure once it has run this many times as long, and a second more.
OUTLIVED_FACTOR = 2
# A build is overdue at this many times the median pass, and some seconds more. Soon after, a later pass
# usually carries its change, and it is cancelled.
OVERDUE_FACTOR, OVERDUE_MARGIN_SECONDS = 1.1, 10.0
DOUBTFUL_STREAK = 3


@dataclass(slots=True, eq=False)
class MachineRun:
    """The part of one build that ran on one machine."""

    build: int
    machine: str
    started: float
    shards: int
    unfinished: int
    # It has every shard of the jobs, so doing well says something of its changes.
    whole: bool
    ended: float | None = None
    passed: bool = False
    # It was the first part of its build to go wrong, and whether it named a test then.
    failed: bool = False
    named_test: bool = False
    overdue: bool = False
    # All of several shards were overdue. Shards straggle one by one, so that counts as two builds.
    all_overdue: bool = False

    def end(self, now: float) -> None:
        if self.ended is None:
            self.ended = now

    def end_shard(self, now: float) -> None:
        self.unfinished -= 1
        if not self.unfinished:
            self.end(now)

    def age(self, now: float) -> float:
        return (now if self.ended is None else self.ended) - self.started


# Whether a visit went wrong in the way that is being judged. None: it has not shown either way.
Reading = Callable[[MachineRun], bool | None]


def failing_like(first: MachineRun, now: float) -> Reading:
    horizon = OUTLIVED_FACTOR * first.age(now) + 1

    def reading(visit: MachineRun) -> bool | None:
        if visit.passed or visit.age(now) > horizon:
            return False
        return True if visit.failed and visit.named_test == first.named_test else None

    return reading


def being_slow(visit: MachineRun) -> bool | None:
    return True if visit.overdue else False if visit.passed else None


def _weight(visit: MachineRun, reading: Reading) -> int:
    return 2 if reading is being_slow and visit.all_overdue else 1


def _rate_around(visit: MachineRun, elsewhere: Sequence[MachineRun], reading: Reading) -> float:
    """The share that went wrong, of builds that started at about its time. `elsewhere` is newest first."""
    place = bisect_left(elsewhere, -visit.started, key=lambda each: -each.started)
    rates = [LEAST_NORMAL_RATE]
    for count in (RECENT_BUILDS, LATEST_BUILDS):
        first = max(0, min(place - count // 2, len(elsewhere) - count))
        rates.append(fmean(bool(reading(each)) for each in elsewhere[first : first + count]))
    return max(rates)


class MachineHealth:
    def __init__(self, changes_in: Callable[[int], Set[int] | None]) -> None:
        self._changes_in = changes_in
        self._visits: deque[MachineRun] = deque(maxlen=VISITS_KEPT)
        self._by_machine: dict[str, deque[MachineRun]] = {}
        self._not_yet_due: deque[MachineRun] = deque()
        self._lengths: deque[float] = deque(maxlen=RECENT_BUILDS)
        self._usual_seconds: float | None = None
        # Builds that went wrong in a row, by machine.
        self._streaks: Counter[str] = Counter()

    def started(
        self, build: int, machines: Iterable[str], now: float, *, whole: bool
    ) -> dict[str, MachineRun]:
        """`machines` has one for each shard."""
        visits = {
            name: MachineRun(build, name, now, count, count, whole)
            for name, count in Counter(machines).items()
        }
        for name, visit in visits.items():
            own = self._by_machine.pop(name, None) or deque(maxlen=VISITS_KEPT_PER_MACHINE)
            own.append(visit)
            self._by_machine[name] = own
        if len(self._by_machine) > MACHINES_KEPT:
            del self._by_machine[next(iter(self._by_machine))]
        self._visits += visits.values()
        self._not_yet_due += visits.values()
        return visits

    def passed(self, visits: Iterable[MachineRun], now: float) -> None:
        """Every shard of their build has passed."""
        for visit in visits:
            visit.passed = True
            del self._streaks[visit.machine]
            if visit.whole:
                self._lengths.append(visit.age(now))
                self._usual_seconds = median(self._lengths)

    def failed(self, visit: MachineRun, now: float, *, named_test: bool = False, died: bool = False) -> int:
        """Returns how many builds have gone wrong there, if they are too many for chance, else 0."""
        self._streaks[visit.machine] += 1
        own = self._by_machine.get(visit.machine, ())
        # A machine that goes down takes all its builds along, and that is one event.
        if died and any(each.failed and (each.ended or 0) >= visit.started for each in own):
            return 0
        visit.failed, visit.named_test, visit.ended = True, named_test, now
        maturity = min(OUTLIVED_FACTOR * visit.age(now), self._usual_seconds or 0)
        shortest = (visit.age(now) - 1) / OUTLIVED_FACTOR
        return self._judge(visit.machine, failing_like(visit, now), maturity, now, shortest)

    def slow_machines(self, now: float) -> Iterator[tuple[str, int]]:
        """Those that are found slow just now, each with how many of its builds are overdue."""
        waiting, usual = self._not_yet_due, self._usual_seconds
        limit = math.inf if usual is None else OVERDUE_FACTOR * usual + OVERDUE_MARGIN_SECONDS
        while waiting and (waiting[0].ended is not None or now - waiting[0].started > limit):
            visit = waiting.popleft()
            # One straggling shard is common.
            if visit.ended is None and 2 * visit.unfinished >= visit.shards:
                visit.overdue, visit.all_overdue = True, visit.unfinished == visit.shards > 1
                if count := self._judge(visit.machine, being_slow, limit, now):
                    yield visit.machine, count

    def _judge(self, machine: str, reading: Reading, maturity: float, now: float, shortest: float = 0) -> int:
        """A visit that is younger than `maturity` has had time to go wrong, and none to do well.

        One that went wrong sooner than `shortest` did so in another way.
        """
        run: list[MachineRun] = []
        for visit in reversed(self._by_machine.get(machine, ())):
            if (bad := reading(visit)) is False:
                break
            if bad and visit.age(now) >= shortest:
                run.append(visit)
        if sum(_weight(visit, reading) for visit in run) * -math.log(LEAST_NORMAL_RATE) < THRESHOLD:
            return 0
        mature = (each for each in reversed(self._visits) if each.passed or now - each.started >= maturity)
        elsewhere = [each for each in mature if each.machine != machine and reading(each) is not None]
        good = [each for each in elsewhere[:RECENT_BUILDS] if each.whole and not reading(each)]
        # Unless a build that started no earlier has done well, the trouble may be everywhere by now.
        if not good or good[0].started < run[-1].started:
            return 0
        rates = {visit: _rate_around(visit, elsewhere, reading) for visit in run}
        if sum(-_weight(visit, reading) * math.log(rate) for visit, rate in rates.items()) < THRESHOLD:
            return 0
        return len(run) if self._surprise(rates, reading, good[:WITNESS_BUILDS]) >= THRESHOLD else 0

    def _surprise(
        self, rates: dict[MachineRun, float], reading: Reading, good: Sequence[MachineRun]
    ) -> float:
        """How unlikely it is that these builds all went wrong by chance, or through their own changes."""
        sound = [changes for each in good if (changes := self._changes_in(each.build)) is not None]
        cleared, counted, surprise = set[int]().union(*sound), set[int](), 0.0
        # Many changes break a build, and few slow it down.
        least_untried = LEAST_NORMAL_RATE if reading is being_slow else LEAST_UNTRIED_RATE
        for visit, rate in rates.items():
            if (changes := self._changes_in(visit.build)) is None:
                continue
            if any(changes <= other for other in sound):
                surprise -= _weight(visit, reading) * math.log(rate)
            elif counted.isdisjoint(untried := changes - cleared or changes):
                counted |= untried
                surprise -= _weight(visit, reading) * math.log(max(rate, least_untried))
        return surprise

    def forget(self, machine: str) -> None:
        self._by_machine.pop(machine, None)
        del self._streaks[machine]

    def doubtful(self, machines: int) -> list[str]:
        """Not yet shown to be bad, but no place for a retry, on which a change's verdict may rest.

        Streaks on more than a quarter of the `machines` are a bad day, such as a red main, and are forgotten.
        """
        found = [machine for machine, streak in self._streaks.items() if streak >= DOUBTFUL_STREAK]
        if len(found) <= max(1, machines // 4):
            return found
        self._streaks.clear()
        return []
