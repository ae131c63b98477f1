"""Which changes each recent build holds, and how far each of its shards got.

A set of changes is an int. A change's bit is its id less `Evidence.offset`, which follows the head of
the queue, so that sets stay as short as the queue.
"""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict, deque
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from itertools import islice
from typing import NamedTuple

from tollgate.core.model import ShardResult


def bits(mask: int) -> Iterator[int]:
    """From the highest."""
    while mask:
        top = mask.bit_length() - 1
        yield top
        mask ^= 1 << top


def lowest(mask: int) -> int:
    return (mask & -mask).bit_length() - 1


def highest(mask: int, count: int) -> int:
    """Its top `count` bits."""
    cut = bisect_left(range(mask.bit_length()), True, key=lambda cut: (mask >> cut).bit_count() <= count)
    return mask >> cut << cut


class Symptom(NamedTuple):
    shard: int
    test: str | None


@dataclass(slots=True, eq=False)
class Trial:
    """A build that has started."""

    build: int
    members: int
    started: float
    # Counts trials in order of their start.
    serial: int
    live: bool = True
    stopped: float = math.inf
    # By shard: the seconds after which it failed, or infinity if it passed.
    ends: dict[int, float] = field(default_factory=dict)
    failed_in: tuple[int, ...] = ()
    # Whether every shard ran to its end or its own failure.
    complete: bool = False
    # By shard: the latest failure that it was taken to have got past while it was still running.
    vouched: dict[int, float] = field(default_factory=dict)

    def running(self, shard: int) -> bool:
        return self.live and shard not in self.ends

    def survived(self, shard: int, now: float) -> float:
        """How long this shard is known to have run without a failure."""
        ended = self.ends.get(shard)
        return min(now, self.stopped) - self.started if ended is None else ended


@dataclass(slots=True, eq=False)
class Failure:
    trial: Trial
    symptom: Symptom
    seconds: float
    # The changes that may still be its cause.
    owners: int = 0
    # Those that have got past it in some build, and for each the changes that they did so with.
    cleared_alone: int = 0
    cleared_with: dict[int, int] = field(default_factory=dict)
    # What the last few of those builds had in common with this one. Most others add nothing to it.
    witnessed: tuple[int, ...] = ()
    main_cleared: bool = False
    # The change that surely caused it. Results come late now and then, so only a pass can clear that one.
    culprit: int = 0
    # The trials that may yet get past it, among those up to the serial `seen`.
    watch: deque[Trial] = field(default_factory=deque)
    seen: int = 0
    # Whether it has gone into the rates, and as a flake.
    counted: bool = False
    flake: bool = False

    def reopen(self) -> None:
        self.owners, self.cleared_alone, self.cleared_with = self.trial.members, 0, {}
        self.watch, self.seen, self.main_cleared, self.witnessed = deque(), 0, False, ()

    def shift(self, by: int) -> None:
        self.owners >>= by
        self.cleared_alone >>= by
        self.culprit >>= by
        self.cleared_with = {bit - by: others >> by for bit, others in self.cleared_with.items() if bit >= by}
        self.witnessed = ()

    def rule_out(self, witness: Trial) -> int:
        """`witness` got past this failure, so it holds no cause of it. Returns how many owners it held."""
        common = self.trial.members & witness.members
        if any(common & earlier == common for earlier in self.witnessed):
            return 0
        self.witnessed = (common, *self.witnessed[:3])
        missing = self.trial.members ^ common
        cut = lowest(missing) if missing else self.trial.members.bit_length()
        self.owners = self.owners >> cut << cut
        held = self.owners & common
        self.cleared_alone |= held
        for owner in bits(held):
            earlier = self.cleared_with.get(owner)
            self.cleared_with[owner] = common if earlier is None else earlier | common
        return held.bit_count()


