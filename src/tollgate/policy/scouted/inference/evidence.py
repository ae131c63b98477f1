"""Stage 1, observe: which changes each recent build holds, how far each shard got, and what failed."""

import math
from collections import Counter, deque
from collections.abc import Container
from dataclasses import dataclass, field
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from tollgate.base.config import Queue
from tollgate.base.projects import projects_of
from tollgate.core import records as r
from tollgate.core.model import MAX_SYMPTOMS, Build, Candidate
from tollgate.core.state_view import StateView

Flags = NDArray[np.bool_]
Floats = NDArray[np.floating]
Indexes = NDArray[np.intp]

# What stands for a test's name when the job gave none, and when it went silent.
NAMELESS, SILENCE = "", "(silence)"
# A tree that can't be checked out is blamed like one that fails a test of this name at once.
ABORTED = "(aborted)"
# A shard that ends within this share of its time after a failure was stopped by it.
STOPPED_WITHIN = 0.03
# A failure that comes late may only mean a slow machine, which had not reached the later tests either.
SURELY_REACHED = 0.85
NEW_UNTIL = 3
# In runs.
RETEST_AFTER = 1.3
COLUMNS_PER_SHIFT = 256


def is_test(name: str) -> bool:
    return name not in (NAMELESS, SILENCE)


@dataclass(slots=True, eq=False)
class Observation:
    """A build that has started, as evidence."""

    build: Build
    started: float
    # A bit for each change in its tree, landed or not.
    holds: int
    # The column of the queue's head when it started: all before that had landed or dropped out.
    first_column: int
    # By shard: the seconds that it ran. NaN while it runs, and infinite if it ran every test.
    reach: list[float]
    failures: dict[tuple[str, int], "Failure"] = field(default_factory=dict)
    symptoms_read: int = 0
    # How many of its failed tests had hardly failed in other builds.
    new_names: int = 0
    ended: bool = False


@dataclass(slots=True, eq=False)
class Failure:
    trial: Observation
    test: str
    shard: int
    seconds: float
    # What it is weighed under: its test once that has failed elsewhere too, and until then no name.
    name: str = NAMELESS
    # The shard ran no more tests after it.
    stops: bool = False
    # The chance that no change is to blame. None until it has been weighed.
    flake: float | None = None
    # No change could explain it, so it prompts no more searches.
    dismissed: bool = False


