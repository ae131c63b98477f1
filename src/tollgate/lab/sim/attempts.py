"""How the referee knows a build, and how it says that a promise is broken."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import Any

Json = dict[str, Any]


class Breach(AssertionError):
    pass


def promise(number: int, holds: object, otherwise: str) -> None:
    if not holds:
        raise Breach(f"promise {number}: {otherwise}")


class Path:
    """A list of changes. Equal lists from one start are one object, so that long ones cost little."""

    __slots__ = ("_longer", "before", "last", "length")

    def __init__(self, before: "Path | None" = None, last: int = 0) -> None:
        self.before, self.last = before, last
        self.length: int = before.length + 1 if before else 0
        self._longer: dict[int, Path] = {}

    def __iter__(self) -> Iterator[int]:
        path, changes = self, []
        while path.before:
            changes.append(path.last)
            path = path.before
        return reversed(changes)

    def plus(self, changes: Iterable[int]) -> "Path":
        path = self
        for change in changes:
            path = path._longer.get(change) or path._longer.setdefault(change, Path(path, change))
        return path


@dataclass(slots=True)
class Attempt:
    id: int
    kind: str
    job: str
    # The numbers of the shards that it runs.
    shards: list[int]
    path: Path
    candidate: int
    base: str
    also: list[Json]
    # For a control: the change whose tests it runs, and whether it runs those of the last landings too.
    subject: int | None
    with_landed: bool
    # How many records came before its planning, its start and its end.
    planned: int = 0
    started: int = 0
    ended: int = 0
    # The same for the first word of each failed test. None stands for a failure of any.
    failed: dict[str | None, int] = field(default_factory=dict)
    # The same for its first unusual silence, or its timeout.
    silent: int = 0
    # And for its first failure that was neither.
    failed_outright: int = 0
    started_at: float = 0.0
    # How long its slowest shard has run.
    seconds: float = 0.0
    purpose: str = "queue"
    is_whole: bool = True
    state: str = "live"
    reason: str | None = None
    workers: list[str] = field(default_factory=list)
    # The shards' stored outcomes, each checked as it came. A deposed leader may have a shard run again.
    outcomes: set[tuple[int, str]] = field(default_factory=set)
    # It stays void, though its path could land: a promotion was undone, or its merge was disowned.
    displaced: bool = False
