"""How the referee knows a build, and how it says that a promise is broken."""

from collections import defaultdict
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

    __slots__ = ("_first", "_others", "before", "last", "length")

    def __init__(self, before: "Path | None" = None, last: int = 0) -> None:
        self.before, self.last = before, last
        self.length: int = before.length + 1 if before else 0
        # Those that are one change longer. Most paths have one, and a day has a million paths.
        self._first: Path | None = None
        self._others: dict[int, Path] | None = None

    def __contains__(self, change: int) -> bool:
        path = self
        while path.before and path.last != change:
            path = path.before
        return path.before is not None

    def __iter__(self) -> Iterator[int]:
        path, changes = self, []
        while path.before:
            changes.append(path.last)
            path = path.before
        return reversed(changes)

    @property
    def longer(self) -> Iterable["Path"]:
        return (self._first, *(self._others or {}).values()) if self._first else ()

    def plus(self, changes: Iterable[int]) -> "Path":
        path = self
        for change in changes:
            path = path._followed_by(change)
        return path

    def _followed_by(self, change: int) -> "Path":
        self._first = self._first or Path(self, change)
        if self._first.last == change:
            return self._first
        self._others = others = self._others or {}
        return others.get(change) or others.setdefault(change, Path(self, change))


class Prospects:
    """Tells whether a path can still land: it adds queued changes, in their order, to what has landed."""

    def __init__(self) -> None:
        # What the gate has landed since main last moved from outside.
        self.landed = Path()
        self._places: dict[int, int] = {}
        # Those that were found able, so that each is checked once. With one, all that lead to it are here.
        self._able: dict[int, set[Path]] = defaultdict(set)

    def can_land(self, path: Path) -> bool:
        unchecked = []
        while path is not self.landed and path not in self._able.get(path.last, ()):
            if path.before is None or path.length <= self.landed.length:
                return False
            unchecked.append(path)
            path = path.before
        last = None if path is self.landed else self._places[path.last]
        for path in reversed(unchecked):
            place = self._places.get(path.last)
            if place is None or (last is not None and place <= last):
                return False
            self._able[path.last].add(path)
            last = place
        return True

    def queued(self, change: int) -> None:
        self._places[change] = change

    def promoted(self, front: list[int]) -> None:
        first = min(self._places.values()) - len(front)
        self._places |= {change: place for place, change in enumerate(front, first)}
        self._able.clear()

    def ended(self, change: int) -> None:
        del self._places[change]
        self._doubt(self._able[change])
        del self._able[change]

    def land(self, change: int) -> None:
        """Call it before `ended`."""
        before, self.landed = self.landed, self.landed.plus([change])
        self._able[change].discard(self.landed)
        self._doubt(before.longer)

    def start_anew(self) -> Path:
        self._able.clear()
        self.landed = Path()
        return self.landed

    def _doubt(self, paths: Iterable[Path]) -> None:
        doubted = list(paths)
        while doubted:
            if (path := doubted.pop()) in self._able.get(path.last, ()):
                self._able[path.last].remove(path)
                doubted += path.longer


@dataclass(slots=True, eq=False)
class Attempt:
    id: int
    kind: str
    job: str
    # The numbers of the shards that it runs.
    shards: list[int]
    path: Path
    candidate: int
    base: str
    # For a control: the change whose tests it runs.
    subject: int | None
    # How many records came before its planning, its start and its end.
    planned: int = 0
    started: int = 0
    ended: int = 0
    planned_at: float = 0.0
    started_at: float = 0.0
    ended_at: float = 0.0
    # The epochs of those two records, and the highest whose leader found one of its jobs running.
    planned_in: int = 0
    ended_in: int = 0
    greeted_by: int = 0
    # The tests that it has named as failed, and whether it has shown any sign of trouble.
    named: set[str] = field(default_factory=set)
    is_troubled: bool = False
    # How long its slowest shard has run.
    seconds: float = 0.0
    purpose: str = "queue"
    is_whole: bool = True
    # The tests that it asks for by name.
    focus: tuple[str, ...] = ()
    state: str = "live"
    reason: str | None = None
    workers: list[str] = field(default_factory=list)
    machines: list[str] = field(default_factory=list)
    # The machines on which a shard of it did not pass.
    failed_on: set[str] = field(default_factory=set)
    # It runs with caches of results off, after its verdict.
    is_uncached: bool = False
    # How many workers were live at its start.
    pool: int = 0
    # For each shard that was moved: the worker that had it first.
    lost_workers: dict[int, str] = field(default_factory=dict)
    # The shards' stored outcomes, each checked as it came. A deposed leader may have a shard run again.
    outcomes: set[tuple[int, str]] = field(default_factory=set)
    # It stays void, though its path could land: a promotion was undone, or its merge was disowned.
    displaced: bool = False
    # The quarantined tests of its list, each with its files, and those that its workers were told to excuse.
    listed: frozenset[tuple[str, tuple[str, ...]]] = frozenset()
    excuses: frozenset[str] = frozenset()

    @property
    def has_failed(self) -> bool:
        return self.reason in ("tests", "timeout")