class Evidence:
    """Reads builds from the state, so reading one twice is harmless, and a new leader just reads them all."""

    def __init__(self, state: StateView, settings: Queue, flaky_names: Container[str]) -> None:
        self._state, self._settings, self._flaky_names = state, settings, flaky_names
        self.trials: dict[int, Observation] = {}
        # By name.
        self.failures: dict[str, list[Failure]] = {}
        self._seen_once: dict[str, Failure] = {}
        self._sightings = Counter[str]()
        # False if each build that has a break stops at another test, so that names only scatter the evidence.
        self.names_repeat = True
        # The builds to read again.
        self.unread = deque(state.builds)
        # By queued change: since when it has been under test.
        self.tested_at: dict[int, float] = {}
        # The queued changes whose last merge had a conflict.
        self.conflicting: set[int] = set()
        # The changes that an admin moved to the front, such as the fix for a red main.
        self.promoted: set[int] = set()
        # Changes have columns in queue order. Bit 0 of `Observation.holds` is column `_offset`.
        self.ids: list[int] = []
        self._columns: dict[int, int] = {}
        self._offset = 0
        self._holds: dict[int, int] = {}
        self._projects: dict[int, frozenset[str]] = {}
        self._by_project: dict[str, list[int]] = {}
        self._news: list[Failure] = []
        self._too_short = 0.0
        self._first_new_build, self._recalled = state.next_build, 0
        known = set(state.queue)
        for candidate in state.candidates.values():
            known.add(candidate.change or 0)
            if candidate.broken == "conflict":
                self.conflicting.add(candidate.change or 0)
        places = {
            id: state.changes[id].place if id in state.changes else -math.inf for id in sorted(known - {0})
        }
        for id in sorted(places, key=places.__getitem__):
            self._add_change(id)

    def observe(self, record: r.Record) -> bool:
        """Returns whether the chain must be laid out again at once."""
        match record:
            case r.Started() | r.ShardEnded() | r.SymptomSeen() | r.BuildEnded():
                self.unread.append(record.build)
            case r.Approved():
                self._add_change(record.approval.id)
            case r.Conflicted() if candidate := self._state.candidates.get(record.candidate):
                self.conflicting.add(candidate.change or 0)
                return True
            case r.Assembled() if candidate := self._state.candidates.get(record.candidate):
                if candidate.change in self.conflicting and self._state.chain_builds(candidate):
                    self.conflicting.remove(candidate.change)
                    return True
        return isinstance(record, r.Withdrawn)

    def _add_change(self, id: int) -> None:
        if id not in self._columns:
            self._columns[id] = self._offset + len(self.ids)
            self.ids.append(id)
            change = self._state.changes.get(id)
            if change and change.place != id:
                self.promoted.add(id)
            self._projects[id] = projects_of(change.paths if change else (), self._settings)
            for project in self._projects[id]:
                self._by_project.setdefault(project, []).append(id)

    def same_project(self, id: int) -> list[list[int]]:
        """For each of its projects, the changes to that, in queue order."""
        return [self._by_project[project] for project in self._projects.get(id, ())]

    def related(self, id: int) -> list[int]:
        """The columns of the changes to its projects."""
        return list({self._columns[other] - self._offset for ids in self.same_project(id) for other in ids})

    def ages(self, now: float) -> Floats:
        """By position: for how many seconds the change has been under test."""
        return np.array([max(0.0, now - self.tested_at.get(id, now)) for id in self._state.queue])

    def take_news(self) -> list[Failure]:
        news, self._news = self._news, []
        return news

    def bit(self, id: int) -> int:
        column = self._columns.get(id)
        return 0 if column is None else 1 << column - self._offset

    def holds(self, candidate: Candidate) -> int:
        path: list[Candidate] = []
        ahead: Candidate | None = candidate
        while ahead and ahead.id not in self._holds:
            path.append(ahead)
            ahead = self._state.candidates.get(ahead.parent or 0)
        holds = self._holds[ahead.id] if ahead else 0
        for each in reversed(path):
            holds = self._holds[each.id] = holds | self.bit(each.change or 0)
        return holds

    def read(self, id: int) -> Observation | None:
        """Returns its trial if that has now ended."""
        state = self._state
        build = state.builds.get(id)
        if build is None or build.started_at is None or build.job != state.job or build.excused:
            return None
        if (trial := self.trials.get(id)) is None:
            is_new = id >= self._first_new_build and state.queue
            trial = self.trials[id] = Observation(
                build,
                build.started_at,
                self.holds(state.candidates[build.candidate]),
                self._columns.get(state.queue[0], self._offset) if is_new else self._offset,
                [math.nan if shard in build.shard_numbers else 0.0 for shard in range(build.shards)],
            )
            if not is_new and build.state not in ("cancelled", "lost"):
                self._recall_tested(trial)
        if trial.ended:
            return None
        self._read_shards(trial)
        if build.ended_at is not None:
            # A lost shard may have died long before the gate gave up on it.
            seconds = 0.0 if build.state == "lost" else max(0.0, build.ended_at - trial.started)
            trial.reach = [seconds if math.isnan(reach) else reach for reach in trial.reach]
            trial.ended = True
            if build.aborted_on and not trial.failures:
                self._fail(trial, ABORTED, build.shard_numbers[0], self._too_short)
            if not trial.failures and max(trial.reach) < self._too_short:
                del self.trials[id]
        return trial if trial.ended else None

    def _recall_tested(self, trial: Observation) -> None:
        found, self._recalled = trial.holds & ~self._recalled, trial.holds | self._recalled
        while found:
            found ^= 1 << (column := found.bit_length() - 1)
            self.tested_at[self.ids[column]] = trial.started

    def _read_shards(self, trial: Observation) -> None:
        """A shard that has its reach is read no further."""
        unread, trial.symptoms_read = trial.build.symptoms[trial.symptoms_read :], len(trial.build.symptoms)
        for symptom in unread:
            if math.isnan(trial.reach[symptom.shard]):
                own = self._fail(trial, symptom.test or SILENCE, symptom.shard, symptom.seconds)
                if symptom.test is None or len(own) >= MAX_SYMPTOMS - 1:
                    trial.reach[symptom.shard], own[-1].stops = symptom.seconds, True
        for result in trial.build.results:
            shard, seconds = result.shard, result.seconds
            if result.outcome == "passed":
                trial.reach[shard] = math.inf
            elif math.isnan(trial.reach[shard]):
                own = [failure for failure in trial.failures.values() if failure.shard == shard]
                if result.outcome == "timeout" or not own:
                    test = SILENCE if result.outcome == "timeout" else result.test or NAMELESS
                    own = self._fail(trial, test, shard, seconds)
                own[-1].stops = own[-1].seconds >= (1 - STOPPED_WITHIN) * seconds
                trial.reach[shard] = SURELY_REACHED * own[-1].seconds if own[-1].stops else seconds

    def _fail(self, trial: Observation, test: str, shard: int, seconds: float) -> list[Failure]:
        """Returns the shard's failures so far."""
        own = [failure for failure in trial.failures.values() if failure.shard == shard]
        if (test, shard) in trial.failures:
            return own
        # A test runs in one shard. A name in several is one error, such as a compiler's.
        repeated = is_test(test) and any(each == test for each, _ in trial.failures)
        failure = trial.failures[test, shard] = Failure(trial, test, shard, max(seconds, 1e-3))
        if not repeated:
            self._news.append(failure)
            self._name(failure, own)
        return [*own, failure]

    def _name(self, failure: Failure, earlier: list[Failure]) -> None:
        test = failure.test
        if not is_test(test) or test in self._flaky_names:
            self._file(failure, test)
            return
        self._sightings[test] += 1
        failure.trial.new_names += self._sightings[test] <= NEW_UNTIL
        if self.names_repeat and (first := self._seen_once.pop(test, None)):
            self._discard(first)
            self._file(first, test)
        if self.names_repeat and test in self.failures:
            self._file(failure, test)
        else:
            # One break may fail another test first in each build, so these are weighed together.
            self._seen_once[test] = failure
            if not any(each in self.failures.get(NAMELESS, ()) for each in earlier):
                self._file(failure, NAMELESS)

    def _file(self, failure: Failure, name: str) -> None:
        failure.name, failure.flake, failure.dismissed = name, None, False
        self.failures.setdefault(name, []).append(failure)

    def _discard(self, failure: Failure) -> None:
        if failure in (failures := self.failures.get(failure.name, [])):
            failures.remove(failure)
            if not failures:
                del self.failures[failure.name]

    def forget_old(self, now: float, run: float) -> None:
        """Drops the trials that hold no queued change, and the columns that no trial needs."""
        queue = self._state.queue
        self._too_short = run / 10
        self.conflicting.intersection_update(queue)
        for id in self.tested_at.keys() - set(queue):
            del self.tested_at[id]
        head = self._columns.get(queue[0] if queue else 0, self._offset + len(self.ids)) - self._offset
        for trial in [
            each for each in self.trials.values() if each.ended and each.holds.bit_length() <= head
        ]:
            if abs(now - (trial.build.ended_at or 0)) > run / 2:
                del self.trials[trial.build.id]
                for failure in trial.failures.values():
                    self._discard(failure)
                    self._sightings.pop(failure.test, None)
                    if self._seen_once.get(failure.test) is failure:
                        del self._seen_once[failure.test]
        self._shift(min([head, *(trial.first_column - self._offset for trial in self.trials.values())]))

    def retest_unreached(self, now: float, run: float) -> None:
        """A change whose scouts were all lost or cut short has not been tested after all."""
        old = [id for id, since in self.tested_at.items() if now - since > RETEST_AFTER * run]
        reached = 0
        for trial in self.trials.values() if old else ():
            if any(reach > run / 2 for reach in trial.reach):
                reached |= trial.holds
        for id in old:
            if not reached & self.bit(id):
                del self.tested_at[id]

    def _shift(self, count: int) -> None:
        if count >= COLUMNS_PER_SHIFT:
            for id in self.ids[:count]:
                del self._columns[id]
                for project in self._projects.pop(id):
                    del self._by_project[project][0]
                    if not self._by_project[project]:
                        del self._by_project[project]
            del self.ids[:count]
            self._offset += count
            for trial in self.trials.values():
                trial.holds >>= count
            candidates = self._state.candidates
            self._holds = {id: holds >> count for id, holds in self._holds.items() if id in candidates}