class Evidence:
    # Sets are shortened once this many of their bits are of no more use.
    SLACK_BITS = 1024

    def __init__(self, shards: int, first_id: int) -> None:
        self.shards = shards
        self.offset = first_id
        self.queued = 0
        self.merged = 0
        # By build, in order of their start.
        self.trials: dict[int, Trial] = {}
        self.failures: dict[Symptom, list[Failure]] = {}
        # When the last build on an earlier main started. It matters while this one is untested.
        self.earlier_main_until = -math.inf
        self._serial = 0
        self._in_project: dict[str, int] = {}
        # By change id: the oldest change that was queued when it came, and its projects.
        self._arrivals: dict[int, tuple[int, frozenset[str]]] = {}
        # The members of the builds that have not started yet.
        self.planned: dict[int, int] = {}
        # By change id: it does not merge on top of all of these.
        self.conflicts: dict[int, int] = {}

    def bit(self, change: int) -> int:
        """The set of just this change. It is empty for one that ended long ago."""
        return 1 << (change - self.offset) if change >= self.offset else 0

    def is_queued(self, change: int) -> bool:
        return bool(self.queued & self.bit(change))

    def ids(self, members: int) -> list[int]:
        return [bit + self.offset for bit in bits(members)][::-1]

    def neighbours(self, owner: int) -> tuple[int, int]:
        """The changes that were queued when the one with this bit came, and those in its projects."""
        oldest, projects = self._arrivals.get(owner + self.offset, (self.offset, ()))
        start = max(0, oldest - self.offset)
        peers = ((1 << owner) - 1) >> start << start
        mates = 0
        for project in projects:
            mates |= self._in_project.get(project, 0)
        return peers, peers & mates

    def projects(self, change: int) -> list[int]:
        """For each project of a queued change, the changes in it that came earlier."""
        earlier = self.bit(change) - 1
        return [self._in_project[project] & earlier for project in self._arrivals[change][1]]

    def trials_since(self, failure: Failure) -> list[Trial]:
        """Those that `failure` has not been shown yet."""
        # No more than these can be new. Some of the new ones may be gone.
        fresh = list(islice(reversed(self.trials.values()), self._serial - failure.seen))[::-1]
        first = bisect_right(fresh, failure.seen, key=lambda trial: trial.serial)
        failure.seen = self._serial
        return [trial for trial in fresh[first:] if trial is not failure.trial]

    def approved(self, change: int, projects: frozenset[str], oldest: int | None = None) -> None:
        """`oldest`: the oldest change that was queued when it came, if that was not just now."""
        self.queued |= (bit := self.bit(change))
        self._arrivals[change] = (oldest or lowest(self.queued) + self.offset, projects)
        for project in projects:
            self._in_project[project] = self._in_project.get(project, 0) | bit

    def ended(self, change: int, merged: bool) -> None:
        self.queued &= ~self.bit(change)
        self.conflicts.pop(change, None)
        if merged:
            self.merged |= self.bit(change)

    def started(self, build: int, at: float) -> None:
        if build in self.planned:
            self._serial += 1
            self.trials[build] = Trial(build, self.planned.pop(build), at, self._serial)

    def shard_ended(self, build: int, result: ShardResult) -> Trial | None:
        trial = self.trials.get(build)
        if trial is None or result.shard in trial.ends:
            return None
        trial.ends[result.shard] = math.inf if result.outcome == "passed" else result.seconds
        trial.complete = len(trial.ends) == self.shards
        if result.outcome != "passed":
            trial.failed_in += (result.shard,)
            if trial.vouched.get(result.shard, -1.0) >= result.seconds:
                self._reopen(result.shard)
            failure = Failure(trial, Symptom(result.shard, result.test), result.seconds)
            failure.reopen()
            self.failures.setdefault(failure.symptom, []).append(failure)
        return trial

    def stopped(self, build: int, at: float, *, lost: bool) -> Trial | None:
        self.planned.pop(build, None)
        if trial := self.trials.get(build):
            # Nobody knows how far a lost build got.
            trial.live, trial.stopped = False, trial.started if lost else at
            for shard in trial.vouched if lost else ():
                self._reopen(shard)
        return trial

    def _reopen(self, shard: int) -> None:
        """A build only seemed to have got past failures in this shard: its result was late."""
        for failure in self.all_failures():
            if failure.symptom.shard == shard and failure.seen:
                failure.reopen()

    def all_failures(self) -> list[Failure]:
        return [failure for failures in self.failures.values() for failure in failures]

    def forget(self, failures: Iterable[Failure]) -> None:
        gone: dict[Symptom, set[Failure]] = defaultdict(set)
        for failure in failures:
            gone[failure.symptom].add(failure)
        for symptom, these in gone.items():
            if rest := [each for each in self.failures.get(symptom, ()) if each not in these]:
                self.failures[symptom] = rest
            else:
                self.failures.pop(symptom, None)

    def tidy(self) -> int:
        """Drops what bears on no queued change. Returns how far the bits have moved."""
        for trial in [t for t in self.trials.values() if not (t.live or t.members & self.queued)]:
            del self.trials[trial.build]
        self.forget([f for f in self.all_failures() if f.counted and not f.trial.members & self.queued])
        if not self.queued:
            return 0
        shift = self._arrivals[lowest(self.queued) + self.offset][0] - self.offset
        if shift < self.SLACK_BITS:
            return 0
        self.offset += shift
        self.queued >>= shift
        self.merged >>= shift
        self.planned = {build: members >> shift for build, members in self.planned.items()}
        self.conflicts = {change: rivals >> shift for change, rivals in self.conflicts.items()}
        self._in_project = {name: rest for name, all_ in self._in_project.items() if (rest := all_ >> shift)}
        self._arrivals = {change: facts for change, facts in self._arrivals.items() if change >= self.offset}
        failures = self.all_failures()
        for failure in failures:
            failure.shift(shift)
        for trial in {*self.trials.values(), *(failure.trial for failure in failures)}:
            trial.members >>= shift
        return shift
