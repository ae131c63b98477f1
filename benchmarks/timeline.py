"""Reads a gate's record, and cuts each change's wait into phases that add up to it."""

from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import accumulate, pairwise

from tollgate.audit.evidence import Ran
from tollgate.core import records as r
from tollgate.core.model import Landing, Step

LINE = "Until a build of the deciding tree is planned"
DISPATCH = "Until that starts"
AGAIN = "Until the deciding build starts"
RUN = "The deciding build"
BEHIND = {
    "merged": "Behind a change that merges",
    "failed": "Behind a change that fails",
    "withdrawn": "Behind a change that is withdrawn",
}
FIRST = "First in the queue, until the verdict"
PHASES = (LINE, DISPATCH, AGAIN, RUN, *BEHIND.values(), FIRST)
STORM_SECONDS = 2


@dataclass(slots=True)
class _Build:
    candidate: int
    label: str
    planned_at: float
    started_at: float | None = None
    ended_at: float | None = None
    workers: int = 0
    # It was cancelled or lost, so its workers were freed before their time.
    is_dropped: bool = False
    # When each of its shards that reported did.
    freed_at: list[float] = field(default_factory=list)


@dataclass(slots=True)
class _Ending:
    at: float
    approved_at: float
    state: str
    build: _Build | None


@dataclass(slots=True)
class Storm:
    at: float
    stopped_jobs: int
    # The seconds until each of as many new jobs was running in its checkout.
    restarts: list[float]


class Timeline:
    def __init__(self, speed: float = 1) -> None:
        self._minutes_a_second = speed / 60
        self._approved_at: dict[int, float] = {}
        self._builds: dict[int, _Build] = {}
        self._chain_builds = defaultdict[int, list[_Build]](list)
        self._merged_at: dict[int, float] = {}
        self._endings: list[_Ending] = []
        self._intents: dict[str, tuple[float, Landing]] = {}
        self._pushes: list[float] = []

    def note(self, record: r.Record) -> None:
        match record:
            case r.Assembled():
                self._merged_at[record.candidate] = record.at
            case r.Approved():
                self._approved_at[record.approval.id] = record.at
            case r.Planned():
                label = record.kind if record.purpose == "queue" else record.purpose
                self._builds[record.build] = build = _Build(record.candidate, label, record.at)
                if record.kind == "chain":
                    self._chain_builds[record.candidate].append(build)
            case r.Started():
                build = self._builds[record.build]
                build.started_at, build.workers = record.at, len(record.seats)
            case r.ShardEnded():
                self._builds[record.build].freed_at.append(record.at)
            case r.BuildEnded():
                build = self._builds[record.build]
                build.ended_at = record.at
                build.is_dropped = record.state in ("cancelled", "lost")
                build.label += f", {record.state}" * (build.label == "chain")
            case r.LandingIntended():
                self._intents[record.landing.id] = record.at, record.landing
            case r.Landed():
                self._landed(record)
            case r.Rejected():
                self._end(record.change, record.at, "failed", record.build)
            case r.Withdrawn():
                self._end(record.change, record.at, "withdrawn", None)

    def _landed(self, record: r.Landed) -> None:
        """The landings that share a push are all ended by its first record."""
        intended_at, landing = self._intents.pop(record.landing, (0, None))
        if not landing or self._approved_at.keys().isdisjoint(landing.changes):
            return
        self._pushes.append(record.at - intended_at)
        for part in landing.parts:
            for change in part.changes:
                self._end(change, record.at, "merged" if isinstance(part, Step) else "failed", part.build)

    def _end(self, change: int, at: float, state: str, build: int | None) -> None:
        if (approved_at := self._approved_at.pop(change, None)) is None:
            return
        # A withdrawal from the middle of the queue has held nobody up.
        if state != "withdrawn" or change < next(iter(self._approved_at), change + 1):
            self._endings.append(_Ending(at, approved_at, state, self._builds.get(build or 0)))

    def waits(self) -> Iterator[Counter[str]]:
        """In minutes, for each verdict. The time between two endings is put down to the later one."""
        times = [each.at for each in self._endings]
        for number, ending in enumerate(self._endings):
            if not ending.build:
                continue
            marks = self._marks(ending.approved_at, ending.at, ending.build)
            seconds = Counter(dict(zip((LINE, DISPATCH, AGAIN, RUN), _steps(marks), strict=True)))
            since = marks[-1]
            for ahead in self._endings[bisect_left(times, since, hi=number) : number]:
                seconds[BEHIND[ahead.state]] += ahead.at - since
                since = ahead.at
            seconds[FIRST] = ending.at - since
            yield Counter({phase: each * self._minutes_a_second for phase, each in seconds.items()})

    def _marks(self, approved_at: float, ended_at: float, deciding: _Build) -> list[float]:
        """A conflict is decided by a build that never starts."""
        started = (each for each in self._chain_builds[deciding.candidate] if each.started_at is not None)
        first = next(started, deciding)
        over = deciding.ended_at or ended_at
        marks = (first.planned_at, first.started_at or over, deciding.started_at or over, over)
        return list(accumulate(marks, max, initial=approved_at))

    def worker_minutes(self) -> Counter[str]:
        spent = Counter[str]()
        for build in self._builds.values():
            if build.started_at is not None and build.ended_at is not None:
                ends = (build.freed_at + [build.ended_at] * build.workers)[: build.workers]
                spent[build.label] += sum(at - build.started_at for at in ends) * self._minutes_a_second
        return spent

    def delays(self) -> dict[str, list[float]]:
        """The machinery's own, in real seconds."""
        merging, starting = [], []
        for build in self._builds.values():
            if build.started_at is not None:
                ready_at = max(build.planned_at, self._merged_at.get(build.candidate, 0))
                merging.append(ready_at - build.planned_at)
                starting.append(build.started_at - ready_at)
        return {
            "A build's plan to its merge": merging,
            "Its merge to its start": starting,
            "A push": self._pushes,
        }

    def preparations(self, ran: Iterable[Ran]) -> Iterator[float]:
        """For each shard, the real seconds in which its worker fetched and checked out its tree."""
        for line in ran:
            if line.event == "start" and (build := self._builds.get(line.build)) and build.started_at:
                yield line.at - build.started_at

    def storms(self, ran: Sequence[Ran]) -> Iterator[Storm]:
        """Each time that builds on a third of the pool or more ended with no result, at nearly one moment."""
        pool = len({line.worker for line in ran})
        starts = sorted((line.at, line.build) for line in ran if line.event == "start")
        dropped = sorted((each.ended_at, each.workers) for each in self._builds.values() if each.is_dropped)
        groups: list[list[tuple[float, int]]] = []
        for at, workers in dropped:
            if not groups or at - groups[-1][0][0] > STORM_SECONDS:
                groups.append([])
            groups[-1].append((at, workers))
        for group in groups:
            began, jobs = group[0][0], sum(workers for _, workers in group)
            if 3 * jobs >= pool:
                new = [at - began for at, build in starts if self._builds[build].planned_at >= began]
                yield Storm(began, jobs, new[:jobs])

    def span(self, share: float) -> tuple[float, float]:
        """From the first approval until this share of the changes had ended."""
        return self._endings[0].approved_at, self._endings[int(share * (len(self._endings) - 1))].at


def _steps(marks: list[float]) -> Iterator[float]:
    return (after - before for before, after in pairwise(marks))