class Table:
    """The evidence at one moment, as arrays: a row for each trial, and a column for each change."""

    def __init__(self, evidence: Evidence, heard_until: float, run: float) -> None:
        self.ids, self.run = list(evidence.ids), run
        self._trials = list(evidence.trials.values())
        self._heard_until = heard_until

    @cached_property
    def rows(self) -> dict[Observation, int]:
        return {trial: row for row, trial in enumerate(self._trials)}

    @cached_property
    def started(self) -> Floats:
        return np.array([trial.started for trial in self._trials])

    @cached_property
    def is_scout(self) -> Flags:
        return np.array([trial.build.kind == "scout" for trial in self._trials])

    @cached_property
    def is_probe(self) -> Flags:
        """By row: it was made to find a partner."""
        return self.is_scout & [trial.build.fail_fast for trial in self._trials]

    @cached_property
    def tips(self) -> Indexes:
        """By row: the column after its last change."""
        return np.array([trial.holds.bit_length() for trial in self._trials])

    @cached_property
    def reach(self) -> Floats:
        """By row and shard. Silence counts only up to the time by which a failure would have been heard."""
        reach = np.array([trial.reach for trial in self._trials])
        return np.where(np.isnan(reach), np.maximum(self._heard_until - self.started, 0)[:, None], reach)

    @cached_property
    def _packed(self) -> NDArray[np.uint8]:
        width = len(self.ids) // 8 + 1
        data = b"".join([trial.holds.to_bytes(width, "little") for trial in self._trials])
        return np.frombuffer(data, np.uint8).reshape(-1, width)

    @cached_property
    def runs(self) -> float:
        """How many whole runs all these builds come to, roughly."""
        return float(np.minimum(self.reach / self.run, 1).mean(axis=1).sum())

    def _unpack(self, packed: NDArray[np.uint8]) -> Flags:
        return np.unpackbits(packed, axis=-1, count=len(self.ids), bitorder="little").view(np.bool_)

    def flags(self, bits: int) -> Flags:
        bits &= (1 << len(self.ids)) - 1
        return self._unpack(np.frombuffer(bits.to_bytes(len(self.ids) // 8 + 1, "little"), np.uint8))

    def holds(self, rows: Indexes) -> Flags:
        return self._unpack(self._packed[rows])

    def held_by_all(self, rows: Indexes) -> Flags:
        return self._unpack(np.bitwise_and.reduce(self._packed[rows]))

    def held_by_any(self, rows: Indexes) -> Flags:
        return self._unpack(np.bitwise_or.reduce(self._packed[rows]))
