"""A workload: one run of traffic, as a header and events in JSON Lines. See docs/design/lab.md."""

import gzip
import zlib
from collections.abc import Iterable
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta, field

from tollgate.base.errors import TollgateError, explain, form
from tollgate.core.health.hangs import FIXED_LIMIT_SECONDS

MINUTE, HOUR = 60, 3600
AUTHORS = 2600
# The header of jobs that give only an exit status, at the very end.
BLIND: dict[str, Any] = {"test_names": False, "flake_at": 1.0}

Count = Annotated[int, Meta(ge=1)]
Index = Annotated[int, Meta(ge=0)]
Share = Annotated[float, Meta(ge=0, le=1)]
Time = Annotated[float, Meta(ge=0, le=1e9)]
# An id becomes a file name.
Id = Annotated[str, form(r"^\w[\w.-]{0,99}\Z", "an id of up to 100 letters, digits, dots and dashes")]
# Component, file, slot.
Edit = tuple[Index, Index, Index]


class Line(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    pass


class Header(Line, frozen=True, kw_only=True, omit_defaults=False):
    workload: str
    seed: int = 1
    workers: Annotated[int, Meta(ge=1, le=1_000_000)] = 3000
    shards: Annotated[int, Meta(ge=1, le=256)] = 4
    run_minutes: Annotated[float, Meta(gt=0, le=1e6)] = 35.0
    run_spread: Annotated[float, Meta(ge=0, lt=1)] = 0.0
    flake_rate: Share = 0.02
    flaky_tests: Annotated[int, Meta(ge=1, le=1_000_000)] = 50
    flake_at: Share | None = None
    test_names: bool = True
    components: Count = 2000
    files: Count = 20
    slots: Count = 50
    jitter: Share = 0.0
    order: Literal["fixed", "shuffled"] = "fixed"
    sharding: Literal["fixed", "moving"] = "fixed"
    keep_going: bool = False
    stragglers: Share = 0.0
    startup: Annotated[float, Meta(ge=0, lt=1)] = 0.0
    processes: Count = 1
    suite_tests: Count = 400
    rerun_minutes: Annotated[float, Meta(gt=0, le=1e6)] | None = None

    def __post_init__(self) -> None:
        if self.workers < self.shards:
            raise ValueError(f"{self.workers} workers can't run a build of {self.shards} shards")

    @property
    def run_seconds(self) -> float:
        return self.run_minutes * 60

    @property
    def timeout_seconds(self) -> float | None:
        """What an operator would configure: nothing, unless runs are too long for the gate's own limit."""
        return None if 3 * self.run_seconds <= FIXED_LIMIT_SECONDS else 4 * self.run_seconds


class Defect(Line, frozen=True, kw_only=True):
    test: str
    at: Share
    with_: tuple[Id, ...] = field(default=(), name="with")
    unless: tuple[Id, ...] = ()
    kind: Literal["test", "build", "hang"] = "test"
    chance: Share = 1.0
    tests: Annotated[int, Meta(ge=1, le=1000)] = 1
    length: Annotated[float, Meta(gt=0, le=1)] = 1.0


class Approve(Line, frozen=True, kw_only=True):
    at: Time
    id: Id = field(name="approve")
    author: str = ""
    # The name of the token that approves it, which a class may match.
    by: str = ""
    edits: Annotated[tuple[Edit, ...], Meta(min_length=1)]
    defects: tuple[Defect, ...] = ()
    after: Id | None = None


class Withdraw(Line, frozen=True, kw_only=True):
    at: Time
    id: Id = field(name="withdraw")


class OutsidePush(Line, frozen=True, kw_only=True):
    at: Time
    id: Id = field(name="push")
    edits: Annotated[tuple[Edit, ...], Meta(min_length=1)]
    defects: tuple[Defect, ...] = ()
    reverts: Id | None = None


Sickness = Literal["slow", "sour"]
FaultKind = Literal["kill", "pause", "cut", "wipe", "rewind", Sickness]
FaultTarget = Literal["leader", "standby", "store", "cell", "machine", "worker", "git"]


class Fault(Line, frozen=True, kw_only=True):
    at: Time
    kind: FaultKind = field(name="fault")
    target: FaultTarget
    # None: it never comes back.
    seconds: Time | None = field(default=None, name="for")
    count: Count = 1
    share: Share | None = None

    def __post_init__(self) -> None:
        if self.sickness and self.target != "machine":
            raise ValueError(f"only a machine can be {self.kind}")

    @property
    def sickness(self) -> Sickness | None:
        """Set if it spoils the jobs that start on a machine, and leaves the machine up."""
        return self.kind if self.kind == "slow" or self.kind == "sour" else None

    def victims(self, population: int) -> int:
        """How many of `population` it strikes."""
        wanted = self.count if self.share is None else max(1, int(self.share * population + 0.5))
        return min(population, wanted)


class FlakeRate(Line, frozen=True, kw_only=True):
    at: Time
    rate: Share = field(name="flake_rate")


class FlakyTest(Line, frozen=True, kw_only=True):
    """From then on this test of main fails that share of all builds, on top of any other flakes."""

    at: Time
    test: Annotated[str, Meta(min_length=1, max_length=300)] = field(name="flaky_test")
    rate: Share


class Quarantine(Line, frozen=True, kw_only=True):
    at: Time
    test: Annotated[str, Meta(min_length=1, max_length=300)] = field(name="quarantine")
    # The component and the file that define it.
    file: tuple[Index, Index]
    seconds: Annotated[float, Meta(gt=0, le=1e9)] = field(default=14 * 24 * HOUR, name="for")


Event = Approve | Withdraw | OutsidePush | Fault | FlakeRate | FlakyTest | Quarantine
EVENT_TYPES: dict[str, type[Event]] = {
    "approve": Approve,
    "withdraw": Withdraw,
    "push": OutsidePush,
    "fault": Fault,
    "flake_rate": FlakeRate,
    "flaky_test": FlakyTest,
    "quarantine": Quarantine,
}


class Workload(msgspec.Struct, frozen=True):
    header: Header
    events: tuple[Event, ...]

    @classmethod
    def in_order(cls, header: Header, *events: Event) -> "Workload":
        return cls(header, tuple(sorted(events, key=lambda event: event.at)))

    @property
    def approvals(self) -> list[Approve]:
        return [event for event in self.events if isinstance(event, Approve)]

    @property
    def outages(self) -> list[Fault]:
        """The faults that strike processes. The others only spoil jobs."""
        return [event for event in self.events if isinstance(event, Fault) and not event.sickness]

    @property
    def commits(self) -> dict[str, Approve | OutsidePush]:
        """Everything that becomes a commit, by id."""
        return {event.id: event for event in self.events if isinstance(event, Approve | OutsidePush)}


def component_dir(component: int) -> str:
    return f"src/g{component // 50}/c{component}"


def file_path(component: int, file: int) -> str:
    return f"{component_dir(component)}/f{file}.txt"


def marker_path(commit: Approve | OutsidePush) -> str:
    """The file whose presence says that a tree holds this commit."""
    return f"{component_dir(commit.edits[0][0])}/{commit.id}.change"


def read_workload(path: Path) -> Workload:
    try:
        with (gzip.open if path.suffix == ".gz" else open)(path, "rt", encoding="utf-8-sig") as lines:
            return parse_workload(lines, str(path))
    except (OSError, EOFError, UnicodeDecodeError, zlib.error) as error:
        raise TollgateError(f"{path}: {error}") from None


def save_workload(workload: Workload, path: Path) -> None:
    data = msgspec.json.Encoder().encode_lines([workload.header, *workload.events])
    try:
        path.write_bytes(gzip.compress(data, mtime=0) if path.suffix == ".gz" else data)
    except OSError as error:
        raise TollgateError(f"{path}: {error.strerror}") from None


def parse_workload(lines: Iterable[str], source: str = "workload") -> Workload:
    header: Header | None = None
    events: list[Event] = []
    known: dict[str, Event] = {}
    for number, line in enumerate(lines, start=1):
        if not line.strip():
            continue
        try:
            if header is None:
                header = msgspec.json.decode(line, type=Header)
                continue
            event = _decode_event(line)
            if events and event.at < events[-1].at:
                raise ValueError("events must be in order of `at`")
            _check_event(event, header, known)
        except (msgspec.DecodeError, ValueError) as error:
            raise TollgateError(f"{source}, line {number}: {explain(error)}") from None
        events.append(event)
        if isinstance(event, Approve | OutsidePush):
            known[event.id] = event
    if header is None:
        raise TollgateError(f"{source} is empty: its first line must be the header")
    return Workload(header, tuple(events))


def _decode_event(line: str) -> Event:
    fields = msgspec.json.decode(line, type=dict[str, object])
    kinds = [kind for key, kind in EVENT_TYPES.items() if key in fields]
    if len(kinds) != 1:
        raise ValueError(f"an event has exactly one of: {', '.join(EVENT_TYPES)}")
    return msgspec.convert(fields, kinds[0])


def _check_event(event: Event, header: Header, known: dict[str, Event]) -> None:
    match event:
        case Approve(after=str(name)) | Withdraw(id=name) if not isinstance(known.get(name), Approve):
            raise ValueError(f"{name} is not an earlier approval")
        case OutsidePush(reverts=str(name)) if not isinstance(known.get(name), OutsidePush):
            raise ValueError(f"{name} is not an earlier push")
    if isinstance(event, Approve | OutsidePush):
        if event.id in known:
            raise ValueError(f"the id {event.id} is used twice")
        for component, file, slot in event.edits:
            if component >= header.components or file >= header.files or slot >= header.slots:
                raise ValueError(f"the edit {[component, file, slot]} is outside the header's repository")
